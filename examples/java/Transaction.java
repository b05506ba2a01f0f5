import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.tikv.common.PDClient;
import org.tikv.common.TiSession;
import org.tikv.common.util.ChannelFactory;
import org.tikv.kvproto.Errorpb;
import org.tikv.kvproto.Kvrpcpb.*;
import org.tikv.kvproto.Metapb;
import org.tikv.kvproto.PDGrpc;
import org.tikv.kvproto.Pdpb;
import org.tikv.kvproto.TikvGrpc;
import org.tikv.shade.com.google.protobuf.ByteString;
import org.tikv.shade.io.grpc.ManagedChannel;
import org.tikv.shade.io.grpc.Status;
import org.tikv.shade.io.grpc.StatusRuntimeException;
import org.tikv.shade.io.grpc.stub.ClientCalls;

/**
 * A transaction on a session of TiKV's Java client, to copy into your program. It uses only the
 * session's connections, because that client's own scans can skip keys, its committer can neither
 * roll back nor tell an abort from an unknown outcome, and it asks no control node but the oracle.
 *
 * <p>Threads may share a session, but not a transaction. To give one up before its commit, drop it.
 */
public final class Transaction {
  /** The transaction has not committed, and never will. */
  public static final class Aborted extends Exception {
    /** Whether the same work may succeed in a new transaction. */
    public final boolean retryable;

    Aborted(String why, boolean retryable) {
      super(why);
      this.retryable = retryable;
    }
  }

  /** The transaction may have committed. Do not begin it again: call its commit again to find out. */
  public static final class Unknown extends Exception {
    Unknown(String why, Throwable cause) {
      super(why, cause);
    }
  }

  private static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();
  /** It is longer than any key, and so above all. Stores refuse Java's scans that have no end. */
  private static final ByteString ABOVE_ALL = ByteString.copyFrom("\u00ff".repeat(4097).getBytes(java.nio.charset.StandardCharsets.ISO_8859_1));
  /** It names this process in every request, so that stores let no other commit its transactions. */
  private static final ByteString OWNER = ByteString.copyFromUtf8("rangefeed-owner/" + java.util.UUID.randomUUID());

  private static final int PAGE_ROWS = 256, PAGE_BYTES = 1 << 20, BATCH_BYTES = 256 << 10, KEY_OVERHEAD_BYTES = 32, TRIES_PER_CONTROL_NODE = 3;
  private static final long GIVE_UP_MS = 30_000, FIRST_TRY_MS = 3_000, TIDYING_MS = 2_000, MAX_PAUSE_MS = 200;
  /** Locks outlive their transaction's last word by LIFE_MS. */
  private static final long LIFE_MS = 10_000, HEARTBEAT_MS = 1_000;

  private final Cluster cluster;
  private final long start, began = millis();
  private final boolean readOnly;
  /** A null value is a delete. */
  private final NavigableMap<ByteString, ByteString> writes = new TreeMap<>(ORDER);
  /** They are set once commit has been called. The first is the primary, and the first `sent` may be locked. */
  private List<ByteString> keys;

  private int sent;
  /** The last try of a page asked for askedRows, and the next asks for nextRows. */
  private int askedRows, nextRows;

  private long spoke;
  /** Once it is set, all keys were locked, and a commit may have been sent. */
  private long commitTs;

  private boolean committed;
  private Aborted aborted;

  private Transaction(Cluster cluster, long start, boolean readOnly) {
    this.cluster = cluster;
    this.start = start;
    this.readOnly = readOnly;
  }

  public static Transaction begin(TiSession session) {
    Cluster cluster = Cluster.of(session);
    return new Transaction(cluster, cluster.timestamp(), false);
  }

  /** Returns a transaction that only reads, as of a timestamp. */
  public static Transaction snapshot(TiSession session, long ts) {
    return new Transaction(Cluster.of(session), ts, true);
  }

