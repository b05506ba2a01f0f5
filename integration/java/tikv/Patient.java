import static org.tikv.shade.com.google.protobuf.ByteString.copyFromUtf8;

import io.rangefeed.Database;
import io.rangefeed.Event;
import io.rangefeed.Feed;
import java.nio.file.Path;
import java.time.Duration;

/** Writes a key and reads its change, however long that takes. Its arguments are control's address, capture's, and perhaps a writer's and a consumer's certificates. */
public final class Patient {
  public static void main(String[] args) throws Exception {
    boolean tls = args.length > 2;
    long ts;
    try (Database db = Database.connect(args[0], tls ? Path.of(args[2]) : null, Duration.ofHours(1))) {
      ts = db.update(txn -> txn.put(copyFromUtf8("load/17"), copyFromUtf8("booked")));
    }
    try (Feed feed = Feed.at(args[1]).certs(tls ? Path.of(args[3]) : null).prefix("load/").from(ts - 1).until(ts).open()) {
      for (Event event; (event = feed.next()) != null; ) {
        if (event instanceof Event.Change change) {
          System.out.println(change.key().toStringUtf8() + " " + change.value().toStringUtf8());
        }
      }
    }
  }
}
