package io.rangefeed;

import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.tikv.common.TiSession;
import org.tikv.kvproto.Kvrpcpb.KeyError;
import org.tikv.kvproto.Kvrpcpb.Mutation;
import org.tikv.kvproto.Kvrpcpb.Op;
import org.tikv.shade.com.google.protobuf.ByteString;

/**
 * A transaction at snapshot isolation, from {@link Database#begin}. It reads its own writes, and sends them only
 * in its commit, so to give one up, drop it. Threads may not share one.
 *
 * <p>A read gives the whole answer or throws a RuntimeException.
 */
public final class Transaction {
  /** The transaction has not committed, and never will. */
  public static final class Aborted extends Exception {
    private static final long serialVersionUID = 1;

    /** Whether the same work may succeed in a new transaction. */
    public final boolean retryable;

    /** The key on which it has lost to another transaction, or null. */
    transient ByteString lostOn;

    Aborted(KeyError refusal) {
      this(refusal.toString(), refusal.getAbort().isEmpty());
      lostOn = refusal.hasConflict() ? refusal.getConflict().getKey() : refusal.hasLocked() ? refusal.getLocked().getKey() : null;
    }

    Aborted(String why, boolean retryable) {
      super(why);
      this.retryable = retryable;
    }

    Aborted(RuntimeException cause) {
      super(cause);
      retryable = !Cluster.isLasting(cause);
    }
  }

  /** The transaction may have committed. Do not begin it again: call its commit again to find out. */
  public static final class Unknown extends Exception {
    private static final long serialVersionUID = 1;

    private transient Transaction transaction;

    Unknown(String why, Throwable cause) {
      super(why, cause);
    }

    public Transaction transaction() {
      return transaction;
    }
  }

  /** It is longer than any key, and so above all. Stores refuse Java's scans that have no end. */
  private static final ByteString ABOVE_ALL = ByteString.copyFrom("\u00ff".repeat(4097).getBytes(StandardCharsets.ISO_8859_1));

  enum Kind { READ_ONLY, READ_WRITE, BLIND }

  /** Hears of a commit's outcome, with the key on which it has lost, or null. */
  interface Ending {
    void ended(Set<ByteString> written, ByteString lostOn);
  }

  Ending ending = (written, lostOn) -> {};
  /** That in which its commit needs a place, or null. */
  Window window;

  private final Cluster cluster;
  private final long start, began = Patience.millis();
  private final Kind kind;
  private final NavigableMap<ByteString, Mutation> writes = new TreeMap<>(Cluster.ORDER);
  private boolean sealed;
  /** Each is set once its protocol has begun. Two phases may follow a sequenced commit that has failed. */
  private SequencedCommit sequenced;

  private TwoPhaseCommit twoPhases;
  private long commitTs;
  private Aborted aborted;

  /** Unless it only reads, the transaction owns the timestamp after its start too. That names a sequenced commit, and the start a two-phase one. */
  Transaction(Cluster cluster, long start, Kind kind) {
    this.cluster = cluster;
    this.start = start;
    this.kind = kind;
  }

  /** Is short for {@code Database.on(session).begin()}. */
  public static Transaction begin(TiSession session) {
    return Database.on(session).begin();
  }

  /** Is short for {@code Database.on(session).snapshot(ts)}. */
  public static Transaction snapshot(TiSession session, long ts) {
    return Database.on(session).snapshot(ts);
  }

  /** Returns the timestamp as of which it reads. */
  public long start() {
    return start;
  }

  /** Returns null if the key has no value. An empty value is one. */
  public ByteString get(ByteString key) {
    return batchGet(List.of(key)).get(key);
  }

  /** Returns the values of those keys that have one. It asks several ranges at once. */
  public NavigableMap<ByteString, ByteString> batchGet(Collection<ByteString> keys) {
    List<ByteString> unwritten = keys.stream().filter(key -> !writes.containsKey(key)).distinct().sorted(Cluster.ORDER).toList();
    return apply(keys.stream().map(writes::get).filter(Objects::nonNull).toList(), new Reads(cluster, start).get(unwritten));
  }

  /** Returns the rows from one key up to another, which is left out. An empty end is none. */
  public NavigableMap<ByteString, ByteString> scan(ByteString from, ByteString end) {
    ByteString bound = end.isEmpty() ? ABOVE_ALL : end;
    if (Cluster.ORDER.compare(from, bound) >= 0) {
      return new TreeMap<>(Cluster.ORDER);
    }
    return apply(writes.subMap(from, bound).values(), new Reads(cluster, start).scan(from, bound));
  }

  private static NavigableMap<ByteString, ByteString> apply(Collection<Mutation> own, NavigableMap<ByteString, ByteString> rows) {
    own.forEach(write -> rows.compute(write.getKey(), (key, stored) -> write.getOp() == Op.Del ? null : write.getValue()));
    return rows;
  }

  public void put(ByteString key, ByteString value) {
    write(Mutation.newBuilder().setOp(Op.Put).setKey(key).setValue(value).build());
  }

  public void delete(ByteString key) {
    write(Mutation.newBuilder().setOp(Op.Del).setKey(key).build());
  }

  private synchronized void write(Mutation mutation) {
    if (kind == Kind.READ_ONLY || sealed) {
      throw new IllegalStateException("a snapshot takes no writes, nor does a transaction whose commit has been called");
    }
    writes.put(mutation.getKey(), mutation);
  }

  /**
   * Returns the commit timestamp, or that of the reads if there are no writes. It is safe to call again, even while an earlier call runs on.
   * It uses the protocol that the cluster asks for, or two phases if the transaction is too large for one call.
   */
  public synchronized long commit() throws Aborted, Unknown {
    sealed = true;
    if (commitTs == 0 && aborted == null) {
      try {
        commitTs = writes.isEmpty() ? start : sendInTurn();
      } catch (Aborted abort) {
        aborted = abort;
      } catch (Unknown unknown) {
        unknown.transaction = this;
        throw unknown;
      }
      ending.ended(written(), aborted == null ? null : aborted.lostOn);
    }
    if (aborted != null) {
      throw aborted;
    }
    return commitTs;
  }

  Set<ByteString> written() {
    return writes.keySet();
  }

  private long sendInTurn() throws Aborted, Unknown {
    if (window == null || sequenced != null || twoPhases != null) {
      return send();
    }
    Window.Place place;
    try {
      place = window.enter(true);
    } catch (IllegalStateException refusal) {
      throw new Aborted(refusal);
    }
    try (place) {
      return place.commit(this::send);
    }
  }

  private long send() throws Aborted, Unknown {
    if (twoPhases == null && sequenced == null && cluster.control().sequenced()) {
      sequenced = new SequencedCommit(cluster, List.copyOf(writes.values()), kind == Kind.BLIND ? SequencedCommit.BLIND : start, start + 1);
    }
    long ts = twoPhases == null && sequenced != null ? sequenced.commit() : 0;
    return ts != 0 ? ts : twoPhases().commit();
  }

  private TwoPhaseCommit twoPhases() {
    if (twoPhases == null) {
      twoPhases = new TwoPhaseCommit(cluster, List.copyOf(writes.values()), start, began);
    }
    return twoPhases;
  }
}