  /** Returns null if the key has no value. An empty value is one. */
  public ByteString get(ByteString key) {
    if (writes.containsKey(key)) {
      return writes.get(key);
    }
    Set<Long> met = new HashSet<>();
    for (Patience patience = new Patience(GIVE_UP_MS); ; ) {
      GetResponse reply = call(key, patience, GetResponse::getRegionError, to -> to.stub.kvGet(
          GetRequest.newBuilder().setContext(to.passing(met)).setKey(key).setVersion(start).build()));
      if (!reply.hasError()) {
        return reply.getNotFound() ? null : reply.getValue();
      }
      meet(List.of(reply.getError()), met, patience);
    }
  }

  /** Returns the rows from one key up to another, which is left out. An empty end is none. */
  public NavigableMap<ByteString, ByteString> scan(ByteString from, ByteString end) {
    ByteString bound = end.isEmpty() ? ABOVE_ALL : end;
    NavigableMap<ByteString, ByteString> rows = new TreeMap<>(ORDER);
    if (ORDER.compare(from, bound) >= 0) {
      return rows;
    }
    nextRows = PAGE_ROWS;
    ByteString next = from;
    do {
      try {
        next = scanPage(next, bound, rows);
      } catch (IllegalArgumentException refused) {
        if (askedRows == 1) {
          throw refused;
        }
      }
    } while (next != null && ORDER.compare(next, bound) < 0);
    rows.putAll(writes.subMap(from, bound));
    rows.values().removeIf(value -> value == null);
    return rows;
  }

  /** Returns where the next page begins, or null after the last range. */
  private ByteString scanPage(ByteString from, ByteString end, NavigableMap<ByteString, ByteString> rows) {
    record Page(ScanResponse reply, ByteString rangeEnd) {}
    Set<Long> met = new HashSet<>();
    for (Patience patience = new Patience(GIVE_UP_MS); ; ) {
      Page page = call(from, patience, p -> p.reply.getRegionError(), to -> new Page(to.stub.kvScan(
          ScanRequest.newBuilder().setContext(to.passing(met)).setStartKey(from).setEndKey(end).setLimit(takeRows()).setVersion(start).build()),
          to.range.getEndKey()));
      List<KvPair> pairs = page.reply.getPairsList();
      List<KeyError> errors = page.reply.hasError() ? List.of(page.reply.getError()) : pairs.stream().filter(KvPair::hasError).map(KvPair::getError).toList();
      if (!errors.isEmpty()) {
        meet(errors, met, patience);
        continue;
      }
      pairs.forEach(pair -> rows.put(pair.getKey(), pair.getValue()));
      long rowBytes = 1 + (long) pairs.stream().mapToInt(KvPair::getSerializedSize).average().orElse(0);
      nextRows = (int) Math.min(1 + PAGE_BYTES / rowBytes, PAGE_ROWS);
      if (pairs.size() == askedRows) {
        return pairs.get(askedRows - 1).getKey().concat(ByteString.copyFrom(new byte[1]));
      }
      // The store has checked this very version of the range, so a short page ends where that does.
      return page.rangeEnd.isEmpty() ? null : page.rangeEnd;
    }
  }

  /** Each try asks for fewer rows, since the last may have been too large for a reply or for the link. */
  private int takeRows() {
    askedRows = nextRows;
    nextRows = Math.max(askedRows / 8, 1);
    return askedRows;
  }

  /** A read names the locks that it has met in its next try. The store then asks their primaries whether it may pass. */
  private static void meet(List<KeyError> errors, Set<Long> met, Patience patience) {
    for (KeyError error : errors) {
      if (!error.hasLocked()) {
        throw new IllegalArgumentException(error.toString());
      }
      met.add(error.getLocked().getLockVersion());
    }
    patience.await(errors.get(0));
  }

  public void put(ByteString key, ByteString value) {
    write(key, java.util.Objects.requireNonNull(value));
  }

  public void delete(ByteString key) {
    write(key, null);
  }

