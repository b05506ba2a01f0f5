package io.rangefeed.flink;

import java.nio.charset.StandardCharsets;

/**
 * One change, or one row of the snapshot.
 *
 * @param ts the commit timestamp, or the snapshot's. Changes with the same one are a transaction
 * @param value null for a delete. An empty value is not one
 * @param before the previous value, if it was asked for and there was one, and otherwise null
 */
public record Write(Op op, long ts, byte[] key, byte[] value, byte[] before) {
  /** A ROW is a key that existed when the job began. */
  public enum Op {
    ROW,
    PUT,
    DELETE
  }

  /** Returns the key as text. */
  public String keyText() {
    return new String(key, StandardCharsets.UTF_8);
  }

  /** Returns the value as text, or null for a delete. */
  public String valueText() {
    return value == null ? null : new String(value, StandardCharsets.UTF_8);
  }

  /** Returns the time of {@link #ts} in Unix milliseconds, which is also the record's event time. */
  public long millis() {
    return Timestamps.millis(ts);
  }
}
