package io.rangefeed.flink;

import io.rangefeed.Feed;
import io.rangefeed.FeedException;
import io.rangefeed.Position;
import java.io.Serializable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * What a job reads, and from which cluster. The fields are those of {@link RangefeedSource.Builder}, and null or zero where it was not told.
 *
 * @param id ends the name of the job's hold, unless its state has another
 * @param byClock says that from was read off the clock of the machine that built the job
 */
record Settings(
    String addresses, String certs, List<String> prefixes, String consumer, String id, int partitions,
    boolean snapshot, long from, boolean byClock, Long until, boolean before, List<String> acceptLoss, boolean ownWatermark) implements Serializable {
  /** A job that has never reached its cluster probably has the wrong address, so it fails. Later on it waits. */
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(30);

  /** Returns the place at which all partitions begin. */
  Position begin() throws FeedException, InterruptedException {
    if (byClock) {
      awaitCluster();
    }
    Feed.Builder builder = keys().giveUpAfter(FIRST_PATIENCE).from(from);
    try (Feed feed = (snapshot ? builder.snapshot() : builder).open()) {
      return feed.place();
    }
  }

  /** The cluster refuses a start that is ahead of its own time. */
  private void awaitCluster() throws FeedException, InterruptedException {
    long aheadMs;
    try (Feed present = keys().giveUpAfter(FIRST_PATIENCE).open()) {
      aheadMs = Timestamps.millis(from) - Timestamps.millis(present.place().ts());
    }
    if (aheadMs > FIRST_PATIENCE.toMillis()) {
      throw new IllegalStateException("the clock of the machine that built the job is " + aheadMs / 1000 + " s ahead of the cluster: correct it, or give the source a from");
    }
    Thread.sleep(Math.max(0, aheadMs + 1));
  }

  /** The state is checked here, and not by the enumerator, since restored readers do not wait for that. */
  Feed open(Partition partition) throws FeedException, InterruptedException {
    if (!partition.prefixes().equals(prefixes)) {
      throw new IllegalArgumentException("the job's state is of the prefixes " + partition.prefixes() + ", and would lack or keep rows with "
          + prefixes + ": give the earlier prefixes, or start the job without its state");
    }
    if (partitions != 0 && partitions != partition.count()) {
      throw new IllegalArgumentException("the job's state has " + partition.count() + " partitions, and that number cannot change: give it, or start the job without its state");
    }
    Feed.Builder builder = keys().partition(partition.index(), partition.count()).from(partition.place());
    return (before ? builder.before() : builder).open();
  }

  /** The first call of a run opens a feed, which tells the cluster which keys the name is for, so that it holds no others. */
  void hold(String id, long ts, boolean first) throws FeedException, InterruptedException {
    if (consumer != null && first) {
      keys().consumer(holder(id)).from(ts).open().close();
    }
    if (consumer != null) {
      cluster().consumer(holder(id)).ack(ts);
    }
  }

  /** The suffix keeps a job from moving the checkpoint of a reader, a sink or another job that has the same name. A state of format 1 has no id. */
  String holder(String id) {
    return consumer + ".flink" + (id.isEmpty() ? "" : "." + id);
  }

  private Feed.Builder keys() {
    Feed.Builder builder = cluster();
    prefixes.forEach(builder::prefix);
    if (!acceptLoss.isEmpty()) {
      builder.acceptLoss(acceptLoss.toArray(String[]::new));
    }
    return until == null ? builder : builder.until(until);
  }

  private Feed.Builder cluster() {
    return Feed.at(addresses).certs(certs == null ? null : Path.of(certs));
  }
}