  private synchronized void write(ByteString key, ByteString value) {
    if (readOnly || keys != null) {
      throw new IllegalStateException("a snapshot takes no writes, nor does a transaction whose commit has been called");
    }
    writes.put(key, value);
  }

  /** Returns the commit timestamp, or that of the reads if there are no writes. It is safe to call again, even while an earlier call runs on. */
  public synchronized long commit() throws Aborted, Unknown {
    if (keys == null) {
      keys = new ArrayList<>(writes.keySet());
    }
    if (keys.isEmpty()) {
      return start;
    }
    if (!committed && aborted == null) {
      try {
        if (commitTs == 0) {
          prepare();
        }
        decide();
        committed = true;
      } catch (Aborted abort) {
        aborted = abort;
      }
      tidy();
    }
    if (aborted != null) {
      throw aborted;
    }
    return commitTs;
  }

  /** Locks the keys. No commit has been sent, so any failure is an abort. */
  private void prepare() throws Aborted {
    try {
      for (int done = 0; done < keys.size(); ) {
        done = lockBatch(done);
      }
      commitTs = cluster.timestamp();
    } catch (RuntimeException failure) {
      throw new Aborted(failure.toString(), true);
    }
  }

  private int lockBatch(int first) throws Aborted {
    record Locked(PrewriteResponse reply, int end) {}
    ByteString primary = keys.get(0);
    for (Patience patience = new Patience(GIVE_UP_MS); ; ) {
      if (first == 0) {
        spoke = millis();
      } else {
        keepAlive(patience);
      }
      Locked locked = call(keys.get(first), patience, l -> l.reply.getRegionError(), to -> {
        // A min_commit_ts above the start says that we repeat a commit that came too late, and end the primary first.
        PrewriteRequest.Builder request = PrewriteRequest.newBuilder().setContext(to.context)
            .setPrimaryLock(primary).setStartVersion(start).setMinCommitTs(start + 1).setLockTtl(ttl());
        int end = batchEnd(first, keys.size(), to.range, key -> key.size() + mutation(key).getValue().size() + primary.size());
        keys.subList(first, end).forEach(key -> request.addMutations(mutation(key)));
        sent = Math.max(sent, end);
        return new Locked(to.stub.kvPrewrite(request.build()), end);
      });
      if (locked.reply.getErrorsCount() == 0) {
        return locked.end;
      }
      for (KeyError error : locked.reply.getErrorsList()) {
        // It waits only for an older transaction, so that two never wait for each other.
        if (!error.hasLocked() || error.getLocked().getLockVersion() > start) {
          throw new Aborted(error.toString(), error.getAbort().isEmpty());
        }
      }
      patience.await(locked.reply.getErrors(0));
    }
  }

  private Mutation mutation(ByteString key) {
    ByteString value = writes.get(key);
    return (value == null ? Mutation.newBuilder().setOp(Op.Del) : Mutation.newBuilder().setOp(Op.Put).setValue(value)).setKey(key).build();
  }

  private void keepAlive(Patience patience) {
    if (millis() > spoke + HEARTBEAT_MS) {
      spoke = millis();
      ByteString primary = keys.get(0);
      call(primary, patience, TxnHeartBeatResponse::getRegionError, to -> to.stub.kvTxnHeartBeat(
          TxnHeartBeatRequest.newBuilder().setContext(to.context).setPrimaryLock(primary).setStartVersion(start).setAdviseLockTtl(ttl()).build()));
    }
  }

  private long ttl() {
    return millis() - began + LIFE_MS;
  }

  /** Commits the primary. It throws Aborted only on a store's proof. */
  private void decide() throws Aborted, Unknown {
    try {
      for (Patience patience = new Patience(GIVE_UP_MS); ; ) {
        CommitResponse reply = call(keys.get(0), patience, CommitResponse::getRegionError, to -> commit(to, 0, 1));
        KeyError error = reply.getError();
        if (!reply.hasError()) {
          return;
        } else if (error.hasCommitTsExpired()) {
          // Only this answer allows another timestamp, since no copy of an earlier try can succeed after it.
          patience.await(error);
          commitTs = cluster.timestamp();
        } else if (!error.getRetryable().isEmpty() || rollBackPrimary(patience)) {
          throw new Aborted(error.toString(), true);
        } else {
          throw new Unknown(error.toString(), null);
        }
      }
    } catch (RuntimeException failure) {
      throw new Unknown("transaction " + start + " may have committed at " + commitTs, failure);
    }
  }

