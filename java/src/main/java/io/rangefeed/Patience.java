package io.rangefeed;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Paces the tries of one step. */
final class Patience {
  /** It can be added to the clock without overflow. */
  static final long FOR_EVER_MS = Long.MAX_VALUE / 2;

  private static final long MAX_PAUSE_MS = 200;

  /** A request to a store has had no answer, and so may have taken effect. */
  boolean lost;

  private volatile long until;
  private long pauseMs = 2;

  Patience(long ms) {
    until = millis() + ms;
  }

  /** Sleeps before the next try, or throws IllegalStateException. */
  void await(Object why) {
    if (!pause()) {
      throw new IllegalStateException((Thread.currentThread().isInterrupted() ? "interrupted: " : "gave up: ") + why);
    }
  }

  /** Sleeps before the next try. It returns false if the time is over, or if the thread is interrupted. */
  boolean pause() {
    if (millis() >= until) {
      return false;
    }
    try {
      Thread.sleep(ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs + 1));
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      return false;
    }
    pauseMs = Math.min(2 * pauseMs, MAX_PAUSE_MS);
    return true;
  }

  /** Allows no more tries. Any thread may call it. */
  void end() {
    until = Long.MIN_VALUE;
  }

  long leftMs() {
    long now = millis();
    return Math.max(until, now) - now;
  }

  static long msOf(Duration time) {
    return Math.min(TimeUnit.MILLISECONDS.convert(time), FOR_EVER_MS);
  }

  static long millis() {
    return System.nanoTime() / 1_000_000;
  }
}
