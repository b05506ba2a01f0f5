package io.rangefeed;

import org.tikv.shade.com.google.protobuf.ByteString;

/** What a {@link Feed} gives. A timestamp is Unix milliseconds shifted left 18 bits, plus a counter. */
public sealed interface Event {
  /**
   * One write. Changes with the same timestamp are one transaction.
   *
   * @param value null for a delete. An empty value is not one
   * @param before the previous value, if it was asked for and there was one, and otherwise null
   */
  record Change(long ts, ByteString key, ByteString value, ByteString before) implements Event {}

  /** Every change at or below the position has been given, and none above it. The count and the digest cover those since the previous checkpoint. */
  record Checkpoint(Position position, long count, long digest) implements Event {}

  /** A key that was live at a snapshot's timestamp. */
  record Row(ByteString key, ByteString value) implements Event {}

  /** A second has passed without a checkpoint. The cause is null if nothing is known to be late. */
  record Heartbeat(String cause) implements Event {}
}