  /** Ends the secondaries as the primary has ended, which spares others a wait. */
  private void tidy() {
    record Ended(Errorpb.Error refusal, int end) {}
    try {
      if (sent == 0 || !committed && !rollBackPrimary(new Patience(TIDYING_MS))) {
        return;
      }
      for (int done = 1; done < sent; ) {
        int first = done;
        done = call(keys.get(first), new Patience(TIDYING_MS), Ended::refusal, to -> {
          int end = batchEnd(first, sent, to.range, ByteString::size);
          return new Ended(committed ? commit(to, first, end).getRegionError() : rollBack(to, first, end).getRegionError(), end);
        }).end;
      }
    } catch (RuntimeException unanswered) {
      // The stores end whatever is left.
    }
  }

  private boolean rollBackPrimary(Patience patience) {
    return !call(keys.get(0), patience, BatchRollbackResponse::getRegionError, to -> rollBack(to, 0, 1)).hasError();
  }

  private CommitResponse commit(Leader to, int first, int end) {
    return to.stub.kvCommit(CommitRequest.newBuilder().setContext(to.context)
        .setStartVersion(start).setCommitVersion(commitTs).addAllKeys(keys.subList(first, end)).build());
  }

  private BatchRollbackResponse rollBack(Leader to, int first, int end) {
    return to.stub.kvBatchRollback(BatchRollbackRequest.newBuilder().setContext(to.context)
        .setStartVersion(start).addAllKeys(keys.subList(first, end)).build());
  }

  /** Returns where the batch ends that begins at first, and is for one range. */
  private int batchEnd(int first, int most, Metapb.Region range, ToIntFunction<ByteString> size) {
    int end = first + 1;
    for (int total = size.applyAsInt(keys.get(first)); end < most; end++) {
      total += size.applyAsInt(keys.get(end)) + KEY_OVERHEAD_BYTES;
      if (total > BATCH_BYTES || !endsAbove(range, keys.get(end))) {
        break;
      }
    }
    return end;
  }

  private static boolean endsAbove(Metapb.Region range, ByteString key) {
    return range.getEndKey().isEmpty() || ORDER.compare(key, range.getEndKey()) < 0;
  }

  private record Leader(Metapb.Region range, Context context, TikvGrpc.TikvBlockingStub stub) {
    Context passing(Set<Long> transactions) {
      return context.toBuilder().addAllResolvedLocks(transactions).build();
    }
  }

  /** Repeats a request until the leader of key's range answers it. */
  private <R> R call(ByteString key, Patience patience, Function<R, Errorpb.Error> refusalIn, Function<Leader, R> send) {
    long waitMs = FIRST_TRY_MS;
    for (int tries = 0; ; tries++) {
      Route route;
      ManagedChannel channel;
      try {
        // A control node that is cut off from the leader keeps giving a stale answer, so the others get their turns.
        route = cluster.locate(key, tries / TRIES_PER_CONTROL_NODE);
        channel = cluster.store(route.leader.getStoreId());
      } catch (RuntimeException failure) {
        patience.await(failure);
        continue;
      }
      Object why;
      long hint = 0;
      try {
        R reply = send.apply(new Leader(route.range, route.context(), TikvGrpc.newBlockingStub(channel).withDeadlineAfter(waitMs, TimeUnit.MILLISECONDS)));
        Errorpb.Error refusal = refusalIn.apply(reply);
        if (refusal.getSerializedSize() == 0) {
          return reply;
        } else if (refusal.hasRaftEntryTooLarge()) { // Stores add this to a refusal that no later try can change.
          throw new IllegalArgumentException(refusal.getMessage());
        } else if (refusal.hasStoreNotMatch()) {
          cluster.forgetStore(route.leader.getStoreId());
        }
        hint = refusal.getNotLeader().getLeader().getStoreId();
        why = refusal;
      } catch (StatusRuntimeException failure) {
        Status.Code code = failure.getStatus().getCode();
        if (code == Status.Code.OUT_OF_RANGE || forbidden(code)) {
          throw failure;
        }
        waitMs *= code == Status.Code.DEADLINE_EXCEEDED ? 2 : 1;
        cluster.forgetStore(route.leader.getStoreId()); // It may come back at another address.
        channel.resetConnectBackoff();
        why = failure;
      }
      cluster.reroute(route, hint);
      patience.await(why);
    }
  }

