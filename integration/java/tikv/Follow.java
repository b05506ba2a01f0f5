import io.rangefeed.Event;
import io.rangefeed.Feed;
import io.rangefeed.Position;
import java.time.Duration;
import java.util.HexFormat;
import org.tikv.shade.com.google.protobuf.ByteString;

/** Reads a feed as each line of its input says. See integration/writers/java_feed_test.go. */
public final class Follow {
  private static Feed feed;

  public static void main(String[] args) throws Exception {
    Calls.serve(words -> switch (words[0]) {
      case "open" -> open(words);
      case "position" -> feed.position() == null ? "none" : feed.position().ts() + "/" + feed.position().history();
      case "place" -> feed.place().ts() + "/" + feed.place().history();
      case "ack" -> {
        feed.ack();
        yield "";
      }
      default -> show(feed.next());
    });
  }

  private static String open(String[] words) throws Exception {
    Feed.Builder builder = Feed.at(words[1]);
    for (int i = 2; i < words.length; i++) {
      String[] option = words[i].split("[=/]", 3);
      switch (option[0]) {
        case "snapshot" -> builder.snapshot();
        case "before" -> builder.before();
        case "hasty" -> builder.giveUpAfter(Duration.ZERO);
        case "patient" -> builder.giveUpAfter(Duration.ofMillis(Long.MAX_VALUE));
        case "prefix" -> builder.prefix(option[1]);
        case "consumer" -> builder.consumer(option[1]);
        case "new" -> builder.ifNew(Feed.Beginning.valueOf(option[1]));
        case "until" -> builder.until(Long.parseLong(option[1]));
        case "from" -> builder.from(Long.parseLong(option[1]));
        case "position" -> builder.from(new Position(Long.parseLong(option[1]), option[2]));
        case "partition" -> builder.partition(Integer.parseInt(option[1]), Integer.parseInt(option[2]));
        default -> throw new IllegalArgumentException(words[i]);
      }
    }
    if (feed != null) {
      feed.close();
    }
    feed = builder.open();
    return "";
  }

  private static String show(Event event) {
    if (event instanceof Event.Change change) {
      return "change " + change.ts() + " " + hex(change.key()) + " " + hex(change.value()) + " " + hex(change.before());
    } else if (event instanceof Event.Checkpoint checkpoint) {
      return "checkpoint " + checkpoint.position().ts() + " " + checkpoint.count();
    } else if (event instanceof Event.Row row) {
      return "row " + row.key().toStringUtf8() + " " + row.value().size();
    }
    return event == null ? "end" : "heartbeat";
  }

  private static String hex(ByteString bytes) {
    return bytes == null ? "none" : "x" + HexFormat.of().formatHex(bytes.toByteArray());
  }
}
