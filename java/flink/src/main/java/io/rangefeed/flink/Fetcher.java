package io.rangefeed.flink;

import io.rangefeed.Event;
import io.rangefeed.Feed;
import io.rangefeed.FeedException;
import io.rangefeed.Position;
import java.util.ArrayList;
import java.util.List;
import org.tikv.shade.com.google.protobuf.ByteString;

/** Reads one partition's feed in batches. */
final class Fetcher {
  /**
   * Some writes, and the partition as it is after them. A checkpoint of Flink's falls between two batches.
   *
   * @param watermark the last millisecond of which the partition has no more writes, or Long.MIN_VALUE if the batch does not say
   */
  record Batch(List<Write> writes, Partition after, long watermark, boolean last) {}

  private static final int BATCH_WRITES = 256, BATCH_BYTES = 256 << 10;

  private final Feed feed;
  private final Partition partition;

  Fetcher(Feed feed, Partition partition) {
    this.feed = feed;
    this.partition = partition;
  }

  /** A batch ends when it is full, and at each checkpoint, so no write waits here for later ones. */
  Batch next() throws FeedException, InterruptedException {
    List<Write> writes = new ArrayList<>();
    for (long bytes = 0; writes.size() < BATCH_WRITES && bytes < BATCH_BYTES; ) {
      Event event = feed.next();
      Write write;
      if (event instanceof Event.Change change) {
        Write.Op op = change.value() == null ? Write.Op.DELETE : Write.Op.PUT;
        write = new Write(op, change.ts(), change.key().toByteArray(), bytes(change.value()), bytes(change.before()));
      } else if (event instanceof Event.Row row) {
        write = new Write(Write.Op.ROW, partition.place().ts(), row.key().toByteArray(), row.value().toByteArray(), null);
      } else {
        return batch(writes, event == null);
      }
      writes.add(write);
      bytes += write.key().length + length(write.value()) + length(write.before());
    }
    return batch(writes, false);
  }

  private Batch batch(List<Write> writes, boolean last) {
    Position checkpoint = feed.position();
    return new Batch(writes, partition.at(feed.place()), checkpoint == null ? Long.MIN_VALUE : Timestamps.watermark(checkpoint.ts()), last);
  }

  private static byte[] bytes(ByteString bytes) {
    return bytes == null ? null : bytes.toByteArray();
  }

  private static int length(byte[] bytes) {
    return bytes == null ? 0 : bytes.length;
  }
}
