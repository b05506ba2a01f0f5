package io.rangefeed;

import io.rangefeed.Cluster.Leader;
import io.rangefeed.Control.Route;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.tikv.kvproto.Errorpb;
import org.tikv.kvproto.Kvrpcpb.BatchGetRequest;
import org.tikv.kvproto.Kvrpcpb.BatchGetResponse;
import org.tikv.kvproto.Kvrpcpb.Context;
import org.tikv.kvproto.Kvrpcpb.KeyError;
import org.tikv.kvproto.Kvrpcpb.KvPair;
import org.tikv.kvproto.Kvrpcpb.ScanRequest;
import org.tikv.kvproto.Kvrpcpb.ScanResponse;
import org.tikv.shade.com.google.protobuf.ByteString;

/** Reads the stores as of one timestamp. */
record Reads(Cluster cluster, long ts) {
  private static final int PAGE_ROWS = 256, PAGE_BYTES = 1 << 20, RANGES_AT_ONCE = 16;

  /** A reply with rows, and the route that it came by. */
  private record Page(Errorpb.Error refusal, KeyError error, List<KvPair> pairs, Route route) {
    List<KeyError> errors() {
      return error.getSerializedSize() > 0 ? List.of(error) : pairs.stream().filter(KvPair::hasError).map(KvPair::getError).toList();
    }
  }

  private interface Request {
    Page send(Leader to, Context.Builder context);
  }

  /** Sizes the requests of one long read. */
  private final class Pages {
    /** The last try asked for askedRows, and the next asks for nextRows. */
    int askedRows, nextRows = PAGE_ROWS;

    /** Each try asks for fewer rows, since the last may have been too large for a reply or for the link. */
    int take() {
      askedRows = nextRows;
      nextRows = Math.max(askedRows / 8, 1);
      return askedRows;
    }

    Page next(ByteString key, Request request) {
      while (true) {
        askedRows = nextRows;
        try {
          Page page = read(key, request);
          long rowBytes = 1 + (long) page.pairs.stream().mapToInt(KvPair::getSerializedSize).average().orElse(0);
          nextRows = (int) Math.min(1 + PAGE_BYTES / rowBytes, PAGE_ROWS);
          return page;
        } catch (IllegalArgumentException refused) {
          if (askedRows == nextRows) {
            throw refused;
          }
        }
      }
    }
  }

  /** Returns the rows of some keys, which are in order. */
  NavigableMap<ByteString, ByteString> get(List<ByteString> keys) {
    NavigableMap<ByteString, ByteString> rows = new TreeMap<>(Cluster.ORDER);
    List<Supplier<List<KvPair>>> jobs = new ArrayList<>();
    cluster.byRange(keys, key -> key).forEach(group -> jobs.add(() -> getInTurn(group)));
    for (int first = 0; first < jobs.size(); first += RANGES_AT_ONCE) {
      int count = Math.min(RANGES_AT_ONCE, jobs.size() - first);
      Supplier<List<KvPair>> results = AtOnce.run(jobs.subList(first, first + count));
      for (int i = 0; i < count; i++) {
        results.get().forEach(pair -> rows.put(pair.getKey(), pair.getValue()));
      }
    }
    return rows;
  }

  private List<KvPair> getInTurn(List<ByteString> keys) {
    List<KvPair> pairs = new ArrayList<>();
    Pages pages = new Pages();
    for (int done = 0; done < keys.size(); ) {
      List<ByteString> rest = keys.subList(done, keys.size());
      Page page = pages.next(rest.get(0), (to, context) -> {
        BatchGetRequest request = BatchGetRequest.newBuilder().setContext(context).addAllKeys(firstOf(rest, pages.take(), to.route())).setVersion(ts).build();
        StoreLine.Reply plain = to.await(to.post(StoreLine.BATCH_GET, request.toByteArray()));
        BatchGetResponse reply = plain == null ? to.stub().kvBatchGet(request) : Cluster.parse(BatchGetResponse.parser(), plain.body());
        if (plain != null && !reply.getError().getAbort().isEmpty()) { // In TiKV's protocol a store adds a region error that says so.
          throw new IllegalArgumentException(reply.getError().getAbort());
        }
        return new Page(reply.getRegionError(), reply.getError(), reply.getPairsList(), to.route());
      });
      pairs.addAll(page.pairs);
      done += firstOf(rest, pages.askedRows, page.route).size();
    }
    return pairs;
  }

  private static List<ByteString> firstOf(List<ByteString> keys, int most, Route route) {
    return keys.stream().limit(most).takeWhile(route::reaches).toList();
  }

  /** Returns the rows from one key up to a higher one. */
  NavigableMap<ByteString, ByteString> scan(ByteString start, ByteString end) {
    NavigableMap<ByteString, ByteString> rows = new TreeMap<>(Cluster.ORDER);
    Pages pages = new Pages();
    ByteString next = start;
    do {
      ByteString from = next;
      Page page = pages.next(from, (to, context) -> {
        ScanResponse reply = to.stub().kvScan(
            ScanRequest.newBuilder().setContext(context).setStartKey(from).setEndKey(end).setLimit(pages.take()).setVersion(ts).build());
        return new Page(reply.getRegionError(), reply.getError(), reply.getPairsList(), to.route());
      });
      page.pairs.forEach(pair -> rows.put(pair.getKey(), pair.getValue()));
      // The store has checked this very version of the range, so a short page ends where that does.
      next = page.pairs.size() == pages.askedRows ? rows.lastKey().concat(ByteString.copyFrom(new byte[1])) : page.route.range().getEndKey();
    } while (!next.isEmpty() && Cluster.ORDER.compare(next, end) < 0);
    return rows;
  }

  /** A read names the locks that it has met in its next try. The store then asks their primaries whether it may pass. */
  private Page read(ByteString key, Request request) {
    Set<Long> met = new HashSet<>();
    for (Patience patience = cluster.patience(); ; ) {
      Page page = cluster.call(key, patience, Page::refusal, to -> request.send(to, to.context().addAllResolvedLocks(met)));
      List<KeyError> errors = page.errors();
      if (errors.isEmpty()) {
        return page;
      }
      for (KeyError error : errors) {
        if (!error.hasLocked()) {
          throw new IllegalArgumentException(error.toString());
        }
        met.add(error.getLocked().getLockVersion());
      }
      patience.await(errors.get(0));
    }
  }
}
