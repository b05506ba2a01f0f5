package io.rangefeed;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Says how many calls may be open. Behind a bottleneck, a call's time is in proportion to the calls that were open when it began. */
final class WindowSize {
  private record Call(int among, double ms) {}

  private static final int FIRST = 1024, LEAST = 16, SPARE = 2, MAX_GROWTH = 8, ROUND_CALLS = 8, KEPT_CALLS = 256;
  private static final double LEAST_SLACK_MS = 500, MAX_SLACK_MS = 1500, ROUND_MS = 100, MAX_ROUND_MS = 1000, FADING = 0.97;

  int places = FIRST;

  private final List<Call> calls = new ArrayList<>();
  /** Calls may take this much longer than the best that has been seen, or twice that best. */
  private final double slackMs;

  private double bestMs;
  private long roundBegan = Patience.millis();
  /** The calls that were open in a slow round, and the time that they took. */
  private double slowAmong, slowMs;

  WindowSize(long giveUpMs) {
    slackMs = Math.min(Math.max(giveUpMs / 5.0, LEAST_SLACK_MS), MAX_SLACK_MS);
  }

  double targetMs() {
    return bestMs + Math.max(bestMs, slackMs);
  }

  /** Takes a call that has succeeded, or has failed for the load. */
  void observe(int among, long ms, boolean succeeded, long now) {
    if (succeeded && calls.size() < KEPT_CALLS) {
      calls.add(new Call(among, Math.max(ms, 1)));
    }
    if (now - roundBegan >= MAX_ROUND_MS || now - roundBegan >= ROUND_MS && calls.size() >= ROUND_CALLS) {
      places = calls.isEmpty() ? Math.max(places / 2, LEAST) : endRound();
      calls.clear();
      roundBegan = now;
    }
  }

  private int endRound() {
    double among = median(Call::among), ms = median(Call::ms);
    bestMs = bestMs == 0 ? ms : Math.min(bestMs, ms);
    boolean alike = Math.abs(ms - slowMs) < slowMs / 4;
    if (targetMs() >= 0.8 * ms) {
      slowAmong = 0;
    } else if (among <= slowAmong / 3 && alike || slowAmong > 0 && among <= LEAST) { // This writer's own calls are not the cause.
      bestMs = ms;
      slowAmong = 0;
    } else if (among >= slowAmong || !alike) {
      slowAmong = among;
      slowMs = ms;
    }
    int fitting = (int) median(call -> call.among * Math.min(targetMs() / call.ms, MAX_GROWTH)) + SPARE;
    if (ms <= targetMs()) {
      return Math.max(fitting, Math.max((int) (FADING * places), Math.min(places, FIRST)));
    }
    return Math.max(Math.min(fitting, places + SPARE), Math.max(Math.min(places, (int) among) / 2, LEAST));
  }

  private double median(ToDoubleFunction<Call> of) {
    return calls.stream().mapToDouble(of).sorted().toArray()[calls.size() / 2];
  }
}