  private static boolean forbidden(Status.Code code) {
    return code == Status.Code.PERMISSION_DENIED || code == Status.Code.UNAUTHENTICATED;
  }

  private record Route(Metapb.Region range, Metapb.Peer leader) {
    Context context() {
      return Context.newBuilder().setRegionId(range.getId()).setRegionEpoch(range.getRegionEpoch()).setPeer(leader).setResourceGroupTag(OWNER).build();
    }
  }

  /** What a session's transactions know of their cluster. Any control node answers any question, and forwards to the oracle if it must. */
  private static final class Cluster {
    private static final Map<TiSession, Cluster> ALL = new WeakHashMap<>();
    private static final long SEEK_ORACLE_MS = 5_000;
    private static final int LOGICAL_BITS = 18;

    private final PDClient client;
    private final ChannelFactory channels;
    private final Pdpb.RequestHeader header;
    private final CopyOnWriteArrayList<String> controls = new CopyOnWriteArrayList<>();
    /** By the range's first key. */
    private final ConcurrentSkipListMap<ByteString, Route> routes = new ConcurrentSkipListMap<>(ORDER);

    private final Map<Long, String> stores = new ConcurrentHashMap<>();
    /** The control node to ask first: the oracle, or after a failure the one that answered instead. */
    private volatile String preferred;

    private long seekAt = millis();

    static synchronized Cluster of(TiSession session) {
      return ALL.computeIfAbsent(session, Cluster::new);
    }

    private Cluster(TiSession session) {
      client = session.getPDClient();
      channels = session.getChannelFactory();
      header = Pdpb.RequestHeader.newBuilder().setClusterId(client.getClusterId()).build();
      client.getPdAddrs().forEach(url -> controls.addIfAbsent(url.getAuthority()));
      preferred = controls.get(0);
    }

    long timestamp() {
      seekOracle();
      Pdpb.TsoRequest request = Pdpb.TsoRequest.newBuilder().setHeader(header).setCount(1).build();
      for (Patience patience = new Patience(GIVE_UP_MS); ; ) {
        try {
          Pdpb.Timestamp ts = ask(0, to -> ClientCalls.blockingUnaryCall(to.getChannel(), PDGrpc.getTsoMethod(), to.getCallOptions(), request).getTimestamp());
          return (ts.getPhysical() << LOGICAL_BITS) + ts.getLogical();
        } catch (StatusRuntimeException failure) {
          Status.Code code = failure.getStatus().getCode();
          if (code == Status.Code.FAILED_PRECONDITION || forbidden(code)) { // The first comes from another cluster.
            throw failure;
          }
          patience.await(failure);
        }
      }
    }

