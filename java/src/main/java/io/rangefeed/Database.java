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
  private final Window window;
  private final Losers losers = new Losers();

  private Database(Cluster cluster, Runnable closer) {
    this.cluster = cluster;
    this.closer = closer;
    window = new Window(cluster.giveUpMs());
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
    StoreLines lines = new StoreLines(certs == null ? null : new Certs(certs));
    Database db = new Database(new Cluster(nodes, lines, owner, Patience.msOf(giveUpAfter)), () -> {
      channels.close();
      lines.close();
    });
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
      return new Database(new Cluster(nodes, StoreLines.NONE, Owner.of(session.getConf()), GIVE_UP_MS), () -> {});
    });
  }

  /** Returns a timestamp above that of every commit that has returned. */
  public long now() {
    return cluster.timestamp();
  }

  /** In an overload it waits, and may throw {@link Overloaded}. */
  public Transaction begin() {
    Transaction.Ending ending = losers.awaitTurnIfLost(cluster.patience().leftMs());
    // Nothing says when a transaction is abandoned, so it has a place only for this step, and another for its commit.
    Window.Place place = window.enter(false);
    try {
      Transaction txn = begin(Transaction.Kind.READ_WRITE, false); // It may only read.
      txn.ending = ending;
      txn.window = window;
      return txn;
    } finally {
      place.close();
    }
  }

  private Transaction begin(Transaction.Kind kind, boolean admitted) {
    return new Transaction(cluster, cluster.stamps().take(2, cluster.patience(), admitted), kind);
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
   * retryable abort, it begins again until it is time to give up. In an overload it waits before it runs work, and may throw {@link Overloaded}.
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
    Aborted abort = null;
    for (Patience patience = cluster.patience(); ; ) {
      Transaction txn = null;
      try (Window.Place place = window.enter(abort != null)) {
        place.ending = Window.Ending.OVERLOADED;
        try {
          txn = begin(kind, true);
        } catch (Overloaded refusal) {
          throw refusal;
        } catch (RuntimeException failure) {
          throw new Aborted(failure);
        }
        place.ending = Window.Ending.UNMEASURED;
        work.run(txn);
        try {
          return place.commit(txn::commit);
        } catch (Aborted own) { // One that work throws is another transaction's.
          abort = own;
        }
      } finally {
        if (turn != null && txn != null) {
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
