package io.rangefeed;

import io.rangefeed.Cluster.Leader;
import io.rangefeed.StoreLine.Outcome;
import io.rangefeed.StoreLine.Reply;
import io.rangefeed.Transaction.Aborted;
import io.rangefeed.Transaction.Unknown;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.tikv.kvproto.Kvrpcpb.KeyError;
import org.tikv.kvproto.Kvrpcpb.Mutation;
import org.tikv.kvproto.Kvrpcpb.PrewriteRequest;
import org.tikv.kvproto.Kvrpcpb.PrewriteResponse;
import org.tikv.shade.com.google.protobuf.ByteString;
import org.tikv.shade.io.grpc.Status;

/** Commits a transaction in one call to each of its ranges, as internal/commitcall/doc.go specifies. */
final class SequencedCommit {
  /** The read timestamp of a transaction that has read nothing. */
  static final long BLIND = -1;

  private static final long PART_MARKER = -2, LOCK_TTL_MS = 3_000;
  /** A part is cut at CUT_BYTES, which leaves room for the list of anchors. */
  private static final int MAX_PARTS = 64, MAX_PART_KEYS = 512, MAX_PART_BYTES = 128 << 10, CUT_BYTES = 120 << 10, MAX_KEY_BYTES = (1 << 16) - 1;
  /**
   * Stalls have attempts dropped, and two phases would then hold the checkpoint back. So those follow only after MAX_DROPS of a
   * transaction that is larger than a part, which a narrow link may never deliver together, and otherwise after DROPS_MS.
   */
  private static final long MAX_DROPS = 5, DROPS_MS = 10_000;
  /** A large one stops sooner once its attempts have taken this part of its time, or there would be none left for two phases. */
  private static final long BULKY_SHARE = 6;
  /** If no part has committed by then, each gets a thread that looks after it. */
  private static final long FIRST_ANSWER_MS = 1_000;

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
    this.spare = Stamps.isShed(spare) ? 0 : spare;
  }

  /** Returns the commit timestamp, or zero if two phases are needed. It may be called again after Unknown. */
  long commit() throws Aborted, Unknown {
    Patience patience = cluster.patience();
    long began = Patience.millis();
    try {
      for (long drops = 0, dropsUntil = 0; drops < MAX_DROPS || bytesOf(mutations) <= MAX_PART_BYTES && Patience.millis() < dropsUntil; ) {
        List<List<Mutation>> parts = null;
        if (inDoubt == null) {
          parts = cluster.byRange(mutations, Mutation::getKey).stream().flatMap(share -> cut(share).stream()).toList();
          if (!fits(parts)) {
            break;
          }
          inDoubt = new Attempt(spare != 0 ? spare : cluster.stamps().take(1, patience, true), parts.stream().map(part -> part.get(0).getKey()).toList());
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
          case DROPPED, NOT_TAKEN -> dropsUntil = drops++ > 0 ? dropsUntil : Patience.millis() + Math.min(DROPS_MS, cluster.giveUpMs() / 2);
        }
        inDoubt = null;
        if (verdict.finding == Finding.DROPPED && Patience.millis() - began >= cluster.giveUpMs() / BULKY_SHARE && bytesOf(mutations) > MAX_PART_BYTES) {
          break;
        }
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

  /** Cuts a range's share into as many parts as it needs. */
  private static List<List<Mutation>> cut(List<Mutation> share) {
    List<List<Mutation>> parts = new ArrayList<>();
    int first = 0;
    long bytes = 0;
    for (int at = 0; at < share.size(); at++) {
      int more = share.get(at).getKey().size() + share.get(at).getValue().size();
      if (at > first && (at - first == MAX_PART_KEYS || bytes + more + share.get(first).getKey().size() > CUT_BYTES)) {
        parts.add(share.subList(first, at));
        first = at;
        bytes = 0;
      }
      bytes += more + share.get(first).getKey().size();
    }
    parts.add(share.subList(first, share.size()));
    return parts;
  }

  private boolean fits(List<List<Mutation>> parts) {
    long anchors = parts.stream().mapToLong(part -> part.get(0).getKey().size()).sum();
    return parts.size() <= MAX_PARTS && parts.stream().allMatch(part -> anchors + bytesOf(part) <= MAX_PART_BYTES)
        && mutations.stream().allMatch(write -> write.getKey().size() <= MAX_KEY_BYTES);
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
    long commitTs = parts == null ? 0 : sendTogether(all);
    if (commitTs != 0) {
      return new Verdict(Finding.COMMITTED, "", commitTs, null);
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

  /** Sends the first copies from this thread. It returns the commit timestamp if the first answer has that, and otherwise zero. */
  private long sendTogether(List<Part> parts) {
    List<Leader> leaders = parts.stream().map(part -> cluster.leaderOf(part.anchor)).takeWhile(Objects::nonNull).toList();
    CompletableFuture<Reply> first = new CompletableFuture<>();
    for (int i = 0; i < leaders.size() && leaders.size() == parts.size(); i++) {
      Part part = parts.get(i);
      part.sent = part.post(leaders.get(i));
      if (part.sent == null) {
        return 0;
      }
      part.sentTo = leaders.get(i);
      part.sent.reply.whenComplete((reply, failure) -> first.complete(reply));
    }
    try {
      Reply reply = leaders.size() == parts.size() ? first.get(FIRST_ANSWER_MS, TimeUnit.MILLISECONDS) : null;
      return reply != null && reply.outcome() == Outcome.COMMITTED ? ByteBuffer.wrap(reply.body()).getLong() : 0;
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      return 0;
    } catch (ExecutionException | TimeoutException unanswered) {
      return 0;
    }
  }

  /** A store's response, and the outcome that it has given it. That is null in TiKV's protocol. */
  private record Answer(PrewriteResponse response, Outcome outcome) {}

  /** One range's share of an attempt. With no writes it is a cancel. */
  private final class Part implements Supplier<Verdict> {
    private final Patience patience = cluster.patience();
    private final Attempt attempt;
    private final ByteString anchor;
    private List<Mutation> writes;
    /** A copy that is on its way, and its leader. They are null if there is none. */
    private StoreLine.Ticket sent;

    private Leader sentTo;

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
          Verdict verdict = verdictOf(cluster.call(anchor, patience, answer -> answer.response.getRegionError(), this::send, sentTo));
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

    private StoreLine.Ticket post(Leader to) {
      if (!writes.isEmpty() && !to.route().reaches(writes.get(writes.size() - 1).getKey())) { // The range has split.
        writes = List.of();
      }
      ByteString context = to.context().build().toByteString();
      int bytes = 2 + context.size() + 18;
      for (ByteString other : attempt.anchors) {
        bytes += 2 + other.size();
      }
      for (Mutation write : writes) {
        bytes += 7 + write.getKey().size() + write.getValue().size();
      }
      ByteBuffer body = ByteBuffer.allocate(bytes);
      context.copyTo(body.putShort((short) context.size()));
      body.putLong(attempt.start).putLong(readTs).put((byte) attempt.anchors.indexOf(anchor)).put((byte) attempt.anchors.size());
      attempt.anchors.forEach(other -> other.copyTo(body.putShort((short) other.size())));
      for (Mutation write : writes) {
        write.getKey().copyTo(body.put((byte) write.getOpValue()).putShort((short) write.getKey().size()));
        write.getValue().copyTo(body.putInt(write.getValue().size()));
      }
      return to.post(StoreLine.PART, body.array());
    }

    private Answer send(Leader to) {
      StoreLine.Ticket ticket = sent == null ? post(to) : sent;
      sent = null;
      sentTo = null;
      Reply reply = to.await(ticket);
      if (reply == null) {
        return new Answer(sendToOlderStore(to), null);
      } else if (reply.outcome() == Outcome.COMMITTED) {
        return new Answer(PrewriteResponse.newBuilder().setOnePcCommitTs(ByteBuffer.wrap(reply.body()).getLong()).build(), reply.outcome());
      }
      PrewriteResponse response = Cluster.parse(PrewriteResponse.parser(), reply.body());
      if (reply.outcome() == Outcome.FORGOTTEN) {
        throw Status.OUT_OF_RANGE.withDescription(response.getRegionError().getMessage()).asRuntimeException();
      }
      return new Answer(response, reply.outcome());
    }

    private PrewriteResponse sendToOlderStore(Leader to) {
      // Stores take deletes from Java only with a min_commit_ts above the start.
      return to.stub().kvPrewrite(PrewriteRequest.newBuilder().setContext(to.context()).setMaxCommitTs(PART_MARKER)
          .setStartVersion(attempt.start).setMinCommitTs(attempt.start + 1).setForUpdateTs(readTs).setLockTtl(LOCK_TTL_MS)
          .setPrimaryLock(anchor).addAllSecondaries(attempt.anchors).addAllMutations(writes).build());
    }
  }

  private static Verdict verdictOf(Answer answer) {
    List<KeyError> errors = answer.response.getErrorsList();
    return switch (answer.outcome == null ? outcomeOf(answer.response) : answer.outcome) {
      case COMMITTED -> new Verdict(Finding.COMMITTED, "", answer.response.getOnePcCommitTs(), null);
      case DROPPED -> new Verdict(Finding.DROPPED, errors);
      case CONTENDED -> new Verdict(Finding.CONTENDED, errors);
      case LOCKED -> new Verdict(Finding.LOCKED, errors);
      case NO_SESSION -> new Verdict(Finding.NOT_TAKEN, NOT_TAKEN_TEXT);
      default -> new Verdict(new Aborted(errors.stream().filter(error -> !error.hasLocked()).findFirst().orElse(KeyError.getDefaultInstance())));
    };
  }

  /** Tells an outcome from the words of a store that lacks the commit call. All that end the transaction count as REFUSED. */
  private static Outcome outcomeOf(PrewriteResponse response) {
    List<KeyError> errors = response.getErrorsList();
    if (response.getOnePcCommitTs() != 0) {
      return Outcome.COMMITTED;
    } else if (errors.isEmpty() || errors.get(0).getRetryable().startsWith(NOT_TAKEN_TEXT)) {
      return Outcome.NO_SESSION;
    } else if (errors.get(0).getRetryable().startsWith(DROPPED_TEXT)) {
      return errors.get(errors.size() - 1).getRetryable().startsWith(CONTENDED_TEXT) ? Outcome.CONTENDED : Outcome.DROPPED;
    }
    return errors.stream().allMatch(KeyError::hasLocked) ? Outcome.LOCKED : Outcome.REFUSED;
  }
}
