package io.rangefeed;

import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import net.jpountz.xxhash.XXHashFactory;
import org.tikv.shade.com.google.protobuf.ByteString;

/**
 * Reads its share of a consumer group's keys, in commit order. {@link Feed.Builder#join} starts one.
 *
 * <p>Whenever its {@link #epoch} changes, the feed has begun again after the last {@link #ack} of each slot, whoever made that.
 * So a program that acknowledges every checkpoint gets no change twice, unless a worker dies or is cut off.
 * It is for one thread. To stop it from another, interrupt that thread.
 */
public final class Worker implements AutoCloseable {
  /** Every group divides its keys among so many slots. */
  public static final int SLOTS = 64;

  private static final System.Logger LOG = System.getLogger("io.rangefeed");
  /** It hands out nothing once its last report that was answered is LEASE_MS old. A program that is away for MAX_ABSENCE_MS counts as hung, and loses its slots. */
  private static final long REPORT_EVERY_MS = 250, LEASE_MS = 2_500, MAX_ABSENCE_MS = 300_000, CLOSE_PATIENCE_MS = 5_000, PRESENT = Long.MAX_VALUE;

  private record Standing(long epoch, List<Integer> slots, Map<String, List<String>> feed, boolean askedToYield, long untilMs) {}

  /** What the program has said under an epoch. */
  private record Said(long epoch, long done, boolean yielded) {}

  /** Makes a feed that has yet to connect, with these parameters beside the group's keys. */
  private final Function<Map<String, List<String>>, Feed> feeds;

  private final CaptureNodes nodes;
  private final String group, path;
  private final Map<String, List<String>> query;
  private final int parts;
  private final byte[] separator;
  private final Thread reporter = new Thread(this::keepReporting, "rangefeed-group");

  private volatile Standing standing = new Standing(0, List.of(), Map.of(), false, 0);
  private volatile Said said = new Said(0, 0, false);
  private volatile FeedException failure;
  private volatile long leftAtMs = Patience.millis();
  private volatile boolean closed;
  /** Guarded by this. */
  private boolean hurried;

  private Standing held = standing;
  private Feed feed;
  private Event waiting;
  /** It waits for the lease too, since that of a former epoch's feed means nothing. */
  private FeedException refusal;

  private long checkpoint;
  /** Changes have been handed out since the checkpoint. */
  private boolean amid;

  Worker(CaptureNodes nodes, String group, Map<String, List<String>> query, int parts, ByteString separator, Function<Map<String, List<String>>, Feed> feeds)
      throws FeedException, InterruptedException {
    this.nodes = nodes;
    this.group = group;
    this.query = query;
    this.parts = parts;
    this.separator = separator.toByteArray();
    this.feeds = feeds;
    path = "/v1/groups/" + Feed.escape(group) + "/report";
    query.put("worker", List.of(UUID.randomUUID().toString()));
    standing = report(false);
    reporter.setDaemon(true);
    reporter.start();
  }

  /** Waits for the next event. Slots are handed over during this call, after a checkpoint. It returns null once the worker has been closed. */
  public Event next() throws FeedException, InterruptedException {
    leftAtMs = PRESENT;
    try {
      while (!closed) {
        if (failure != null) {
          throw failure;
        }
        Standing now = standing;
        if (now.epoch != held.epoch) {
          if (!held.slots.isEmpty() && !said.yielded) {
            LOG.log(System.Logger.Level.WARNING, "the group has not heard from this worker for seconds, and has taken its slots; what it had not acknowledged is read again");
          }
          stopReading();
          held = now;
          said = new Said(now.epoch, 0, false);
          checkpoint = 0;
          amid = false;
        } else if (now.askedToYield && !amid && !said.yielded) {
          stopReading();
          said = new Said(said.epoch, said.done, true);
          hurry();
        } else if (said.yielded || now.slots.isEmpty() || Patience.millis() >= now.untilMs) {
          awaitNews(now);
        } else if (refusal != null) {
          throw refusal;
        } else if (waiting != null) {
          return handOut();
        } else {
          feed = feed != null ? feed : feeds.apply(held.feed);
          try {
            waiting = feed.next();
          } catch (FeedException refused) {
            if (refused.code().equals(FeedException.UNAVAILABLE)) {
              throw refused;
            }
            refusal = refused;
          }
        }
      }
      return null;
    } finally {
      leftAtMs = Patience.millis();
    }
  }

  private Event handOut() {
    Event event = waiting;
    waiting = null;
    if (event instanceof Event.Checkpoint passed) {
      checkpoint = passed.position().ts();
      amid = false;
    } else if (event instanceof Event.Change) {
      amid = true;
    }
    return event;
  }

