package io.rangefeed;

import io.rangefeed.Cluster.Leader;
import io.rangefeed.Transaction.Aborted;
import io.rangefeed.Transaction.Unknown;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.tikv.kvproto.Kvrpcpb.KeyError;
import org.tikv.kvproto.Kvrpcpb.Mutation;
import org.tikv.kvproto.Kvrpcpb.PrewriteRequest;
import org.tikv.kvproto.Kvrpcpb.PrewriteResponse;
import org.tikv.shade.com.google.protobuf.ByteString;

/** Commits a transaction in one call to each of its ranges, as docs/commit-call.md specifies. */
final class SequencedCommit {
  /** The read timestamp of a transaction that has read nothing. */
  static final long BLIND = -1;

  private static final long PART_MARKER = -2, LOCK_TTL_MS = 3_000;
  private static final int MAX_PARTS = 64, MAX_PART_KEYS = 512, MAX_PART_BYTES = 128 << 10;
  /** After so many attempts it is left to two phases, which wait for a slow range for as long as it takes. */
  private static final int MAX_DROPS = 5;

  private static final String DROPPED_TEXT = "the transaction was dropped", NOT_TAKEN_TEXT = "this store takes no sequenced commits";
  private static final String CONTENDED_TEXT = "other writers have one of its keys";

  /** What a part has found out about its attempt. Of several parts, the one that is listed last here counts. */
  private enum Finding { UNKNOWN, NOT_TAKEN, DROPPED, CONTENDED, LOCKED, ABORTED, COMMITTED }

  private record Verdict(Finding finding, String why, long commitTs, Aborted abort) {
    Verdict(Finding finding, Object why) {
      this(finding, why.toString(), 0, null);
    }

    Verdict(Aborted abort) {
      this(Finding.ABORTED, abort.getMessage(), 0, abort);
    }
  }

  private record Attempt(long start, List<ByteString> anchors) {}

  private final Cluster cluster;
  private final List<Mutation> mutations;
  private final long readTs;
  /** An unused timestamp to name the next attempt, or zero. */
  private long spare;
  /** The attempt that may have committed, if any. */
  private Attempt inDoubt;

  SequencedCommit(Cluster cluster, List<Mutation> mutations, long readTs, long spare) {
    this.cluster = cluster;
    this.mutations = mutations;
    this.readTs = readTs;
    this.spare = spare;
  }

  /** Returns the commit timestamp, or zero if two phases are needed. It may be called again after Unknown. */
  long commit() throws Aborted, Unknown {
    Patience patience = cluster.patience();
    try {
      for (int drops = 0; drops < MAX_DROPS; ) {
        List<List<Mutation>> parts = null;
        if (inDoubt == null) {
          parts = cluster.byRange(mutations, Mutation::getKey);
          if (!fits(parts)) {
            break;
          }
          inDoubt = new Attempt(spare != 0 ? spare : cluster.timestamp(), parts.stream().map(part -> part.get(0).getKey()).toList());
          spare = 0;
        }
        Verdict verdict = sendAll(inDoubt, parts);
        switch (verdict.finding) {
          case COMMITTED -> {
            return verdict.commitTs;
          }
          case ABORTED -> throw verdict.abort;
          case UNKNOWN -> throw unknown(verdict.why, null);
          case CONTENDED, LOCKED -> {}
          case DROPPED, NOT_TAKEN -> drops++;
        }
        inDoubt = null;
        patience.await(verdict.why);
      }
      return 0;
    } catch (RuntimeException failure) {
      if (inDoubt != null) {
        throw unknown(failure.toString(), failure);
      }
      throw new Aborted(failure);
    }
  }

  private Unknown unknown(String why, Throwable cause) {
    return new Unknown("transaction " + inDoubt.start + " may have committed: " + why, cause);
  }

  private static boolean fits(List<List<Mutation>> parts) {
    long anchors = parts.stream().mapToLong(part -> part.get(0).getKey().size()).sum();
    return parts.size() <= MAX_PARTS && parts.stream().allMatch(part -> part.size() <= MAX_PART_KEYS && anchors + bytesOf(part) <= MAX_PART_BYTES);
  }

