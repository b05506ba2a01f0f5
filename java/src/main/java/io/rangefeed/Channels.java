package io.rangefeed;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.tikv.shade.io.grpc.ManagedChannel;
import org.tikv.shade.io.grpc.netty.GrpcSslContexts;
import org.tikv.shade.io.grpc.netty.NettyChannelBuilder;
import org.tikv.shade.io.netty.handler.ssl.SslContext;

/** One connection to each node. The pool of TiKV's client is not used, since with TLS it leaves a thread that keeps the program from ending. */
final class Channels {
  private static final int MAX_REPLY_BYTES = 256 << 20;
  private static final long CERT_POLL_MS = 1_000, PING_AFTER_MS = 10_000, PING_TIMEOUT_MS = 5_000;

  /** Null without TLS. */
  private final Certs certs;

  private final Map<String, ManagedChannel> open = new HashMap<>();
  private SslContext tls;
  private List<Long> certTimes;
  private long pollAt = Patience.millis();
  private boolean closed;

  Channels(Certs certs) {
    this.certs = certs;
    if (certs != null) {
      certs.check();
    }
  }

  synchronized ManagedChannel to(String address) {
    if (closed) {
      throw new IllegalStateException("the database has been closed");
    }
    if (certs != null && Patience.millis() >= pollAt) {
      loadRenewedCerts();
      pollAt = Patience.millis() + CERT_POLL_MS;
    }
    return open.computeIfAbsent(address, unused -> {
      NettyChannelBuilder builder = NettyChannelBuilder.forTarget("dns:///" + address.replace("[", "%5B").replace("]", "%5D"))
          .maxInboundMessageSize(MAX_REPLY_BYTES).proxyDetector(target -> null)
          // A late call ends only its stream, and the next would open on the same silent connection.
          // The pings also end one that a paused node has accepted, so that the next address of its name is tried.
          .keepAliveTime(PING_AFTER_MS, TimeUnit.MILLISECONDS).keepAliveTimeout(PING_TIMEOUT_MS, TimeUnit.MILLISECONDS).keepAliveWithoutCalls(true);
      return (certs == null ? builder.usePlaintext() : builder.sslContext(tls)).build();
    });
  }

  private void loadRenewedCerts() {
    List<Long> times = Stream.of(certs.authority(), certs.chain(), certs.key()).map(file -> file.toFile().lastModified()).toList();
    if (times.equals(certTimes)) {
      return;
    }
    try {
      tls = GrpcSslContexts.forClient().trustManager(certs.authority().toFile()).keyManager(certs.chain().toFile(), certs.key().toFile()).build();
      certTimes = times;
      retire();
    } catch (IOException | IllegalArgumentException failure) {
      if (tls == null) { // Otherwise a renewal is half done, and the old certificates serve meanwhile.
        throw new UncheckedIOException(new IOException("cannot use the certificates in " + certs.dir(), failure));
      }
    }
  }

  synchronized void close() {
    closed = true;
    retire();
  }

  /** Calls that are under way may finish. */
  private void retire() {
    open.values().forEach(ManagedChannel::shutdown);
    open.clear();
  }
}
