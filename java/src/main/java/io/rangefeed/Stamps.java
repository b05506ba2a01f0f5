package io.rangefeed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Takes timestamps from the oracle, with one request for all the threads that wait. */
final class Stamps {
  /** shedUntil is null if shed timestamps will do. */
  private record Asker(int count, Patience patience, Long shedUntil, CompletableFuture<Long> answer) {}

  private static final long SHED_FROM = 1 << 17, SHED_TO = SHED_FROM + (1 << 14), LOGICAL_MASK = (1 << 18) - 1;
  /** A transaction waits for an overloaded oracle for half of its time, and at most for MAX_SHED_MS. */
  private static final long SHED_PAUSE_MS = 20, MAX_SHED_MS = 10_000;

  private static final int MAX_ASKERS = 2048;

  private final Control control;
  private final Deque<Asker> waiting = new ArrayDeque<>();
  private boolean asking;

  Stamps(Control control) {
    this.control = control;
  }

  /** Says whether every store refuses a transaction with this start. For reads it is as good as any. */
  static boolean isShed(long ts) {
    return (ts & LOGICAL_MASK) >= SHED_FROM && (ts & LOGICAL_MASK) < SHED_TO;
  }

  /** Returns the first of some consecutive timestamps. Those that are admitted are not shed, and for them it may throw Overloaded. */
  long take(int count, Patience patience, boolean admitted) {
    long leftMs = patience.leftMs();
    Asker asker = new Asker(count, new Patience(leftMs), admitted ? Patience.millis() + Math.min(leftMs / 2, MAX_SHED_MS) : null, new CompletableFuture<>());
    synchronized (this) {
      waiting.add(asker);
      if (!asking) {
        AtOnce.THREADS.execute(this::serve);
        asking = true;
      }
    }
    try {
      return asker.answer.get();
    } catch (ExecutionException failure) {
      throw (RuntimeException) failure.getCause();
    } catch (InterruptedException interrupted) {
      asker.answer.cancel(false);
      Thread.currentThread().interrupt();
      throw new IllegalStateException(interrupted);
    }
  }

  /** Only those who wait already may have the answer. One who came later could miss a commit that it has heard of. */
  private synchronized List<Asker> next(List<Asker> unserved) {
    List<Asker> askers = new ArrayList<>(unserved);
    askers.removeIf(asker -> asker.answer.isDone());
    while (askers.size() < MAX_ASKERS && !waiting.isEmpty()) {
      askers.add(waiting.remove());
    }
    asking = !askers.isEmpty();
    return askers;
  }

  private void serve() {
    for (List<Asker> askers = next(List.of()); !askers.isEmpty(); askers = next(askers)) {
      try {
        if (!handOut(askers, control.timestamps(askers.stream().mapToInt(Asker::count).sum(), askers.get(0).patience))) {
          Thread.sleep(SHED_PAUSE_MS);
        }
      } catch (RuntimeException failure) {
        boolean forAll = askers.get(0).patience.leftMs() > 0; // It has not merely given up.
        askers.stream().filter(asker -> forAll || asker.patience.leftMs() == 0).forEach(asker -> asker.answer.completeExceptionally(failure));
      } catch (InterruptedException unheardOf) {
        askers.forEach(asker -> asker.answer.completeExceptionally(new IllegalStateException(unheardOf)));
      }
    }
  }

  /** Says whether all have been answered. */
  private static boolean handOut(List<Asker> askers, long first) {
    boolean all = true;
    for (Asker asker : askers) {
      if (asker.shedUntil == null || !isShed(first) && !isShed(first + asker.count - 1)) {
        asker.answer.complete(first);
      } else if (Patience.millis() >= asker.shedUntil) {
        asker.answer.completeExceptionally(new Overloaded());
      } else {
        all = false;
      }
      first += asker.count;
    }
    return all;
  }
}
