package io.rangefeed.flink;

import java.time.Instant;

/** Converts between the cluster's timestamps and Flink's milliseconds. */
final class Timestamps {
  private static final int COUNTER_BITS = 18;

  private Timestamps() {}

  static long millis(long ts) {
    return ts >> COUNTER_BITS;
  }

  /** Returns the last timestamp before the millisecond of a time, as the cluster reads a time. */
  static long before(Instant time) {
    return Math.max(0, Math.multiplyExact(time.toEpochMilli(), 1L << COUNTER_BITS) - 1);
  }

  /** Returns the last millisecond that a checkpoint covers whole. Later changes may still share the checkpoint's own. */
  static long watermark(long checkpoint) {
    return millis(checkpoint + 1) - 1;
  }
}
