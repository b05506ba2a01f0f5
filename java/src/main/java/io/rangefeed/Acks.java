package io.rangefeed;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Sends a feed's acknowledgements in the background: one at a time, and only the latest. */
final class Acks {
  private static final System.Logger LOG = System.getLogger("io.rangefeed");
  /** A rest follows each, since it is a durable write on control. */
  private static final long REST_MS = 1_000, CLOSE_PATIENCE_MS = 5_000;

  private final String path;
  private CaptureNodes nodes;
  /** Null once the cluster has answered for it. */
  private Position latest;

  private FeedException failure;
  private boolean hurried;
  /** Null while there is nothing to send. */
  private Thread sender;

  private long dueMs = Patience.millis();

  Acks(String path) {
    this.path = path;
  }

  /** Replaces any acknowledgement that is still waiting. */
  synchronized void put(Position position, CaptureNodes through) {
    latest = position;
    nodes = through;
    if (sender == null) {
      sender = new Thread(this::run, "rangefeed-acks");
      sender.setDaemon(true);
      sender.start();
    }
  }

  /** Sends one from the caller's thread. An empty history is left out. */
  void sendNow(Position position, CaptureNodes through) throws FeedException, InterruptedException {
    FeedException refusal = send(position, through);
    if (refusal != null) {
      throw refusal;
    }
  }

  /** Throws the failure of an earlier acknowledgement, once. */
  synchronized void check() throws FeedException {
    FeedException earlier = failure;
    failure = null;
    if (earlier != null) {
      throw earlier;
    }
  }

  /** Waits until the latest has been answered, and returns false if that takes longer than ms. */
  synchronized boolean settle(long ms) throws InterruptedException {
    hurried = latest != null;
    notifyAll();
    for (long began = Patience.millis(), left = ms; latest != null && left > 0; left = ms - (Patience.millis() - began)) {
      wait(left);
    }
    return latest == null;
  }

  /** Sends the last one even from a thread that has been interrupted, since that is how a feed is stopped. */
  synchronized void close() {
    boolean interrupted = Thread.interrupted();
    try {
      settle(CLOSE_PATIENCE_MS);
    } catch (InterruptedException again) {
      interrupted = true;
    }
    if (latest != null || failure != null) {
      LOG.log(System.Logger.Level.WARNING, "the last acknowledgement has failed, so the consumer will get some changes again", failure);
    }
    if (sender != null) {
      sender.interrupt();
    }
    latest = null;
    sender = null;
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    try {
      for (boolean more = true; more; ) {
        Position position;
        CaptureNodes tried;
        synchronized (this) {
          while (!hurried && Patience.millis() < dueMs) {
            TimeUnit.MILLISECONDS.timedWait(this, dueMs - Patience.millis());
          }
          if (sender != Thread.currentThread()) {
            return;
          }
          position = latest;
          tried = nodes;
          hurried = false;
        }
        more = answered(position, send(position, tried));
      }
    } catch (InterruptedException closed) {
      // The feed has given up on it.
    }
  }

  private synchronized boolean answered(Position position, FeedException refusal) {
    if (sender != Thread.currentThread()) {
      return false;
    }
    failure = refusal != null ? refusal : failure;
    dueMs = Patience.millis() + REST_MS;
    if (latest == position) {
      latest = null;
      sender = null;
      hurried = false;
      notifyAll();
    }
    return latest != null;
  }

  private FeedException send(Position position, CaptureNodes tried) throws InterruptedException {
    JsonObject body = new JsonObject();
    body.addProperty("ts", Long.toString(position.ts()));
    if (!position.history().isEmpty()) {
      body.addProperty("history", position.history());
    }
    try {
      while (true) {
        try {
          tried.send(deletions -> {
            body.addProperty("deletions", deletions);
            return new CaptureNodes.Request(path, body.toString());
          }).close();
          return null;
        } catch (IOException broken) {
          tried.failed(broken);
        }
      }
    } catch (FeedException refusal) {
      return refusal;
    } catch (RuntimeException unexpected) { // Whoever waits must hear of it.
      return new FeedException(FeedException.UNAVAILABLE, "cannot acknowledge: " + unexpected);
    }
  }
}
