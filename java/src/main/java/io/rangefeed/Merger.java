package io.rangefeed;

import io.rangefeed.Event.Checkpoint;

/**
 * Hands a program that is short of time the checkpoints that have already arrived as one. They are merged for four times as long as the program
 * took over the last, and for a second at most. So a program that is behind spends most of its time on changes, and still gets to save its place.
 */
final class Merger {
  private static final long FACTOR = 4, MAX_NANOS = 1_000_000_000;
  /** A program that takes less keeps up with any feed's checkpoints. */
  private static final long QUICK_NANOS = 200_000;

  private boolean given;
  private long givenAt, until = System.nanoTime();
  /** Of the checkpoints that have been left out. */
  long count, digest;

  /** Notes that the program wants more. */
  void asked() {
    if (given) {
      long now = System.nanoTime();
      until = now - givenAt > QUICK_NANOS ? now + Math.min(FACTOR * (now - givenAt), MAX_NANOS) : now;
      given = false;
    }
  }

  /** Returns what the program gets for a checkpoint, or null. */
  Checkpoint pass(Checkpoint checkpoint, boolean laterHasArrived) {
    count += checkpoint.count();
    digest += checkpoint.digest();
    givenAt = System.nanoTime();
    if (laterHasArrived && givenAt - until < 0) {
      return null;
    }
    Checkpoint merged = new Checkpoint(checkpoint.position(), count, digest);
    count = digest = 0;
    given = true;
    return merged;
  }
}
