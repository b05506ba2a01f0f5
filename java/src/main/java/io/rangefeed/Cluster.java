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
import org.tikv.shade.io.grpc.ManagedChannel;
import org.tikv.shade.io.grpc.Status;
import org.tikv.shade.io.grpc.StatusRuntimeException;

/** Takes requests to the leader of each range, through whatever fails or moves. Each step is tried for giveUpMs. */
record Cluster(Control control, Owner owner, long giveUpMs) {
  record Leader(Route route, Owner owner, TikvGrpc.TikvBlockingStub stub) {
    Context.Builder context() {
      return owner.context().setRegionId(route.range().getId()).setRegionEpoch(route.range().getRegionEpoch()).setPeer(route.leader());
    }
  }

  static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

  private static final int TRIES_PER_CONTROL_NODE = 3;
  private static final long FIRST_TRY_MS = 3_000;

  Patience patience() {
    return new Patience(giveUpMs);
  }

  long timestamp() {
    return control.timestamps(1, patience());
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
    long waitMs = FIRST_TRY_MS;
    for (int tries = 0; ; tries++) {
      Route route = locate(key, tries, patience);
      long store = route.leader().getStoreId(), hint = 0;
      ManagedChannel channel;
      try {
        channel = control.store(store);
      } catch (RuntimeException failure) {
        control.reroute(route, 0);
        patience.await(failure);
        continue;
      }
      Object why;
      try {
        R reply = send.apply(new Leader(route, owner, TikvGrpc.newBlockingStub(channel).withDeadlineAfter(waitMs, TimeUnit.MILLISECONDS)));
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
        waitMs *= code == Status.Code.DEADLINE_EXCEEDED ? 2 : 1;
        control.forgetStore(store); // It may come back at another address.
        channel.resetConnectBackoff();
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
