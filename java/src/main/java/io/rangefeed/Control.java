package io.rangefeed;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.tikv.common.apiversion.RequestKeyCodec;
import org.tikv.common.apiversion.RequestKeyV1TxnCodec;
import org.tikv.kvproto.Metapb;
import org.tikv.kvproto.PDGrpc;
import org.tikv.kvproto.Pdpb;
import org.tikv.shade.com.google.protobuf.ByteString;
import org.tikv.shade.io.grpc.ManagedChannel;
import org.tikv.shade.io.grpc.Status;
import org.tikv.shade.io.grpc.StatusRuntimeException;
import org.tikv.shade.io.grpc.stub.ClientCalls;

/** Asks the control nodes, and remembers their answers. Any of them answers any question, and forwards to the oracle if it must. */
final class Control {
  /** One version of a range, and its leader. A store serves a request only if its range still has that version. */
  record Route(Metapb.Region range, Metapb.Peer leader) {
    boolean reaches(ByteString key) {
      return range.getEndKey().isEmpty() || Cluster.ORDER.compare(key, range.getEndKey()) < 0;
    }
  }

  private static final long ANSWER_MS = 3_000, REFRESH_MS = 5_000;
  private static final int LOGICAL_BITS = 18;
  private static final RequestKeyCodec CODEC = new RequestKeyV1TxnCodec();

  private final Function<String, ManagedChannel> channels;
  private final CopyOnWriteArrayList<String> controls = new CopyOnWriteArrayList<>();
  /** By the range's first key. */
  private final ConcurrentSkipListMap<ByteString, Route> routes = new ConcurrentSkipListMap<>(Cluster.ORDER);

  private final Map<Long, String> stores = new ConcurrentHashMap<>();
  /** It names the cluster, so that the nodes of any other refuse us. */
  private volatile Pdpb.RequestHeader header;
  /** The control node to ask first: the oracle, or after a failure the one that answered instead. */
  private volatile String preferred;

  private volatile boolean sequenced, advised;
  private long refreshAt = Patience.millis();

  /** If clusterId is zero, it is taken from the first timestamp's reply. */
  Control(List<String> addresses, long clusterId, Function<String, ManagedChannel> channels) {
    this.channels = channels;
    header = Pdpb.RequestHeader.newBuilder().setClusterId(clusterId).build();
    controls.addAllAbsent(addresses);
    preferred = controls.get(0);
  }

  /** Returns the first of some consecutive timestamps. */
  long timestamps(int count, Patience patience) {
    refresh();
    while (true) {
      Pdpb.TsoRequest request = Pdpb.TsoRequest.newBuilder().setHeader(header).setCount(count).build();
      try {
        Pdpb.TsoResponse reply = ask(0, to -> ClientCalls.blockingUnaryCall(to.getChannel(), PDGrpc.getTsoMethod(), to.getCallOptions(), request));
        if (header.getClusterId() == 0) {
          header = header.toBuilder().setClusterId(reply.getHeader().getClusterId()).build();
        }
        return (reply.getTimestamp().getPhysical() << LOGICAL_BITS) + reply.getTimestamp().getLogical() - count + 1;
      } catch (StatusRuntimeException failure) {
        if (Cluster.isLasting(failure)) {
          throw failure;
        }
        patience.await(failure.getCause() == null ? failure : failure + ": " + failure.getCause());
      }
    }
  }

  /** Says whether the cluster asks for sequenced commits. Both protocols are always right, so an old answer will do. */
  boolean sequenced() {
    if (!advised) {
      askHowToCommit();
    }
    return sequenced;
  }

  private void askHowToCommit() {
    try {
      sequenced = ask(0, to -> to.loadGlobalConfig(Pdpb.LoadGlobalConfigRequest.getDefaultInstance())).getItemsList().stream()
          .anyMatch(item -> item.getName().equals("commit") && item.getValue().equals("sequenced"));
    } catch (StatusRuntimeException unanswered) {
      // Earlier builds do not have this call.
    }
    advised = true;
  }

  /** Returns the cached route to a key, or asks control for it, passing over some nodes at first. */
  Route locate(ByteString key, int passOver) {
    Map.Entry<ByteString, Route> cached = routes.floorEntry(key);
    if (cached != null && cached.getValue().reaches(key)) {
      return cached.getValue();
    }
    Route route = ask(passOver, to -> {
      Pdpb.GetRegionResponse reply = to.getRegion(Pdpb.GetRegionRequest.newBuilder().setHeader(header).setRegionKey(CODEC.encodePdQuery(key)).build());
      if (!reply.hasRegion()) {
        throw Status.NOT_FOUND.withDescription("control has named no range").asRuntimeException();
      }
      return new Route(CODEC.decodeRegion(reply.getRegion()), reply.getLeader());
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

  /** Spares the other ranges of a silent store a wait each. The requests that were waiting beside this one then forget nothing more. */
  void forgetRoutesBeside(Route silent) {
    if (routes.get(silent.range.getStartKey()) == silent) {
      forgetRoutesTo(silent.leader.getStoreId());
    }
  }

  private void forgetRoutesTo(long store) {
    routes.values().removeIf(route -> route.leader.getStoreId() == store);
  }

  String addressOf(long id) {
    String address = stores.get(id);
    if (address == null) {
      address = ask(0, to -> to.getStore(Pdpb.GetStoreRequest.newBuilder().setHeader(header).setStoreId(id).build())).getStore().getAddress();
      if (address.isEmpty()) {
        forgetRoutesTo(id);
        throw new IllegalStateException("store " + id + " has no address");
      }
      stores.put(id, address);
    }
    return address;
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
        if (failure.getStatus().getCode() == Status.Code.UNIMPLEMENTED) { // The node is sound.
          throw failure;
        }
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

  /** Learns how to commit and of all control nodes, and returns to the oracle if it answers, which saves a hop. Nobody waits for that, or hears of its failure. */
  private synchronized void refresh() {
    if (Patience.millis() < refreshAt) {
      return;
    }
    refreshAt = Patience.millis() + REFRESH_MS;
    CompletableFuture.runAsync(() -> {
      askHowToCommit();
      Pdpb.GetMembersRequest request = Pdpb.GetMembersRequest.newBuilder().setHeader(header).build();
      Pdpb.GetMembersResponse reply = control(preferred).getMembers(request);
      reply.getMembersList().forEach(member -> controls.addIfAbsent(member.getName()));
      control(reply.getLeader().getName()).getMembers(request);
      controls.addIfAbsent(reply.getLeader().getName());
      preferred = reply.getLeader().getName();
    }, AtOnce.THREADS);
  }

  private PDGrpc.PDBlockingStub control(String address) {
    return PDGrpc.newBlockingStub(channel(address)).withDeadlineAfter(ANSWER_MS, TimeUnit.MILLISECONDS);
  }

  ManagedChannel channel(String address) {
    return channels.apply(address);
  }
}
