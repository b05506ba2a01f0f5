package io.rangefeed;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.rangefeed.Event.Change;
import io.rangefeed.Event.Checkpoint;
import io.rangefeed.Event.Heartbeat;
import io.rangefeed.Event.Row;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.tikv.shade.com.google.protobuf.ByteString;

/**
 * Reads the change feed in commit order, with each change once. It checks every checkpoint's count and digest,
 * and resumes on another capture node if one fails, falls silent or is stuck.
 *
 * <p>It is for one thread. To stop it from another, interrupt that thread.
 */
public final class Feed implements AutoCloseable {
  /** Where a new consumer begins. */
  public enum Beginning {
    /** With a row for each live key. A consumer that is restarted before it has acknowledged the snapshot gets the rows again. */
    SNAPSHOT,
    /** With the changes from now on. */
    NOW
  }

  /** Says what to read. With nothing set, that is all keys from now on. */
  public static final class Builder {
    private final List<String> addresses;
    private final Map<String, List<String>> query = new LinkedHashMap<>();
    private Certs certs;
    private long giveUpMs = Patience.FOR_EVER_MS;

    private Builder(List<String> addresses) {
      this.addresses = addresses;
    }

    /** Uses TLS, with a directory from {@code rangefeed cert}, unless that is null. Renewed certificates are picked up. */
    public Builder certs(Path dir) {
      certs = dir == null ? null : new Certs(dir);
      return this;
    }

    /** Fails once no node has served for this long. By default it keeps trying. */
    public Builder giveUpAfter(Duration time) {
      giveUpMs = Patience.msOf(time);
      return this;
    }

    /** Reads the keys with this prefix. Up to 64 prefixes may be added, which are read as one feed. */
    public Builder prefix(ByteString prefix) {
      List<String> all = new ArrayList<>(query.getOrDefault("prefix_base64", List.of()));
      all.add(base64(prefix));
      query.put("prefix_base64", all);
      return this;
    }

    public Builder prefix(String prefix) {
      return prefix(ByteString.copyFromUtf8(prefix));
    }

    /** Reads only the keys whose hash, modulo count, is index. */
    public Builder partition(int index, int count) {
      return set("partition", index + "/" + count);
    }

    /**
     * Reads under a name, whose last acknowledgement is the default start. A name that does not exist is refused,
     * unless {@code ifNew}, {@code from} or {@code snapshot} says where it begins.
     */
    public Builder consumer(String name) {
      return set("consumer", name);
    }

    /** Says where the consumer begins if its name does not exist. One that exists resumes, so the same call serves every start. */
    public Builder ifNew(Beginning beginning) {
      return set("if_new", beginning.name().toLowerCase(Locale.ROOT));
    }

    /** Has the consumer begin with the changes above a timestamp, if its name does not exist. */
    public Builder ifNew(long ts) {
      return set("if_new", Long.toString(ts));
    }

    /** Reads what follows a position, or a {@link Feed#place}. A cluster that does not hold everything up to there refuses it. */
    public Builder from(Position position) {
      return from(position.ts()).set("history", position.history());
    }

    /** Reads the changes above a bare timestamp, with which nothing can tell whether the cluster has been restored. */
    public Builder from(long ts) {
      query.remove("history");
      return set("from", Long.toString(ts));
    }

    /** Ends after a checkpoint of exactly this timestamp. */
    public Builder until(long ts) {
      return set("until", Long.toString(ts));
    }

    /** Begins with a row for each key that is live at the start, in key order. The first checkpoint follows the last row. */
    public Builder snapshot() {
      return set("snapshot", "true");
    }

    /** Adds the previous value to each change. */
    public Builder before() {
      return set("before", "true");
    }

    /**
     * Asks for at least this long between two checkpoints, up to a second. It is not needed to keep up:
     * a program that is slower than the checkpoints gets those that have arrived meanwhile as one.
     */
    public Builder interval(Duration time) {
      return set("interval", time.toMillis() + "ms");
    }

    /** Goes on across the declared losses with these ids. */
    public Builder acceptLoss(String... ids) {
      return set("accept_loss", String.join(",", ids));
    }

    private Builder set(String name, String value) {
      query.put(name, List.of(value));
      return this;
    }

    private CaptureNodes nodes() {
      if (certs != null) {
        certs.check();
        Addresses.withoutUnderscores(addresses, "Java's TLS");
      }
      return new CaptureNodes(addresses, certs, giveUpMs);
    }

