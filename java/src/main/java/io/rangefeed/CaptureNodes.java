package io.rangefeed;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Sends requests to the capture nodes, and goes round them when one fails. */
final class CaptureNodes {
  private static final System.Logger LOG = System.getLogger("io.rangefeed");
  /** A node that sends nothing for SILENCE_MS is left, and the next gets twice as long. */
  private static final int SILENCE_MS = 2_000, MAX_SILENCE_MS = 32_000, MS_BETWEEN_WARNINGS = 10_000, MAX_ERROR_BYTES = 1 << 20;
  private static final int TOO_MANY_REQUESTS = 429, ANSWER_MS = 500, LEAST_ANSWER_MS = 100;

  private final List<String> addresses;
  /** Null without TLS. */
  private final Certs certs;

  private final long giveUpMs;
  /** Counts the failures. Turns go round the addresses, and each round takes the next host of a name. */
  private long turn;

  private int silenceMs = SILENCE_MS;
  /** Null unless the last try has failed. */
  private Patience failing;

  private long warnAt = Patience.millis();

  CaptureNodes(List<String> addresses, Certs certs, long giveUpMs) {
    this.addresses = addresses;
    this.certs = certs;
    this.giveUpMs = giveUpMs;
  }

  /** Returns the same nodes for another request, which begins where this one is. */
  CaptureNodes fork() {
    CaptureNodes other = new CaptureNodes(addresses, certs, giveUpMs);
    other.turn = turn;
    return other;
  }

  /** A POST, or a GET if the body is null. */
  record Request(String path, String body, Map<String, String> headers) {
    Request(String path, String body) {
      this(path, body, Map.of());
    }
  }

  /**
   * Asks the present node, and returns its 200. The request is made from its consumer's count of deletions, which makes
   * a late copy harmless. After an IOException, call {@link #failed} and try again.
   */
  Lines send(Function<Long, Request> request) throws IOException, FeedException {
    for (long deletions = 0; ; ) {
      HttpURLConnection reply = open(request.apply(deletions));
      try {
        if (reply.getResponseCode() == HttpURLConnection.HTTP_OK) {
          return new Lines(reply, addresses.stream().distinct().count() > 1 ? fork() : null);
        }
        deletions = deletionsIn(reply);
      } catch (IOException | FeedException failure) {
        reply.disconnect();
        throw failure;
      }
    }
  }

  /** Says that a feed's node is silent while another answers, which is so many turns further on. */
  static final class Outpaced extends IOException {
    private static final long serialVersionUID = 1;
    final int steps;

    Outpaced(String other, int steps) {
      super("the node is silent while " + other + " answers");
      this.steps = steps;
    }
  }

  /**
   * Returns a failure if another node answers, and the present one does not in twice that time, or else null.
   * So a quiet feed, a stuck checkpoint or a fault of the reader's own link makes no reader leave.
   */
  Outpaced compare() {
    for (int steps = 1; steps < addresses.size(); steps++) {
      CaptureNodes other = fork();
      other.turn += steps;
      long began = Patience.millis();
      if (!other.address().equals(address()) && other.answers(ANSWER_MS)) {
        boolean answers = fork().answers((int) Math.max(2 * (Patience.millis() - began), LEAST_ANSWER_MS));
        return answers ? null : new Outpaced(other.address(), steps);
      }
    }
    return null;
  }

  private boolean answers(int withinMs) {
    silenceMs = withinMs;
    try {
      HttpURLConnection reply = open(new Request("/healthz", null));
      try {
        return reply.getResponseCode() == HttpURLConnection.HTTP_OK;
      } finally {
        reply.disconnect();
      }
    } catch (IOException silent) {
      return false;
    }
  }

  private HttpURLConnection open(Request request) throws IOException {
    URL url = URI.create((certs == null ? "http://" : "https://") + address() + request.path).toURL();
    // The certificates are read each time, so that renewed ones are picked up.
    HttpURLConnection connection = Hosts.open(url, turn / addresses.size(), certs == null ? null : certs.read().getSocketFactory());
    int timeoutMs = failing == null ? silenceMs : (int) Math.min(silenceMs, Math.max(failing.leftMs(), SILENCE_MS));
    connection.setConnectTimeout(timeoutMs);
    connection.setReadTimeout(timeoutMs);
    connection.setInstanceFollowRedirects(false);
    connection.setRequestProperty("Connection", "close");
    request.headers.forEach(connection::setRequestProperty);
    if (request.body != null) {
      connection.setRequestProperty("Content-Type", "application/json");
      connection.setDoOutput(true);
      try (OutputStream out = connection.getOutputStream()) {
        out.write(request.body.getBytes(StandardCharsets.UTF_8));
      }
    }
    return connection;
  }

  private String address() {
    return addresses.get((int) (turn % addresses.size()));
  }

  /** Reports whether a later try may get another status. Only a proxy answers 408 or 429. */
  private static boolean mayPass(int status) {
    return status < HttpURLConnection.HTTP_OK || status >= HttpURLConnection.HTTP_INTERNAL_ERROR
        || status == HttpURLConnection.HTTP_CLIENT_TIMEOUT || status == TOO_MANY_REQUESTS;
  }

  /** Returns the count of deletions that a refusal asks for, and throws any other refusal. */
  private static long deletionsIn(HttpURLConnection reply) throws IOException, FeedException {
    int status = reply.getResponseCode();
    String text;
    try (InputStream body = reply.getErrorStream()) {
      byte[] bytes = body == null ? new byte[0] : body.readNBytes(MAX_ERROR_BYTES);
      text = new String(bytes, StandardCharsets.UTF_8);
      if (mayPass(status) || bytes.length < reply.getContentLength()) {
        throw new IOException("status " + status + ": " + text.strip());
      }
    }
    try {
      JsonObject error = JsonParser.parseString(text).getAsJsonObject().getAsJsonObject("error");
      if (error.get("code").getAsString().equals("deletions_differ")) {
        return error.get("deletions").getAsLong();
      }
      throw new FeedException(error);
    } catch (RuntimeException unreadable) { // It may be a proxy's.
      throw new FeedException("unknown", String.format("status %d: %.200s", status, text));
    }
  }

  void served() {
    failing = null;
  }

  void advanced() {
    silenceMs = SILENCE_MS;
  }

  /** Turns to the next node after a pause, unless it is time to give up. */
  void failed(IOException failure) throws FeedException, InterruptedException {
    String why = address() + ": " + failure;
    if (Patience.millis() >= warnAt) {
      warnAt = Patience.millis() + MS_BETWEEN_WARNINGS;
      LOG.log(System.Logger.Level.WARNING, "a capture node has failed; " + why);
    }
    if (failure instanceof SocketTimeoutException) {
      silenceMs = Math.min(2 * silenceMs, MAX_SILENCE_MS);
    }
    turn += failure instanceof Outpaced outpaced ? outpaced.steps : 1;
    failing = Objects.requireNonNullElseGet(failing, () -> new Patience(giveUpMs));
    if (!failing.pause()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      throw new FeedException(FeedException.UNAVAILABLE, "no capture node can serve; " + why);
    }
  }
}
