package io.rangefeed.flink;

import io.rangefeed.FeedException;
import io.rangefeed.Position;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.connector.source.SourceEvent;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.api.connector.source.SplitsAssignment;
import org.apache.flink.util.FlinkRuntimeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses where a new job begins, deals out its partitions, and holds the history that its last checkpoint needs.
 * When the parallelism changes, Flink itself deals the readers' partitions out again.
 */
final class Enumerator implements SplitEnumerator<Partition, Enumerator.State> {
  /**
   * @param count of the partitions. It is 0 until the job has begun
   * @param waiting those that no reader has
   * @param id ends the name of the job's hold
   * @param endedAt the until at which some subtask has finished, or null. Flink keeps no state of such a subtask
   */
  record State(int count, List<Partition> waiting, String id, Long endedAt) {
    void write(DataOutput out) throws IOException {
      out.writeInt(count);
      out.writeInt(waiting.size());
      for (Partition partition : waiting) {
        partition.write(out);
      }
      out.writeUTF(id);
      out.writeBoolean(endedAt != null);
      if (endedAt != null) {
        out.writeLong(endedAt);
      }
    }

    static State read(DataInput in, int version) throws IOException {
      int count = in.readInt();
      List<Partition> waiting = new ArrayList<>();
      for (int left = in.readInt(); left > 0; left--) {
        waiting.add(Partition.read(in));
      }
      return version == 1 ? new State(count, waiting, "", null) : new State(count, waiting, in.readUTF(), in.readBoolean() ? in.readLong() : null);
    }
  }

  /** A reader's word that its partitions have reached the until. It finishes only once the enumerator has noted that, and sent the word back. */
  record Ended() implements SourceEvent {}

  /** A reader's word that a completed checkpoint of Flink's has these partitions up to these timestamps. */
  record Stored(Map<Integer, Long> byIndex) implements SourceEvent {}

  private static final Logger LOG = LoggerFactory.getLogger(Enumerator.class);
  /** Each acknowledgement is a durable write on control. */
  private static final long HOLD_EVERY_MS = 1_000;

  private final Settings settings;
  private final SplitEnumeratorContext<Partition> context;
  private final List<Partition> waiting;
  private final Map<Integer, Long> stored = new HashMap<>();
  private final String id;
  private int count;
  private Long endedAt;
  /** Where this enumerator has had the job begin, until the first checkpoint. A query that takes none leaves no name behind. */
  private Position unheld;
  /** The lowest stored timestamp, once every partition has one. */
  private volatile long needed;
  /** Only the thread that calls the cluster changes it. */
  private volatile long held;

  Enumerator(Settings settings, SplitEnumeratorContext<Partition> context, State state) {
    this.settings = settings;
    this.context = context;
    count = state.count;
    id = state.id;
    endedAt = state.endedAt;
    waiting = new ArrayList<>(state.waiting);
  }

  @Override
  public void start() {
    if (endedAt != null && !endedAt.equals(settings.until())) {
      throw new FlinkRuntimeException("the job's state is from after some subtasks had finished at the until " + endedAt + ", and lacks their partitions:"
          + " give that until, or go on from an earlier savepoint, or start a job without state from there");
    }
    if (count == 0) {
      context.callAsync(settings::begin, this::begin);
    }
    context.callAsync(this::hold, this::noteHold, HOLD_EVERY_MS, HOLD_EVERY_MS);
  }

  /** A job must not run on without the hold that it has asked for. If only its checkpoint is too old, a later one may do. */
  private void noteHold(Void none, Throwable failure) {
    if (held == 0 && failure instanceof FeedException refusal && !refusal.code().equals(FeedException.RESUME_TOO_OLD)) {
      throw new FlinkRuntimeException("cannot hold the job's history under the name " + settings.holder(id) + ": " + failure.getMessage(), failure);
    } else if (failure != null) {
      LOG.warn("cannot move the hold of the consumer {}, so the cluster keeps more history than the job needs, or less", settings.holder(id), failure);
    }
  }

  private void begin(Position place, Throwable failure) {
    if (failure != null) {
      throw new FlinkRuntimeException("cannot begin to read from " + settings.addresses() + ": " + failure.getMessage(), failure);
    }
    unheld = place;
    count = settings.partitions() != 0 ? settings.partitions() : Math.min(context.currentParallelism(), RangefeedSource.MAX_PARTITIONS);
    for (int index = 0; index < count; index++) {
      waiting.add(new Partition(settings.prefixes(), index, count, place));
    }
    context.registeredReaders().keySet().forEach(this::addReader);
  }

  /** A reader gets all its partitions before it is told that there are no more, since its watermark must wait for each. */
  @Override
  public void addReader(int reader) {
    if (count == 0) {
      return;
    }
    List<Partition> share = waiting.stream().filter(partition -> partition.index() % context.currentParallelism() == reader).toList();
    if (!share.isEmpty()) {
      waiting.removeAll(share);
      context.assignSplits(new SplitsAssignment<>(Map.of(reader, share)));
    }
    context.signalNoMoreSplits(reader);
  }

  /** They go to the same reader once it has restarted. */
  @Override
  public void addSplitsBack(List<Partition> partitions, int reader) {
    waiting.addAll(partitions);
  }

  @Override
  public void handleSplitRequest(int reader, String host) {}

  @Override
  public void handleSourceEvent(int reader, SourceEvent event) {
    if (event instanceof Ended) {
      endedAt = settings.until();
      context.sendEventToSourceReader(reader, event);
      return;
    }
    stored.putAll(((Stored) event).byIndex);
    if (stored.size() == count) {
      needed = stored.values().stream().min(Long::compare).orElseThrow();
    }
  }

  private Void hold() throws Exception {
    long ts = needed;
    if (ts > held) {
      if (held == 0 && settings.consumer() != null) {
        LOG.info("the job's history is held under the name {}", settings.holder(id));
      }
      settings.hold(id, ts, held == 0);
      held = ts;
    }
    return null;
  }

  @Override
  public State snapshotState(long checkpoint) {
    if (unheld != null) {
      needed = unheld.ts();
      unheld = null;
      context.callAsync(this::hold, this::noteHold);
    }
    return new State(count, List.copyOf(waiting), id, endedAt);
  }

  @Override
  public void close() {}
}
