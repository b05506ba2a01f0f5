package io.rangefeed.flink;

import io.rangefeed.Feed;
import io.rangefeed.FeedException;
import io.rangefeed.Position;
import java.io.Serializable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** What a job reads, and from which cluster. The fields are those of {@link RangefeedSource.Builder}, and null or zero where it was not told. */
record Settings(
    String addresses, String certs, List<String> prefixes, String consumer, int partitions,
    boolean snapshot, Long from, Long until, boolean before, List<String> acceptLoss) implements Serializable {
  /** A job that has never reached its cluster probably has the wrong address, so it fails. Later on it waits. */
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(30);

  /** Chooses the place at which all partitions begin, and holds the history from there. */
  Position begin() throws FeedException, InterruptedException {
    Feed.Builder builder = keys().giveUpAfter(FIRST_PATIENCE);
    if (from != null) {
      builder.from(from);
    }
    if (snapshot) {
      builder.snapshot();
    }
    Position place;
    try (Feed feed = builder.open()) {
      place = feed.place();
    }
    if (consumer != null) { // A feed tells the cluster which keys the name is for, so that it holds no others.
      keys().giveUpAfter(FIRST_PATIENCE).consumer(holder()).from(place.ts()).open().close();
    }
    return place;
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

  void hold(long ts) throws FeedException, InterruptedException {
    if (consumer != null) {
      cluster().consumer(holder()).ack(ts);
    }
  }

  /** The suffix keeps a job from moving the checkpoint of a reader or a sink that has the same name. */
  private String holder() {
    return consumer + ".flink";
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
