package io.rangefeed;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Keeps the writer from having more transactions open than end in good time, by the rules of internal/window. */
final class Window {
  /** What a call's end says about the load. A conflict says nothing. */
  enum Ending { UNMEASURED, SUCCEEDED, OVERLOADED }

  /** One call's. */
  final class Place implements AutoCloseable {
    Ending ending = Ending.UNMEASURED;

    private final long came = Patience.millis();
    private final CompletableFuture<Boolean> admitted = new CompletableFuture<>();
    private long began;
    private int among;

    /** Runs a commit, and notes how that ends. */
    long commit(Commit commit) throws Transaction.Aborted, Transaction.Unknown {
      ending = Ending.OVERLOADED;
      try {
        long ts = commit.run();
        ending = Ending.SUCCEEDED;
        return ts;
      } catch (Transaction.Aborted abort) {
        ending = abort.retryable && abort.lostOn == null ? Ending.OVERLOADED : Ending.UNMEASURED;
        throw abort;
      }
    }

    @Override
    public void close() {
      leave(this);
    }
  }

  interface Commit {
    long run() throws Transaction.Aborted, Transaction.Unknown;
  }

  private static final long TICK_MS = 25, MAX_PATIENCE_MS = 10_000, LEAST_WAIT_MS = 6_000;
  private static final int PERIOD_TICKS = 10, OUTRUN_PERIODS = 4;
  private static final Executor NEXT_TICK = CompletableFuture.delayedExecutor(TICK_MS, TimeUnit.MILLISECONDS, AtOnce.THREADS);

  private final long patienceMs, longestMs;
  private final WindowSize size;
  /** The oldest first. */
  private final Set<Place> open = new LinkedHashSet<>();
  /** Calls that have already done some work have the first. */
  private final List<Deque<Place>> lines = List.of(new ArrayDeque<>(), new ArrayDeque<>());

  private int came, letIn, ended, refused;
  private int ticks, outrunFor, impatient, newestFirst;

  Window(long giveUpMs) {
    size = new WindowSize(giveUpMs);
    patienceMs = Math.min(giveUpMs / 4, MAX_PATIENCE_MS);
    longestMs = Math.max(giveUpMs, LEAST_WAIT_MS);
  }

  /** Waits for a place, or throws Overloaded. A call that has already done some work goes ahead of the others. */
  Place enter(boolean ahead) {
    Place place = new Place();
    synchronized (this) {
      came++;
      lines.get(ahead ? 0 : 1).add(place);
      letIn();
      if (!place.admitted.isDone() && ticks == 0) {
        came = letIn = ended = refused = 0;
        tick();
      }
    }
    try {
      if (place.admitted.get()) {
        return place;
      }
      throw new Overloaded();
    } catch (InterruptedException | ExecutionException interrupted) {
      place.admitted.cancel(false);
      place.close();
      Thread.currentThread().interrupt();
      throw new IllegalStateException(interrupted);
    }
  }

  private synchronized void leave(Place place) {
    open.remove(place);
    if (place.ending != Ending.UNMEASURED) {
      long now = Patience.millis();
      ended += place.ending == Ending.SUCCEEDED ? 1 : 0;
      size.observe(place.among, now - place.began, place.ending == Ending.SUCCEEDED, now);
    }
    letIn();
  }

  private void letIn() {
    for (Deque<Place> line : lines) {
      while (!line.isEmpty() && open.size() < size.places) {
        Place place = newestFirst > 0 ? line.removeLast() : line.removeFirst();
        place.began = Patience.millis();
        place.among = open.size() + 1;
        if (place.admitted.complete(true)) {
          open.add(place);
          letIn++;
        }
      }
    }
  }

  private synchronized void tick() {
    long now = Patience.millis();
    if (++ticks % PERIOD_TICKS == 0) {
      endPeriod();
    }
    for (Deque<Place> line : lines) {
      while (!line.isEmpty() && now - line.getFirst().came > (impatient > 0 ? patienceMs : longestMs)) {
        line.removeFirst().admitted.complete(false);
        refused++;
      }
    }
    // Calls that take far longer than the rest wait for a dead range or in the program's code, and must hold up no others.
    for (Iterator<Place> oldest = open.iterator(); oldest.hasNext() && now - oldest.next().began > 2 * size.targetMs(); ) {
      oldest.remove();
    }
    letIn();
    if (lines.stream().allMatch(Deque::isEmpty)) {
      ticks = outrunFor = impatient = newestFirst = 0;
    } else {
      NEXT_TICK.execute(this::tick);
    }
  }

  /** Takes neither a burst nor a stall for an overload. In the first calls soon stop coming, and in the second none ends. */
  private void endPeriod() {
    outrunFor = ended > 0 && came > 1.1 * Math.max(letIn, ended) ? outrunFor + 1 : 0;
    impatient = outrunFor >= OUTRUN_PERIODS || impatient > 1 && outrunFor > 0 ? OUTRUN_PERIODS : Math.max(impatient - 1, 0);
    newestFirst = refused > 0.1 * letIn ? OUTRUN_PERIODS : Math.max(newestFirst - 1, 0);
    came = letIn = ended = refused = 0;
  }
}