    /** Starts a worker of a consumer group, which shares the keys with its others. They must all give the same prefixes. {@code ifNew} says where a new group begins. */
    public Worker join(String group) throws FeedException, InterruptedException {
      return join(group, 0, "/");
    }

    /** Is {@link #join(String)}, but gives one slot to all the keys that begin with the same so many parts, each of which ends with the separator. */
    public Worker join(String group, int parts, String separator) throws FeedException, InterruptedException {
      Map<String, List<String>> report = new LinkedHashMap<>(query), read = new LinkedHashMap<>(query);
      report.keySet().removeAll(List.of("before", "interval", "accept_loss"));
      if (!List.of("prefix_base64", "if_new").containsAll(report.keySet())) {
        throw new IllegalStateException("a group keeps its own place and divides its own keys, so it takes no consumer, from, until, snapshot or partition");
      }
      read.remove("if_new");
      ByteString end = ByteString.copyFromUtf8(separator);
      if (parts != 0) {
        report.putAll(Map.of("parts", List.of(Integer.toString(parts)), "separator_base64", List.of(base64(end))));
      }
      CaptureNodes nodes = nodes();
      return new Worker(nodes, group, report, parts, end, assigned -> {
        Map<String, List<String>> all = new LinkedHashMap<>(read);
        all.putAll(assigned);
        return new Feed(nodes.fork(), all);
      });
    }

    /** Has the {@code consumer} hold the history above a timestamp, without a feed, and waits for the cluster. An earlier one changes nothing. */
    public void ack(long ts) throws FeedException, InterruptedException {
      if (!query.containsKey("consumer")) {
        throw new IllegalStateException("only a consumer can acknowledge");
      }
      acksOf(query).sendNow(new Position(ts, ""), nodes());
    }

    /** Returns once a node has accepted the feed. */
    public Feed open() throws FeedException, InterruptedException {
      Feed feed = new Feed(nodes(), new LinkedHashMap<>(query));
      try {
        feed.connect();
      } catch (InterruptedException stopped) {
        feed.close();
        throw stopped;
      }
      return feed;
    }
  }

  private static final int HEARTBEATS_BEFORE_LEAVING = 2, MAX_HEARTBEATS_IF_CUT_OFF = 8;
  /** So many checkpoints or rows, with no heartbeat among them, show that a slow time is over. */
  private static final int STEADY_ADVANCES = 16;
  private static final long TICKS_BETWEEN_QUIET_ACKS = 5_000L << 18;

  private final CaptureNodes nodes;
  private final Map<String, List<String>> query;
  private final Acks acks;
  private final Merger merger = new Merger();
  /** Null between connections. */
  private Lines lines;

  /** The last of this connection. */
  private Block block;

  private Lineage lineage;
  /** Null amid a snapshot. */
  private Position position;

  private boolean over, ended, failed;
  private int heartbeats, advances, heartbeatsBorne = HEARTBEATS_BEFORE_LEAVING;
  private long acknowledgedTs, unacknowledgedChanges;

  private Feed(CaptureNodes nodes, Map<String, List<String>> query) {
    this.nodes = nodes;
    this.query = query;
    acks = acksOf(query);
    if (query.containsKey("history")) {
      lineage = Lineage.at(new Position(Long.parseLong(query.get("from").get(0)), query.get("history").get(0)));
      position = lineage == null || lineage.inSnapshot ? null : lineage.resume;
    }
  }

  private static Acks acksOf(Map<String, List<String>> query) {
    return new Acks("/v1/consumers/" + escape(query.getOrDefault("consumer", List.of("")).get(0)) + "/ack");
  }

  /** Takes the capture nodes as host:port, with commas between them, in order of preference. */
  public static Builder at(String addresses) {
    return new Builder(Addresses.parse(addresses));
  }

