package io.rangefeed.flink;

import io.rangefeed.Feed;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.api.java.typeutils.ResultTypeQueryable;
import org.apache.flink.core.io.SimpleVersionedSerializer;

/**
 * Reads a snapshot and then the changes, each exactly once, since its place is in Flink's state. Each key's writes are in order.
 *
 * <p>A record's event time is its commit time, and the watermark is the feed's checkpoint, so no record is ever late.
 * Give {@code fromSource} the strategy {@code WatermarkStrategy.noWatermarks()}, which adds none to those.
 */
public final class RangefeedSource<T> implements Source<T, Partition, Enumerator.State>, ResultTypeQueryable<T> {
  /** Says what to read. With nothing set, that is a snapshot of all keys, and then their changes. */
  public static final class Builder {
    private final String addresses;
    private final SortedSet<String> prefixes = new TreeSet<>();
    private List<String> acceptLoss = List.of();
    private String certs, consumer;
    private int partitions;
    private boolean snapshot = true, before;
    private Long from, until;
    /** The table has a watermark of its own, which Flink computes over all that a subtask emits. */
    boolean ownWatermark;

    private Builder(String addresses) {
      Feed.at(addresses); // It refuses what is no list of addresses.
      this.addresses = addresses;
    }

    /** Uses TLS, with a directory from {@code rangefeed cert} that the JobManager and every TaskManager have. */
    public Builder certs(String directory) {
      certs = directory;
      return this;
    }

    /** Reads the keys with this prefix. Up to 64 may be added. They cannot change once the job has state. */
    public Builder prefix(String prefix) {
      prefixes.add(prefix);
      return this;
    }

    /** Has the cluster keep the history that the job's last checkpoint needs, under the consumer's name {@code NAME.flink.ID}, whose ID is the job's own. */
    public Builder consumer(String name) {
      consumer = name;
      return this;
    }

    /** Divides the keys among at most so many subtasks. The default is the first start's parallelism, and the number cannot change afterwards. */
    public Builder partitions(int count) {
      if (count < 1 || count > MAX_PARTITIONS) {
        throw new IllegalArgumentException("a source has 1 to " + MAX_PARTITIONS + " partitions, and not " + count);
      }
      partitions = count;
      return this;
    }

    /** Has a job without state begin at this time, and not at that at which the source is built. */
    public Builder from(Instant time) {
      return from(Timestamps.before(time));
    }

    /** Has a job without state begin with a snapshot as of this timestamp, and the changes above it. */
    public Builder from(long ts) {
      from = ts;
      return this;
    }

    /** Ends the stream after the changes that were committed before this time. */
    public Builder until(Instant time) {
      return until(Timestamps.before(time));
    }

    /** Ends the stream after the changes at or below this timestamp. */
    public Builder until(long ts) {
      until = ts;
      return this;
    }

    /** Leaves out the keys that existed at the start. It needs {@code from}. */
    public Builder withoutSnapshot() {
      snapshot = false;
      return this;
    }

    /** Adds the previous value to each change. */
    public Builder before() {
      before = true;
      return this;
    }

    /** Goes on across the declared losses with these ids. */
    public Builder acceptLoss(String... ids) {
      acceptLoss = List.of(ids);
      return this;
    }

    public RangefeedSource<Write> build() {
      return new RangefeedSource<>(settings(), write -> write, TypeInformation.of(Write.class));
    }

    Settings settings() {
      if (!snapshot && from == null) {
        throw new IllegalArgumentException("a source without a snapshot needs a time to begin from, or the job would skip changes whenever it is started without its state");
      }
      if (from != null && until != null && until < from) {
        throw new IllegalArgumentException("until is before from");
      }
      // These are chosen here, so that a job which restarts before its first checkpoint begins as it did before.
      long begin = from != null ? from : Timestamps.before(Instant.now());
      String id = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
      return new Settings(addresses, certs, List.copyOf(prefixes), consumer, id, partitions, snapshot, begin, from == null, until, before, acceptLoss, ownWatermark);
    }
  }

  /** Each partition is a feed, for which a capture node goes through all the changes. */
  static final int MAX_PARTITIONS = 64;

  private static final long serialVersionUID = 1;

  private final Settings settings;
  private final Decoder<T> decoder;
  private final TypeInformation<T> type;

  RangefeedSource(Settings settings, Decoder<T> decoder, TypeInformation<T> type) {
    this.settings = settings;
    this.decoder = decoder;
    this.type = type;
  }

  /** Takes the capture nodes as host:port, with commas between them. */
  public static Builder at(String addresses) {
    return new Builder(Objects.requireNonNull(addresses, "addresses"));
  }

  @Override
  public Boundedness getBoundedness() {
    return settings.until() == null ? Boundedness.CONTINUOUS_UNBOUNDED : Boundedness.BOUNDED;
  }

  @Override
  public SourceReader<T, Partition> createReader(SourceReaderContext context) throws Exception {
    decoder.open(context);
    return new Reader<>(settings, decoder, context);
  }

  @Override
  public SplitEnumerator<Partition, Enumerator.State> createEnumerator(SplitEnumeratorContext<Partition> context) {
    return restoreEnumerator(context, new Enumerator.State(0, List.of(), settings.id(), null));
  }

  @Override
  public SplitEnumerator<Partition, Enumerator.State> restoreEnumerator(SplitEnumeratorContext<Partition> context, Enumerator.State state) {
    return new Enumerator(settings, context, state);
  }

  @Override
  public SimpleVersionedSerializer<Partition> getSplitSerializer() {
    return new StateFormat<>(1, Partition::write, (in, version) -> Partition.read(in));
  }

  @Override
  public SimpleVersionedSerializer<Enumerator.State> getEnumeratorCheckpointSerializer() {
    return new StateFormat<>(2, Enumerator.State::write, Enumerator.State::read);
  }

  @Override
  public TypeInformation<T> getProducedType() {
    return type;
  }
}
