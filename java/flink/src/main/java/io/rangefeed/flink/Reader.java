package io.rangefeed.flink;

import io.rangefeed.Feed;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceEvent;
import org.apache.flink.api.connector.source.SourceOutput;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.metrics.Counter;

/**
 * Emits the writes of a subtask's partitions, and the lowest of their watermarks. Each partition is read by a thread of its own.
 * Only the queue, the failure and the future are shared with those threads.
 */
final class Reader<T> implements SourceReader<T, Partition> {
  private static final int QUEUED_BATCHES = 8;

  private final Settings settings;
  private final Decoder<T> decoder;
  private final SourceReaderContext context;
  private final Counter recordsIn;
  private final List<Thread> threads = new ArrayList<>();
  /** By index, as far as they have been emitted. One that has reached its end stays, so that a job may go on from there. */
  private final Map<Integer, Partition> partitions = new HashMap<>();

  private final Map<Integer, Long> watermarks = new HashMap<>();
  /** Each partition has its own, so that a watermark strategy of the job's waits for the slowest. */
  private final Map<Integer, SourceOutput<T>> outputs = new HashMap<>();

  /** By the id of a checkpoint of Flink's that has yet to complete. */
  private final NavigableMap<Long, Enumerator.Stored> storing = new TreeMap<>();

  private int unfinished;
  private boolean hasAll, hasAskedToEnd, mayEnd;
  private long watermark = Long.MIN_VALUE;

  /** It is fair, so that a busy partition cannot starve another. */
  private final BlockingQueue<Fetcher.Batch> queue = new ArrayBlockingQueue<>(QUEUED_BATCHES, true);

  private volatile IOException failure;
  private volatile CompletableFuture<Void> available = new CompletableFuture<>();

  Reader(Settings settings, Decoder<T> decoder, SourceReaderContext context) {
    this.settings = settings;
    this.decoder = decoder;
    this.context = context;
    recordsIn = context.metricGroup().getIOMetricGroup().getNumRecordsInCounter();
  }

  @Override
  public void start() {}

  @Override
  public void addSplits(List<Partition> added) {
    for (Partition partition : added) {
      partitions.put(partition.index(), partition);
      watermarks.put(partition.index(), Long.MIN_VALUE);
      unfinished++;
      Thread thread = new Thread(() -> fetch(partition), "rangefeed-partition-" + partition.splitId());
      thread.setDaemon(true);
      threads.add(thread);
      thread.start();
    }
  }

  private void fetch(Partition partition) {
    try (Feed feed = settings.open(partition)) {
      Fetcher fetcher = new Fetcher(feed, partition);
      for (boolean more = true; more; available.complete(null)) {
        Fetcher.Batch batch = fetcher.next();
        queue.put(batch);
        more = !batch.last();
      }
    } catch (Throwable cause) { // Whatever it is, the job must not wait for this partition in silence. Nobody looks after a close.
      failure = new IOException("cannot read partition " + partition.splitId() + " from " + settings.addresses() + ": " + cause.getMessage(), cause);
      available.complete(null);
    }
  }

  @Override
  public void notifyNoMoreSplits() {
    hasAll = true;
    available.complete(null);
  }

  @Override
  public void handleSourceEvents(SourceEvent ended) {
    mayEnd = true;
    available.complete(null);
  }

  @Override
  public InputStatus pollNext(ReaderOutput<T> output) throws IOException {
    if (available.isDone()) {
      available = new CompletableFuture<>(); // Before the queue is looked at, so that no wake-up is lost.
    }
    if (!hasAll) { // Any sooner, a watermark could pass a partition, and Flink would report a failure as the loss of the enumerator's message.
      return InputStatus.NOTHING_AVAILABLE;
    }
    if (failure != null) {
      throw failure;
    }
    if (outputs.size() < partitions.size()) {
      if (settings.ownWatermark() && partitions.size() > 1) {
        throw new IOException("a table with a watermark of its own needs a subtask for each partition, or one that is ahead makes the others' rows late:"
            + " give it at least as much parallelism as it has partitions, or declare SOURCE_WATERMARK() on commit_time");
      }
      partitions.forEach((index, partition) -> outputs.put(index, output.createOutputForSplit(partition.splitId())));
    }
    Fetcher.Batch batch = queue.poll();
    if (batch != null) {
      emit(batch, output);
      return InputStatus.MORE_AVAILABLE;
    }
    if (unfinished == 0 && settings.until() == null) {
      output.markIdle(); // There are more subtasks than partitions, and this one must not hold the others' watermark back.
    } else if (unfinished == 0 && (mayEnd || partitions.isEmpty())) {
      return InputStatus.END_OF_INPUT;
    } else if (unfinished == 0 && !hasAskedToEnd) {
      hasAskedToEnd = true;
      context.sendSourceEventToCoordinator(new Enumerator.Ended());
    }
    return InputStatus.NOTHING_AVAILABLE;
  }

  private void emit(Fetcher.Batch batch, ReaderOutput<T> output) throws IOException {
    SourceOutput<T> own = outputs.get(batch.after().index());
    for (Write write : batch.writes()) {
      own.collect(decoder.decode(write), write.millis());
    }
    recordsIn.inc(batch.writes().size());
    partitions.put(batch.after().index(), batch.after());
    watermarks.put(batch.after().index(), batch.watermark());
    unfinished -= batch.last() ? 1 : 0;
    long lowest = Collections.min(watermarks.values());
    if (lowest > watermark) {
      watermark = lowest;
      output.emitWatermark(new Watermark(lowest));
    }
  }

  @Override
  public CompletableFuture<Void> isAvailable() {
    return available;
  }

  @Override
  public List<Partition> snapshotState(long checkpoint) {
    Map<Integer, Long> byIndex = new HashMap<>();
    partitions.forEach((index, partition) -> byIndex.put(index, partition.place().ts()));
    storing.put(checkpoint, new Enumerator.Stored(byIndex));
    return List.copyOf(partitions.values());
  }

  @Override
  public void notifyCheckpointComplete(long checkpoint) {
    Enumerator.Stored stored = storing.get(checkpoint);
    storing.headMap(checkpoint, true).clear();
    if (stored != null && !stored.byIndex().isEmpty()) {
      context.sendSourceEventToCoordinator(stored);
    }
  }

  @Override
  public void notifyCheckpointAborted(long checkpoint) {
    storing.remove(checkpoint);
  }

  @Override
  public void close() throws InterruptedException {
    threads.forEach(Thread::interrupt);
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
