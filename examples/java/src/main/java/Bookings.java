import static org.tikv.shade.com.google.protobuf.ByteString.copyFromUtf8;

import io.rangefeed.Database;
import io.rangefeed.Event;
import io.rangefeed.Feed;
import java.nio.file.Path;
import org.tikv.shade.com.google.protobuf.ByteString;

/**
 * Books a load and counts it. It then prints the loads that have changed since its last run.
 * Its arguments are control's addresses, capture's addresses, the load, and perhaps a writer's and a consumer's certificates.
 */
public final class Bookings {
  private static final ByteString COUNT = copyFromUtf8("count/loads");

  public static void main(String[] args) throws Exception {
    boolean tls = args.length > 3;
    try (Database db = Database.connect(args[0], tls ? Path.of(args[3]) : null);
        Feed feed = Feed.at(args[1]).certs(tls ? Path.of(args[4]) : null).prefix("load/").consumer("bookings").ifNew(Feed.Beginning.NOW).open()) {
      long booked = db.update(txn -> {
        ByteString count = txn.get(COUNT);
        txn.put(COUNT, copyFromUtf8(Long.toString(count == null ? 1 : Long.parseLong(count.toStringUtf8()) + 1)));
        txn.put(copyFromUtf8("load/" + args[2]), copyFromUtf8("booked"));
      });
      while (feed.position().ts() < booked) {
        Event event = feed.next();
        if (event instanceof Event.Change change) {
          System.out.println(change.key().toStringUtf8() + " " + (change.value() == null ? "deleted" : change.value().toStringUtf8()));
        } else if (event instanceof Event.Checkpoint) {
          feed.ack();
        }
      }
    }
  }
}
