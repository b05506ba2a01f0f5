package io.rangefeed;

import java.util.Objects;

/** A checkpoint's timestamp, and the history that ties it to one cluster. Save both with the effects of the changes, and resume with both. */
public record Position(long ts, String history) {
  public Position {
    Objects.requireNonNull(history, "history");
  }
}