  /**
   * Returns the epoch under which the last event was read. It is above that of every earlier owner of any of the {@link #slots},
   * so a destination that keeps the highest for each slot can refuse the writes of a worker that has lost one.
   */
  public long epoch() {
    return held.epoch;
  }

  /** Returns the slots that the worker owns under that epoch. */
  public List<Integer> slots() {
    return held.slots;
  }

  /** Returns the slot of a key. */
  public int slotOf(ByteString key) {
    byte[] bytes = key.toByteArray();
    int end = 0, found = 0;
    for (int at = 0; found < parts && at + separator.length <= bytes.length; ) {
      if (Arrays.equals(bytes, at, at + separator.length, separator, 0, separator.length)) {
        found++;
        end = at += separator.length;
      } else {
        at++;
      }
    }
    return (int) Long.remainderUnsigned(XXHashFactory.safeInstance().hash64().hash(bytes, 0, parts > 0 && found == parts ? end : bytes.length, 0), SLOTS);
  }

  /** Says that the program is done with everything up to the last checkpoint that it has been given. It does not wait. */
  public void ack() {
    said = new Said(held.epoch, checkpoint, said.yielded);
  }

  /** Sends the last acknowledgement, and hands the slots to the other workers. If that takes over five seconds, the group frees them by itself. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    stopReading();
    hurry();
    boolean interrupted = Thread.interrupted();
    try {
      reporter.join(CLOSE_PATIENCE_MS);
    } catch (InterruptedException again) {
      interrupted = true;
    }
    if (reporter.isAlive()) {
      LOG.log(System.Logger.Level.WARNING, "the worker could not leave its group, so its last changes will be read again");
      reporter.interrupt();
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void stopReading() {
    if (feed != null) {
      feed.close();
    }
    feed = null;
    waiting = null;
    refusal = null;
  }

  private synchronized void hurry() {
    hurried = true;
    notifyAll();
  }

  private synchronized void awaitNews(Standing known) throws InterruptedException {
    while (standing == known && failure == null) {
      wait();
    }
  }

  private void keepReporting() {
    try {
      while (true) {
        synchronized (this) {
          notifyAll();
          if (!hurried) {
            wait(REPORT_EVERY_MS);
          }
          hurried = false;
        }
        if (closed) {
          report(true);
          return;
        } else if (leftAtMs == PRESENT || Patience.millis() - leftAtMs < MAX_ABSENCE_MS) {
          standing = report(false);
        }
      }
    } catch (FeedException refused) {
      failure = refused;
    } catch (InterruptedException | RuntimeException ended) {
      failure = new FeedException(FeedException.UNAVAILABLE, "the worker has stopped reporting to its group: " + ended);
    } finally {
      hurry();
    }
  }

  private Standing report(boolean leave) throws FeedException, InterruptedException {
    while (true) {
      long sentAtMs = Patience.millis(), epoch = standing.epoch;
      Said last = said;
      Map<String, List<String>> now = new LinkedHashMap<>(query);
      now.putAll(Map.of("epoch", List.of(Long.toString(epoch)), "leave", List.of(Boolean.toString(leave))));
      if (last.epoch == epoch) {
        now.putAll(Map.of("done", List.of(Long.toString(last.done)), "yield", List.of(Boolean.toString(last.yielded))));
      }
      try (Lines reply = nodes.send(deletions -> {
        now.put("deletions", List.of(Long.toString(deletions)));
        return new CaptureNodes.Request(Feed.withQuery(path, now), "");
      })) {
        JsonObject answer = JsonParser.parseString(new String(reply.whole(), StandardCharsets.UTF_8)).getAsJsonObject();
        nodes.served();
        nodes.advanced();
        Map<String, List<String>> parameters = new LinkedHashMap<>(Map.of("from", List.of(answer.get("from").getAsString()), "slots", List.of(answer.get("slots").getAsString())));
        if (answer.get("snapshot").getAsBoolean()) {
          parameters.put("snapshot", List.of("true"));
        }
        if (answer.has("new") && answer.get("new").getAsBoolean()) {
          Feed.warnOfNewName(group, answer.get("from").getAsLong());
        }
        List<Integer> slots = answer.getAsJsonArray("owns").asList().stream().map(slot -> slot.getAsInt()).toList();
        return new Standing(answer.get("epoch").getAsLong(), slots, parameters, answer.get("yield").getAsBoolean(), sentAtMs + LEASE_MS);
      } catch (IOException broken) {
        nodes.failed(broken);
      } catch (JsonParseException | IllegalStateException cutShort) {
        nodes.failed(new IOException(cutShort));
      }
    }
  }
}
