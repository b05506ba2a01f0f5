package io.rangefeed;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Keeps transactions from beginning faster than the process can work on them. Once thousands share its cores, each takes so long
 * that it loses a conflict, and all begin again.
 *
 * <p>Only a few may be taking their start timestamps. In a busy process that step is as slow as any other, so only a few times as
 * many are under way. Transactions that wait for a dead range, or are abandoned, hold up no others.
 */
final class Gate {
  /** There are PLACES for each NEAR_MS that control is away, up to ROOM. That is the least time of all, once there are SAMPLES. */
  private static final int PLACES = 16, NEAR_MS = 5, ROOM = 4096, SAMPLES = 128;

  private final Semaphore room = new Semaphore(ROOM, true);
  private final AtomicLong passed = new AtomicLong(), leastMs = new AtomicLong(Long.MAX_VALUE);

  long pass(Patience patience, LongSupplier start) {
    long awayMs = passed.get() < SAMPLES ? NEAR_MS : Math.max(leastMs.get(), NEAR_MS);
    int share = (int) Math.max(ROOM / PLACES * NEAR_MS / awayMs, 1);
    try {
      if (!room.tryAcquire(share, patience.leftMs(), TimeUnit.MILLISECONDS)) {
        throw new IllegalStateException("gave up: earlier transactions of this process were still waiting to begin");
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(interrupted);
    }
    try {
      long began = Patience.millis(), ts = start.getAsLong();
      leastMs.accumulateAndGet(Patience.millis() - began, Math::min);
      passed.incrementAndGet();
      return ts;
    } finally {
      room.release(share);
    }
  }
}