  /**
   * Waits for the next event. It returns null once the feed has reached its end, which without an {@code until} is its closing.
   * After a FeedException, or if the feed was closed before its {@code until}, it throws IllegalStateException.
   */
  public Event next() throws FeedException, InterruptedException {
    if (failed) {
      throw new IllegalStateException("the feed has failed: open another");
    }
    try {
      Event event = null;
      merger.asked();
      while (event == null && !over) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        connect();
        try {
          Object next = block != null && block.hasMore() ? block : lines.next();
          if (next instanceof Block changes) {
            block = changes;
            nodes.served();
            event = block.hasMore() ? lineage.accept(block.take(), block.digest) : null;
          } else {
            event = accept((byte[]) next);
          }
        } catch (IOException failure) {
          leave(failure);
        }
      }
      if (event == null && !ended && query.containsKey("until") && (position == null || position.ts() < Long.parseLong(query.get("until").get(0)))) {
        throw new IllegalStateException("the feed was closed before its until: open another from its place");
      }
      return event;
    } catch (FeedException failure) {
      failed = true;
      close();
      throw failure;
    }
  }

  /**
   * Returns the last checkpoint that {@link #next} has given, or else the start. A feed from there repeats the changes given since.
   * It is null until a snapshot is complete, since such a feed would skip the remaining rows.
   */
  public Position position() {
    return position;
  }

  /**
   * Returns a position that covers exactly the rows and changes that {@link #next} has given, even amid a snapshot or a transaction.
   * A feed from there, of the same keys and without {@code snapshot}, goes on with the next one. Only this module can read it.
   */
  public Position place() {
    return lineage.place(merger);
  }

  /**
   * Acknowledges {@link #position} as the feed's consumer. Call it at every checkpoint, once the changes before it have had their effect.
   * It waits for the cluster only the first time, and at the feed's end. Otherwise the latest position is sent in the background,
   * about once a second and on closing, and a later call throws any failure.
   * Checkpoints that cover no change are sent only every few seconds, and at the feed's end. Amid a snapshot nothing is sent.
   */
  public void ack() throws FeedException, InterruptedException {
    if (!query.containsKey("consumer")) {
      throw new IllegalStateException("only a feed with a consumer can acknowledge");
    }
    acks.check();
    if (position == null) {
      return;
    }
    String ts = Long.toString(position.ts());
    long due = List.of(ts).equals(query.get("until")) ? 1 : TICKS_BETWEEN_QUIET_ACKS;
    if (unacknowledgedChanges == 0 && position.ts() - acknowledgedTs < due) {
      return;
    }
    acks.put(position, nodes.fork());
    if (acknowledgedTs == 0 || due == 1 || over) {
      flush();
    }
    acknowledgedTs = position.ts();
    unacknowledgedChanges = 0;
  }

  /** Waits until the cluster has recorded the last position that {@link #ack} has chosen to send. */
  public void flush() throws FeedException, InterruptedException {
    acks.settle(Long.MAX_VALUE);
    acks.check();
  }

  /** Ends the feed. It waits up to five seconds for the last acknowledgement to reach the cluster, and logs a failure. */
  @Override
  public void close() {
    over = true;
    disconnect();
    acks.close();
  }

  private void connect() throws FeedException, InterruptedException {
    while (lines == null) {
      try {
        lines = nodes.send(this::request);
        if (lineage == null) {
          begin();
        } else {
          lineage.reconnected();
        }
      } catch (IOException failure) {
        leave(failure);
      }
    }
  }

  private void begin() throws IOException, InterruptedException {
    lines.awaitBody();
    Position start = new Position(Long.parseLong(lines.header("Rangefeed-From")), lines.header("Rangefeed-History"));
    lineage = new Lineage(start, query.containsKey("snapshot") || lines.has("Rangefeed-Snapshot"));
    query.remove("if_new");
    if (lines.has("Rangefeed-Warning")) {
      System.getLogger("io.rangefeed").log(System.Logger.Level.WARNING, lines.header("Rangefeed-Warning"));
    }
    if (lines.has("Rangefeed-New-Consumer")) {
      warnOfNewName(query.get("consumer").get(0), start.ts());
    }
    position = lineage.inSnapshot ? null : start;
  }

  static void warnOfNewName(String name, long from) {
    System.getLogger("io.rangefeed").log(System.Logger.Level.WARNING, "consumer \"" + name + "\" is new: it has acknowledged nothing yet, and starts from " + from);
  }

  private CaptureNodes.Request request(long deletions) {
    Map<String, List<String>> now = new LinkedHashMap<>(query);
    Map<String, String> headers = new LinkedHashMap<>(Map.of("Rangefeed-Merges-Checkpoints", "true", "Accept", Block.CONTENT_TYPE + ", application/x-ndjson"));
    if (lineage != null) {
      Change after = lineage.resumeAfter();
      if (after != null) {
        headers.put("Rangefeed-After", after.ts() + " " + base64(after.key()));
      }
      now.put("from", List.of(Long.toString(lineage.resume.ts())));
      now.put("history", List.of(lineage.resume.history()));
      now.put("snapshot", List.of(Boolean.toString(lineage.inSnapshot)));
      if (lineage.inSnapshot) {
        now.put("snapshot_after_base64", List.of(base64(lineage.lastRow)));
      }
    }
    if (now.containsKey("consumer")) {
      now.put("deletions", List.of(Long.toString(deletions)));
    }
    return new CaptureNodes.Request(withQuery("/v1/feed", now), null, headers);
  }

  static String withQuery(String path, Map<String, List<String>> query) {
    return query.entrySet().stream()
        .flatMap(entry -> entry.getValue().stream().map(value -> entry.getKey() + "=" + escape(value)))
        .collect(Collectors.joining("&", path + "?", ""));
  }

  private void leave(IOException failure) throws FeedException, InterruptedException {
    disconnect();
    nodes.failed(failure);
  }

  private void disconnect() {
    if (lines != null) {
      lines.close();
    }
    lines = null;
    block = null;
    heartbeats = 0;
  }

  /** Returns what to hand out for a line, or null. */
  private Event accept(byte[] raw) throws FeedException, IOException {
    String text = new String(raw, StandardCharsets.UTF_8);
    try {
      JsonObject line = JsonParser.parseString(text).getAsJsonObject();
      nodes.served();
      switch (line.get("type").getAsString()) {
        case "change" -> {
          ByteString value = line.get("op").getAsString().equals("put") ? bytes(line, "value") : null;
          ByteString before = line.has("before") || line.has("before_base64") ? bytes(line, "before") : null;
          return lineage.accept(new Change(line.get("ts").getAsLong(), bytes(line, "key"), value, before));
        }
        case "checkpoint" -> {
          advanced();
          Position at = new Position(line.get("ts").getAsLong(), line.get("history").getAsString());
          Checkpoint whole = lineage.accept(new Checkpoint(at, line.get("count").getAsLong(), Long.parseUnsignedLong(line.get("digest").getAsString(), 16)));
          if (whole != null && (whole = merger.pass(whole, position != null && lines.checkpointAhead())) != null) {
            position = at;
            unacknowledgedChanges += whole.count();
          }
          return whole;
        }
        case "skipped" -> lineage.skipped(line.get("count").getAsLong(), Long.parseUnsignedLong(line.get("digest").getAsString(), 16));
        case "row" -> {
          advanced();
          return lineage.accept(new Row(bytes(line, "key"), bytes(line, "value")));
        }
        case "progress" -> {
          advanced();
          if (line.has("history")) {
            lineage.resume = new Position(lineage.resume.ts(), line.get("history").getAsString());
          }
        }
        case "heartbeat" -> {
          return heartbeat(line.get("held_by") instanceof JsonObject held ? held.get("cause").getAsString() : null);
        }
        case "error" -> throw new FeedException(line);
        case "end" -> {
          ended = true;
          close();
        }
        default -> {} // A later build may add types.
      }
      return null;
    } catch (RuntimeException unreadable) {
      throw new FeedException(FeedException.BROKEN_FEED, String.format("cannot read the line %.200s: %s", text, unreadable));
    }
  }

  private void advanced() {
    heartbeats = 0;
    advances = Math.min(advances + 1, STEADY_ADVANCES);
    if (advances == STEADY_ADVANCES) { // Even a slow replay begins with a few quick checkpoints.
      heartbeatsBorne = HEARTBEATS_BEFORE_LEAVING;
    }
    nodes.advanced();
  }

  /** Leaves a node that sends only heartbeats, since it may be cut off from the stores. Each next one gets twice as long, as a long replay needs. */
  private Heartbeat heartbeat(String cause) throws IOException {
    advances = 0;
    boolean cutOff = "no_quorum".equals(cause) || "broken_link".equals(cause);
    if (++heartbeats >= heartbeatsBorne || cutOff && heartbeats >= MAX_HEARTBEATS_IF_CUT_OFF) {
      heartbeatsBorne = 2 * heartbeats;
      throw new IOException("the node sends only heartbeats");
    }
    return new Heartbeat(cause);
  }

  private static ByteString bytes(JsonObject line, String name) {
    return line.has(name)
        ? ByteString.copyFromUtf8(line.get(name).getAsString())
        : ByteString.copyFrom(Base64.getDecoder().decode(line.get(name + "_base64").getAsString()));
  }

  private static String base64(ByteString bytes) {
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }

  static String escape(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20").replace(".", "%2E"); // A name of dots is no step in a path.
  }
}
