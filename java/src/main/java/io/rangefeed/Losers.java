package io.rangefeed;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.tikv.shade.com.google.protobuf.ByteString;

/** Lines up the transactions that have lost a conflict, by its key. Only one of them can win at a time. */
final class Losers {
  /** It ends the turn of a try that is slow, or that waits for another transaction of the same process. */
  private static final long MAX_TURN_MS = 250;

  private record Line(Semaphore turn, int members) {}

  private final Map<ByteString, Line> lines = new ConcurrentHashMap<>();

  /** Waits for a key's turn, and returns what ends it. It returns null if the time is over, or if the thread is interrupted. */
  Runnable awaitTurn(ByteString key, Patience patience) {
    Semaphore turn = join(key, 1).turn;
    try {
      if (turn.tryAcquire(patience.leftMs(), TimeUnit.MILLISECONDS)) {
        CompletableFuture<Void> ended = new CompletableFuture<Void>().completeOnTimeout(null, MAX_TURN_MS, TimeUnit.MILLISECONDS);
        ended.thenRun(() -> {
          turn.release();
          join(key, -1);
        });
        return () -> ended.complete(null);
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
    join(key, -1);
    return null;
  }

  private Line join(ByteString key, int more) {
    return lines.compute(key, (unused, line) -> {
      Line before = line != null ? line : new Line(new Semaphore(1, true), 0);
      return before.members + more == 0 ? null : new Line(before.turn, before.members + more);
    });
  }
}
