package io.rangefeed;

import io.rangefeed.Cluster.Leader;
import io.rangefeed.Control.Route;
import io.rangefeed.Transaction.Aborted;
import io.rangefeed.Transaction.Unknown;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToIntFunction;
import org.tikv.kvproto.Errorpb;
import org.tikv.kvproto.Kvrpcpb.BatchRollbackRequest;
import org.tikv.kvproto.Kvrpcpb.BatchRollbackResponse;
import org.tikv.kvproto.Kvrpcpb.CommitRequest;
import org.tikv.kvproto.Kvrpcpb.CommitResponse;
import org.tikv.kvproto.Kvrpcpb.KeyError;
import org.tikv.kvproto.Kvrpcpb.Mutation;
import org.tikv.kvproto.Kvrpcpb.PrewriteRequest;
import org.tikv.kvproto.Kvrpcpb.PrewriteResponse;
import org.tikv.kvproto.Kvrpcpb.TxnHeartBeatRequest;
import org.tikv.kvproto.Kvrpcpb.TxnHeartBeatResponse;
import org.tikv.shade.com.google.protobuf.ByteString;

/** Commits as TiKV's clients do: it locks all keys, takes a timestamp, and commits the primary key and then the others. */
final class TwoPhaseCommit {
  private static final int BATCH_BYTES = 256 << 10, KEY_OVERHEAD_BYTES = 32;
  /** Locks outlive their transaction's last word by LIFE_MS. */
  private static final long LIFE_MS = 10_000, HEARTBEAT_MS = 1_000, TIDYING_MS = 2_000;

  private static final long SHED_PAUSE_MS = 500;

  private final Cluster cluster;
  private final long start, began;
  private final List<Mutation> mutations;
  /** The first is the primary, and the first `sent` may be locked. */
  private final List<ByteString> keys;

  private int sent;
  private long spoke;
  /** Once it is set, all keys were locked, and a commit may have been sent. */
  private long commitTs;

  TwoPhaseCommit(Cluster cluster, List<Mutation> mutations, long start, long began) {
    this.cluster = cluster;
    this.mutations = mutations;
    this.start = start;
    this.began = began;
    keys = mutations.stream().map(Mutation::getKey).toList();
  }

  /** Returns the commit timestamp. It may be called again after Unknown. */
  long commit() throws Aborted, Unknown {
    try {
      if (commitTs == 0) {
        prepare();
      }
      decide();
    } catch (Aborted abort) {
      tidy(false);
      throw abort;
    }
    tidy(true);
    return commitTs;
  }

  /** Locks the keys. No commit has been sent, so any failure is an abort. */
  void prepare() throws Aborted {
    try {
      if (Stamps.isShed(start)) { // The pause keeps its program from coming straight back.
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(Math.min(SHED_PAUSE_MS, cluster.giveUpMs())));
        throw new Overloaded();
      }
      for (int done = 0; done < keys.size(); ) {
        done = lockBatch(done);
      }
      commitTs = cluster.timestamp();
    } catch (RuntimeException failure) {
      throw new Aborted(failure);
    }
  }

  private int lockBatch(int first) throws Aborted {
    record Locked(PrewriteResponse reply, int end) {}
    ByteString primary = keys.get(0);
    for (Patience patience = cluster.patience(); ; ) {
      if (first == 0) {
        spoke = Patience.millis();
      } else {
        keepAlive(patience);
      }
      Locked locked = cluster.call(keys.get(first), patience, l -> l.reply.getRegionError(), to -> {
        // A min_commit_ts above the start says that we repeat a commit that came too late, and end the primary first.
        PrewriteRequest.Builder request = PrewriteRequest.newBuilder().setContext(to.context())
            .setPrimaryLock(primary).setStartVersion(start).setMinCommitTs(start + 1).setLockTtl(ttl());
        int end = batchEnd(first, keys.size(), to.route(), write -> write.getKey().size() + write.getValue().size() + primary.size());
        request.addAllMutations(mutations.subList(first, end));
        sent = Math.max(sent, end);
        return new Locked(to.stub().kvPrewrite(request.build()), end);
      });
      if (locked.reply.getErrorsCount() == 0) {
        return locked.end;
      }
      for (KeyError error : locked.reply.getErrorsList()) {
        // It waits only for an older transaction, so that two never wait for each other.
        if (!error.hasLocked() || error.getLocked().getLockVersion() > start) {
          throw new Aborted(error);
        }
      }
      patience.await(locked.reply.getErrors(0));
    }
  }

  private void keepAlive(Patience patience) {
    if (Patience.millis() > spoke + HEARTBEAT_MS) {
      spoke = Patience.millis();
      ByteString primary = keys.get(0);
      cluster.call(primary, patience, TxnHeartBeatResponse::getRegionError, to -> to.stub().kvTxnHeartBeat(
          TxnHeartBeatRequest.newBuilder().setContext(to.context()).setPrimaryLock(primary).setStartVersion(start).setAdviseLockTtl(ttl()).build()));
    }
  }

  private long ttl() {
    return Patience.millis() - began + LIFE_MS;
  }

  /** Commits the primary. It throws Aborted only on a store's proof. */
  private void decide() throws Aborted, Unknown {
    try {
      for (Patience patience = cluster.patience(); ; ) {
        CommitResponse reply = cluster.call(keys.get(0), patience, CommitResponse::getRegionError, to -> commit(to, 0, 1));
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
  private void tidy(boolean committed) {
    record Ended(Errorpb.Error refusal, int end) {}
    try {
      if (sent == 0 || !committed && !rollBackPrimary(new Patience(TIDYING_MS))) {
        return;
      }
      for (int done = 1; done < sent; ) {
        int first = done;
        done = cluster.call(keys.get(first), new Patience(TIDYING_MS), Ended::refusal, to -> {
          int end = batchEnd(first, sent, to.route(), write -> write.getKey().size());
          return new Ended(committed ? commit(to, first, end).getRegionError() : rollBack(to, first, end).getRegionError(), end);
        }).end;
      }
    } catch (RuntimeException unanswered) {
      // The stores end whatever is left.
    }
  }

  private boolean rollBackPrimary(Patience patience) {
    return !cluster.call(keys.get(0), patience, BatchRollbackResponse::getRegionError, to -> rollBack(to, 0, 1)).hasError();
  }

  private CommitResponse commit(Leader to, int first, int end) {
    return to.stub().kvCommit(CommitRequest.newBuilder().setContext(to.context())
        .setStartVersion(start).setCommitVersion(commitTs).addAllKeys(keys.subList(first, end)).build());
  }

  private BatchRollbackResponse rollBack(Leader to, int first, int end) {
    return to.stub().kvBatchRollback(BatchRollbackRequest.newBuilder().setContext(to.context())
        .setStartVersion(start).addAllKeys(keys.subList(first, end)).build());
  }

  /** Returns where the batch ends that begins at first, and is for one range. */
  private int batchEnd(int first, int most, Route route, ToIntFunction<Mutation> size) {
    int end = first + 1;
    for (int total = size.applyAsInt(mutations.get(first)); end < most; end++) {
      total += size.applyAsInt(mutations.get(end)) + KEY_OVERHEAD_BYTES;
      if (total > BATCH_BYTES || !route.reaches(keys.get(end))) {
        break;
      }
    }
    return end;
  }
}