  private static long bytesOf(List<Mutation> part) {
    return part.stream().mapToLong(write -> write.getKey().size() + write.getValue().size() + part.get(0).getKey().size()).sum();
  }

  /**
   * Sends the parts, or cancels them if they are null. It returns once one has committed or aborted.
   * After a drop it waits for the others, which may know of a conflict.
   */
  private Verdict sendAll(Attempt attempt, List<List<Mutation>> parts) {
    List<Part> all = new ArrayList<>();
    for (ByteString anchor : attempt.anchors) {
      all.add(new Part(attempt, anchor, parts == null ? List.of() : parts.get(all.size())));
    }
    try {
      Supplier<Verdict> verdicts = AtOnce.run(List.copyOf(all));
      Verdict found = verdicts.get();
      for (int i = 1; i < all.size() && found.finding.compareTo(Finding.ABORTED) < 0; i++) {
        Verdict next = verdicts.get();
        found = next.finding.compareTo(found.finding) > 0 ? next : found;
      }
      return found;
    } finally {
      all.forEach(part -> part.patience.end());
    }
  }

  /** One range's share of an attempt. With no writes it is a cancel. */
  private final class Part implements Supplier<Verdict> {
    private final Patience patience = cluster.patience();
    private final Attempt attempt;
    private final ByteString anchor;
    private List<Mutation> writes;

    Part(Attempt attempt, ByteString anchor, List<Mutation> writes) {
      this.attempt = attempt;
      this.anchor = anchor;
      this.writes = writes;
      patience.lost = writes.isEmpty();
    }

    @Override
    public Verdict get() {
      try {
        for (; ; writes = List.of()) {
          Verdict verdict = verdictOf(cluster.call(anchor, patience, PrewriteResponse::getRegionError, this::send));
          if (!patience.lost || verdict.finding == Finding.COMMITTED || verdict.finding == Finding.DROPPED || verdict.finding == Finding.CONTENDED) {
            return verdict;
          }
          // This copy was refused, but an earlier one may have been locked. Only a cancel can tell.
          if (writes.isEmpty()) {
            patience.await(verdict.why);
          }
        }
      } catch (RuntimeException failure) {
        return patience.lost ? new Verdict(Finding.UNKNOWN, failure) : new Verdict(new Aborted(failure));
      }
    }

    private PrewriteResponse send(Leader to) {
      if (!writes.isEmpty() && !to.route().reaches(writes.get(writes.size() - 1).getKey())) { // The range has split.
        writes = List.of();
      }
      // Stores take deletes from Java only with a min_commit_ts above the start.
      return to.stub().kvPrewrite(PrewriteRequest.newBuilder().setContext(to.context()).setMaxCommitTs(PART_MARKER)
          .setStartVersion(attempt.start).setMinCommitTs(attempt.start + 1).setForUpdateTs(readTs).setLockTtl(LOCK_TTL_MS)
          .setPrimaryLock(anchor).addAllSecondaries(attempt.anchors).addAllMutations(writes).build());
    }
  }

  private static Verdict verdictOf(PrewriteResponse reply) {
    if (reply.getOnePcCommitTs() != 0) {
      return new Verdict(Finding.COMMITTED, "", reply.getOnePcCommitTs(), null);
    }
    Verdict verdict = new Verdict(Finding.NOT_TAKEN, NOT_TAKEN_TEXT);
    for (KeyError error : reply.getErrorsList()) {
      if (error.getRetryable().startsWith(DROPPED_TEXT)) {
        boolean contended = reply.getErrors(reply.getErrorsCount() - 1).getRetryable().startsWith(CONTENDED_TEXT);
        return new Verdict(contended ? Finding.CONTENDED : Finding.DROPPED, error.getRetryable());
      } else if (error.hasLocked()) {
        verdict = new Verdict(Finding.LOCKED, error);
      } else if (!error.getRetryable().startsWith(NOT_TAKEN_TEXT)) {
        return new Verdict(new Aborted(error));
      }
    }
    return verdict;
  }
}
