package io.rangefeed;

import io.rangefeed.Control.Route;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.tikv.kvproto.Errorpb;
import org.tikv.kvproto.Kvrpcpb.Context;
import org.tikv.kvproto.TikvGrpc;
import org.tikv.shade.com.google.protobuf.ByteString;
import org.tikv.shade.com.google.protobuf.InvalidProtocolBufferException;
import org.tikv.shade.com.google.protobuf.Parser;
import org.tikv.shade.io.grpc.Status;
import org.tikv.shade.io.grpc.StatusRuntimeException;

/** Takes requests to the leader of each range, through whatever fails or moves. Each step is tried for giveUpMs. */
record Cluster(Control control, Stamps stamps, StoreLines lines, Owner owner, long giveUpMs) {
  /** A request to it may take waitMs. */
  record Leader(Cluster cluster, Route route, String address, long waitMs) {
    TikvGrpc.TikvBlockingStub stub() {
      return TikvGrpc.newBlockingStub(cluster.control.channel(address)).withDeadlineAfter(waitMs, TimeUnit.MILLISECONDS);
    }

    /** Sends a request by the commit call, without waiting. It returns null if the store lacks that. */
    StoreLine.Ticket post(int kind, byte[] body) {
      StoreLine line = cluster.lines.to(address);
      return line == null || body.length > StoreLine.MAX_BODY_BYTES ? null : line.send(kind, body);
    }

    /** Returns the reply to what post has returned, or null if the request has not been sent. It fails as a call of gRPC would. */
    StoreLine.Reply await(StoreLine.Ticket ticket) {
      StoreLine.Reply reply = ticket == null ? null : ticket.await(waitMs);
      if (reply != null && reply.outcome() == StoreLine.Outcome.UNKNOWN) {
        throw Status.UNKNOWN.withDescription("the store does not know the outcome yet").asRuntimeException();
      }
      return reply == null || reply.outcome() == StoreLine.Outcome.NO_CALL ? null : reply;
    }

    Context.Builder context() {
      return cluster.owner.context().setRegionId(route.range().getId()).setRegionEpoch(route.range().getRegionEpoch()).setPeer(route.leader());
    }
  }

  static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

  private static final int TRIES_PER_CONTROL_NODE = 3;
  private static final long FIRST_TRY_MS = 3_000;

  Cluster(Control control, StoreLines lines, Owner owner, long giveUpMs) {
    this(control, new Stamps(control), lines, owner, giveUpMs);
  }

  /** Decodes a store's response. One that is not well-formed counts as lost. */
  static <R> R parse(Parser<R> parser, byte[] body) {
    try {
      return parser.parseFrom(body);
    } catch (InvalidProtocolBufferException garbled) {
      throw Status.INTERNAL.withCause(garbled).asRuntimeException();
    }
  }

  /** Returns the leader of a key's range as it was last known, or null if control cannot say at once. */
  Leader leaderOf(ByteString key) {
    try {
      Route route = control.locate(key, 0);
      return new Leader(this, route, control.addressOf(route.leader().getStoreId()), FIRST_TRY_MS);
    } catch (StatusRuntimeException | IllegalStateException unknown) {
      return null;
    }
  }

  Patience patience() {
    return new Patience(giveUpMs);
  }

  long timestamp() {
    return stamps.take(1, patience(), false);
  }

  /** Cuts items that are in key order at the boundaries of ranges, as those were last known. */
  <T> List<List<T>> byRange(List<T> items, Function<T, ByteString> keyOf) {
    List<List<T>> groups = new ArrayList<>();
    Route route = null;
    for (T item : items) {
      if (route == null || !route.reaches(keyOf.apply(item))) {
        route = locate(keyOf.apply(item), 0, patience());
        groups.add(new ArrayList<>());
      }
      groups.get(groups.size() - 1).add(item);
    }
    return groups;
  }

  /** A control node that is cut off from the leader keeps giving a stale answer, so the others get their turns as the tries go on. */
  private Route locate(ByteString key, int tries, Patience patience) {
    while (true) {
      try {
        return control.locate(key, tries / TRIES_PER_CONTROL_NODE);
      } catch (StatusRuntimeException failure) {
        patience.await(failure);
      }
    }
  }

  /** Repeats a request until the leader of key's range answers it. */
  <R> R call(ByteString key, Patience patience, Function<R, Errorpb.Error> refusalIn, Function<Leader, R> send) {
    return call(key, patience, refusalIn, send, null);
  }

  /** The first try goes to the given leader, unless that is null. */
  <R> R call(ByteString key, Patience patience, Function<R, Errorpb.Error> refusalIn, Function<Leader, R> send, Leader first) {
    long waitMs = FIRST_TRY_MS;
    for (int tries = 0; ; tries++) {
      boolean given = tries == 0 && first != null;
      Route route = given ? first.route : locate(key, tries, patience);
      long store = route.leader().getStoreId(), hint = 0;
      Leader to;
      try {
        to = given ? first : new Leader(this, route, control.addressOf(store), waitMs);
      } catch (RuntimeException failure) {
        control.reroute(route, 0);
        patience.await(failure);
        continue;
      }
      Object why;
      try {
        R reply = send.apply(to);
        Errorpb.Error refusal = refusalIn.apply(reply);
        if (refusal.getSerializedSize() == 0) {
          return reply;
        } else if (refusal.hasRaftEntryTooLarge()) { // Stores add this to a refusal that no later try can change.
          throw new IllegalArgumentException(refusal.getMessage());
        } else if (refusal.hasStoreNotMatch()) {
          control.forgetStore(store);
        }
        hint = refusal.getNotLeader().getLeader().getStoreId();
        why = refusal;
      } catch (StatusRuntimeException failure) {
        Status.Code code = failure.getStatus().getCode();
        if (code == Status.Code.OUT_OF_RANGE || isForbidden(code)) { // This copy has done nothing, whatever an earlier one has.
          throw failure;
        }
        patience.lost = true;
        if (code == Status.Code.DEADLINE_EXCEEDED) {
          waitMs *= 2;
          control.forgetRoutesBeside(route);
        }
        control.forgetStore(store); // It may come back at another address.
        control.channel(to.address).resetConnectBackoff();
        why = failure;
      }
      control.reroute(route, hint);
      patience.await(why);
    }
  }

  /** Says whether a failure would also meet a new transaction: the certificate is refused, or this is another cluster. */
  static boolean isLasting(RuntimeException failure) {
    Status.Code code = Status.fromThrowable(failure).getCode();
    return code == Status.Code.FAILED_PRECONDITION || isForbidden(code);
  }

  private static boolean isForbidden(Status.Code code) {
    return code == Status.Code.PERMISSION_DENIED || code == Status.Code.UNAUTHENTICATED;
  }
}
