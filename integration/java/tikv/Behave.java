import io.rangefeed.Event;
import io.rangefeed.Feed;
import io.rangefeed.Worker;

/** Java's part in integration/behaviour_test.go, which describes the arguments and the output. */
public final class Behave {
  public static void main(String[] args) throws Exception {
    String play = args[1], name = args[2];
    Feed.Builder builder = Feed.at(args[0]).prefix(name + "/").ifNew(Feed.Beginning.NOW);
    if (play.equals("work")) {
      work(builder.join(name));
      return;
    }
    boolean given = false;
    try (Feed feed = builder.consumer(name).until(Long.parseLong(args[3])).open()) {
      System.out.println("open\t");
      while (true) {
        try {
          Event event = feed.next();
          if (event == null) {
            System.out.println("end\t");
            return;
          } else if (event instanceof Event.Change change) {
            System.out.println("got\t" + change.key().toStringUtf8());
            feed.ack();
            given = true;
            if (play.equals("close")) {
              feed.close();
            } else if (play.equals("interrupt")) {
              Thread.currentThread().interrupt();
            }
          } else if (!given) {
            feed.ack();
          }
        } catch (InterruptedException cut) {
          System.out.println("cut\t");
        }
      }
    } catch (IllegalStateException refusal) {
      System.out.println("refused\t" + refusal.getMessage());
    }
  }

  private static void work(Worker worker) throws Exception {
    System.out.println("open\t");
    for (Event event; (event = worker.next()) != null; worker.ack()) {
      if (event instanceof Event.Change change) {
        System.out.println("got\t" + change.key().toStringUtf8());
      }
    }
  }
}
