import io.rangefeed.Event;
import io.rangefeed.Feed;
import io.rangefeed.Worker;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.tikv.shade.com.google.protobuf.ByteString;

/** A worker that prints what it is given. See integration/groups_test.go. */
public final class Work {
  public static void main(String[] args) throws Exception {
    try (Worker worker = Feed.at(args[0]).prefix("load/").ifNew(Feed.Beginning.SNAPSHOT).join("eta", 2, "/")) {
      for (Event event; (event = worker.next()) != null; ) {
        if (event instanceof Event.Row row) {
          note(worker, row.key(), row.value());
        } else if (event instanceof Event.Change change) {
          note(worker, change.key(), change.value());
        } else if (event instanceof Event.Checkpoint) {
          worker.ack();
        }
      }
    }
  }

  private static void note(Worker worker, ByteString key, ByteString value) {
    if (!worker.slots().contains(worker.slotOf(key))) {
      throw new AssertionError(key.toStringUtf8() + " is not in " + worker.slots());
    }
    long micros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    System.out.print("got " + micros + " " + worker.epoch() + " " + worker.slotOf(key) + " " + key.toStringUtf8() + " " + value.toStringUtf8() + "\n");
  }
}