    /** Returns the cached route to a key, or asks control for it, passing over some nodes at first. */
    Route locate(ByteString key, int passOver) {
      Map.Entry<ByteString, Route> cached = routes.floorEntry(key);
      if (cached != null && endsAbove(cached.getValue().range, key)) {
        return cached.getValue();
      }
      Route route = ask(passOver, to -> {
        Pdpb.GetRegionResponse reply = to.getRegion(Pdpb.GetRegionRequest.newBuilder().setHeader(header).setRegionKey(client.getCodec().encodePdQuery(key)).build());
        if (!reply.hasRegion()) {
          throw Status.NOT_FOUND.withDescription("control has named no range").asRuntimeException();
        }
        return new Route(client.getCodec().decodeRegion(reply.getRegion()), reply.getLeader());
      });
      routes.subMap(route.range.getStartKey(), false, key, true).clear(); // Ranges that were merged away would hide it.
      routes.put(route.range.getStartKey(), route);
      return route;
    }

    /** Points a route that has failed at the store which is said to lead, or forgets it if that has no replica. */
    void reroute(Route route, long leader) {
      ByteString key = route.range.getStartKey();
      route.range.getPeersList().stream().filter(peer -> peer.getStoreId() == leader && leader != route.leader.getStoreId()).findAny()
          .ifPresentOrElse(peer -> routes.replace(key, route, new Route(route.range, peer)), () -> routes.remove(key, route));
    }

    ManagedChannel store(long id) {
      String address = stores.get(id);
      if (address == null) {
        address = ask(0, to -> to.getStore(Pdpb.GetStoreRequest.newBuilder().setHeader(header).setStoreId(id).build())).getStore().getAddress();
        if (address.isEmpty()) {
          routes.values().removeIf(route -> route.leader.getStoreId() == id);
          throw new IllegalStateException("store " + id + " has no address");
        }
        stores.put(id, address);
      }
      return channel(address);
    }

    void forgetStore(long id) {
      stores.remove(id);
    }

    /** Asks the control nodes in turn, and throws the last one's failure if none answers. */
    private <R> R ask(int passOver, Function<PDGrpc.PDBlockingStub, R> question) {
      int first = controls.indexOf(preferred) + passOver;
      for (int i = 0; ; i++) {
        String address = controls.get((first + i) % controls.size());
        try {
          return question.apply(control(address));
        } catch (StatusRuntimeException failure) {
          channel(address).resetConnectBackoff();
          if (address.equals(preferred)) {
            preferred = controls.get((first + i + 1) % controls.size());
          }
          if (i + 1 >= controls.size()) {
            throw failure;
          }
        }
      }
    }

    /** Learns of all control nodes, and returns to the oracle if it answers, which saves a hop. Nobody waits for that, or hears of its failure. */
    private synchronized void seekOracle() {
      if (millis() < seekAt) {
        return;
      }
      seekAt = millis() + SEEK_ORACLE_MS;
      CompletableFuture.runAsync(() -> {
        Pdpb.GetMembersRequest request = Pdpb.GetMembersRequest.newBuilder().setHeader(header).build();
        Pdpb.GetMembersResponse reply = control(preferred).getMembers(request);
        reply.getMembersList().forEach(member -> controls.addIfAbsent(member.getName()));
        control(reply.getLeader().getName()).getMembers(request);
        controls.addIfAbsent(reply.getLeader().getName());
        preferred = reply.getLeader().getName();
      });
    }

    private PDGrpc.PDBlockingStub control(String address) {
      return PDGrpc.newBlockingStub(channel(address)).withDeadlineAfter(FIRST_TRY_MS, TimeUnit.MILLISECONDS);
    }

    private ManagedChannel channel(String address) {
      return channels.getChannel(address, client.getHostMapping());
    }
  }

  /** Paces the tries of one step. */
  private static final class Patience {
    private final long until;
    private long pauseMs = 2;

    Patience(long ms) {
      until = millis() + ms;
    }

    void await(Object why) {
      if (millis() >= until) {
        throw new IllegalStateException("gave up: " + why);
      }
      try {
        Thread.sleep(pauseMs);
      } catch (InterruptedException interrupted) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException(interrupted);
      }
      pauseMs = Math.min(2 * pauseMs, MAX_PAUSE_MS);
    }
  }

  private static long millis() {
    return System.nanoTime() / 1_000_000;
  }
}
