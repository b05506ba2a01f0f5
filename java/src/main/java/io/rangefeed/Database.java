package io.rangefeed;

import io.rangefeed.Transaction.Aborted;
import io.rangefeed.Transaction.Unknown;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.WeakHashMap;
import org.tikv.common.HostMapping;
import org.tikv.common.PDClient;
import org.tikv.common.TiSession;
import org.tikv.common.util.ChannelFactory;
import org.tikv.shade.com.google.protobuf.ByteString;

/**
 * Runs transactions on a cluster. Threads may share it.
 *
 * <p>It uses only the connections of TiKV's Java client, because that client's own scans can skip keys, its committer
 * can neither roll back nor tell an abort from an unknown outcome, and it asks no control node but the oracle.
 */
public final class Database implements AutoCloseable {
  /** The body of a transaction. It may be run several times, so it must have no effect outside the transaction. */
  @FunctionalInterface
  public interface Work<E extends Exception> {
    void run(Transaction txn) throws E;
  }

  private static final long GIVE_UP_MS = 30_000;
  private static final Map<TiSession, Database> BY_SESSION = new WeakHashMap<>();

  private final Cluster cluster;
  private final Runnable closer;
  private final Gate gate = new Gate();
  private final Losers losers = new Losers();

  private Database(Cluster cluster, Runnable closer) {
    this.cluster = cluster;
    this.closer = closer;
  }

  /** Connects without TLS. The control nodes are given as host:port, with commas between them. */
  public static Database connect(String control) {
    return connect(control, null);
  }

  /** Connects with a directory from {@code rangefeed cert}, unless that is null. Renewed certificates are picked up. */
  public static Database connect(String control, Path certs) {
    return connect(control, certs, Duration.ofMillis(GIVE_UP_MS));
  }

  /** Connects, and tries each request for giveUpAfter instead of 30 seconds. */
  public static Database connect(String control, Path certs, Duration giveUpAfter) {
    List<String> addresses = Addresses.withoutUnderscores(Addresses.parse(control), "Java's gRPC");
    Channels channels = new Channels(certs == null ? null : new Certs(certs));
    Control nodes = new Control(addresses, 0, channels::to);
    Owner owner = certs == null ? Owner.NAMELESS : Owner.of(new Certs(certs).chain());
    Database db = new Database(new Cluster(nodes, owner, Patience.msOf(giveUpAfter)), channels::close);
    try {
      db.now();
    } catch (RuntimeException failure) {
      db.close();
      throw failure;
    }
    return db;
  }

  /** Uses the connections and the TLS settings of a session that you already have. Closing the result leaves the session open. */
  public static synchronized Database on(TiSession session) {
    return BY_SESSION.computeIfAbsent(session, unused -> {
      PDClient client = session.getPDClient();
      ChannelFactory channels = session.getChannelFactory();
      HostMapping hosts = client.getHostMapping();
      List<String> addresses = client.getPdAddrs().stream().map(URI::getAuthority).toList();
      Control nodes = new Control(addresses, client.getClusterId(), address -> channels.getChannel(address, hosts));
      return new Database(new Cluster(nodes, Owner.of(session.getConf()), GIVE_UP_MS), () -> {});
    });
  }

  /** Returns a timestamp above that of every commit that has returned. */
  public long now() {
    return start(1);
  }

  private long start(int timestamps) {
    Patience patience = cluster.patience();
    return gate.pass(patience, () -> cluster.control().timestamps(timestamps, patience));
  }

  public Transaction begin() {
    Transaction.Ending ending = losers.awaitTurnIfLost(cluster.patience().leftMs());
    Transaction txn = begin(Transaction.Kind.READ_WRITE);
    txn.ending = ending;
    return txn;
  }

  private Transaction begin(Transaction.Kind kind) {
    return new Transaction(cluster, start(2), kind);
  }

  /** Returns a transaction that only reads, as of a timestamp. */
  public Transaction snapshot(long ts) {
    return new Transaction(cluster, ts, Transaction.Kind.READ_ONLY);
  }

  /** Returns the present values of those keys that have one, all as of one timestamp. */
  public NavigableMap<ByteString, ByteString> batchGet(Collection<ByteString> keys) {
    return snapshot(now()).batchGet(keys);
  }

  /**
   * Runs work in a new transaction, commits that, and returns the commit timestamp. After a conflict, or any other
   * retryable abort, it begins again until it is time to give up.
   */
  public <E extends Exception> long update(Work<E> work) throws E, Aborted, Unknown {
    return retry(Transaction.Kind.READ_WRITE, work);
  }

  /** Commits puts and deletes that depend on no read, and so have no conflicts. A key that is in both is deleted. */
  public long write(Map<ByteString, ByteString> puts, ByteString... deletes) throws Aborted, Unknown {
    return retry(Transaction.Kind.BLIND, txn -> {
      puts.forEach(txn::put);
      List.of(deletes).forEach(txn::delete);
    });
  }

  private <E extends Exception> long retry(Transaction.Kind kind, Work<E> work) throws E, Aborted, Unknown {
    Losers.Turn turn = null;
    for (Patience patience = cluster.patience(); ; ) {
      Aborted abort;
      Transaction txn = begin(kind);
      try {
        work.run(txn);
        try {
          return txn.commit();
        } catch (Aborted own) { // One that work throws is another transaction's.
          abort = own;
        }
      } finally {
        if (turn != null) {
          turn.end(txn.written());
        }
      }
      if (!abort.retryable || !patience.pause()) {
        throw abort;
      }
      turn = abort.lostOn == null ? null : losers.awaitTurn(abort.lostOn, patience.leftMs());
      if (Thread.currentThread().isInterrupted()) {
        throw abort;
      }
    }
  }

  @Override
  public void close() {
    closer.run();
  }
}
