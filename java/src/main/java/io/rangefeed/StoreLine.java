package io.rangefeed;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.tikv.shade.io.grpc.Status;

/** One connection of the commit call, as internal/commitcall/doc.go specifies. It has a thread that reads and one that writes, so no caller waits for the socket. */
final class StoreLine {
  /** The outcomes, in the order of their numbers. No store sends the last, which says that the request was not sent since its store lacks the call. */
  enum Outcome {
    UNKNOWN, COMMITTED, DROPPED, CONTENDED, MISROUTED, BUSY, LOCKED, NO_SESSION, CONFLICT, OVERLOADED, RESTARTED, TOO_OLD, REFUSED, FORGOTTEN, ANSWERED, NO_CALL
  }

  record Reply(Outcome outcome, byte[] body) {}

  /** One request. */
  final class Ticket {
    final CompletableFuture<Reply> reply = new CompletableFuture<>();
    private final long id = lastId.incrementAndGet(), sentAt = Patience.millis(), readsAtFirst = reads;
    private final int kind;
    private final byte[] body;

    private Ticket(int kind, byte[] body) {
      this.kind = kind;
      this.body = body;
    }

    /** Fails as a call of gRPC would, if no reply has come within so long of the sending. */
    Reply await(long ms) {
      try {
        return reply.get(sentAt + ms - Patience.millis(), TimeUnit.MILLISECONDS);
      } catch (ExecutionException failure) {
        throw Status.UNAVAILABLE.withDescription(address + ": " + failure.getCause()).asRuntimeException();
      } catch (InterruptedException interrupted) {
        Thread.currentThread().interrupt();
        throw Status.CANCELLED.withDescription("interrupted").asRuntimeException();
      } catch (TimeoutException late) {
        if (waiting.remove(id) != null && greeted && reads == readsAtFirst) { // A new connection may lead elsewhere.
          end(new IOException("the store has fallen silent"));
        }
        throw Status.DEADLINE_EXCEEDED.withDescription(address + " has not answered in time").asRuntimeException();
      }
    }
  }

  static final int PART = 0, BATCH_GET = 7, MAX_BODY_BYTES = (160 << 10) - 9;

  private static final int CONNECT_MS = 10_000, FALL_BACK_MS = 10_000, HEAD_BYTES = 9, MAX_REPLY_BYTES = 256 << 20, MAX_GREETING_BYTES = 64 << 10;
  private static final Outcome[] OUTCOMES = Outcome.values();
  /** Each new connection begins with the next of a name's addresses, since one may be silent. */
  private static final AtomicInteger DIALS = new AtomicInteger();

  private final String address;
  private final Socket socket = new Socket(Proxy.NO_PROXY);
  private final Map<Long, Ticket> waiting = new ConcurrentHashMap<>();
  private final BlockingQueue<Ticket> unsent = new LinkedBlockingQueue<>();
  private final AtomicLong lastId = new AtomicLong();
  private volatile long reads, lacksCallUntil = Long.MIN_VALUE;
  private volatile boolean greeted;
  private volatile IOException ended;

  /** Without TLS, certs is null. */
  StoreLine(String address, Certs certs) {
    this.address = address;
    AtOnce.THREADS.execute(() -> converse(certs));
  }

  boolean lacksCall() {
    return Patience.millis() < lacksCallUntil;
  }

  boolean hasEnded() {
    return ended != null;
  }

  Ticket send(int kind, byte[] body) {
    Ticket ticket = new Ticket(kind, body);
    waiting.put(ticket.id, ticket);
    unsent.add(ticket);
    if (ended != null) {
      end(ended);
    }
    return ticket;
  }

  void end(IOException why) {
    ended = why;
    try {
      socket.close();
    } catch (IOException alreadyBroken) {
      // It is of no more use either way.
    }
    unsent.add(new Ticket(PART, null)); // This wakes the thread that writes.
    for (Ticket ticket : waiting.values()) {
      if (lacksCallUntil != Long.MIN_VALUE) {
        ticket.reply.complete(new Reply(Outcome.NO_CALL, null));
      }
      ticket.reply.completeExceptionally(why);
      waiting.remove(ticket.id);
    }
  }

  private void converse(Certs certs) {
    try {
      Socket top = connect(certs);
      DataInputStream in = new DataInputStream(new BufferedInputStream(top.getInputStream()));
      DataOutputStream out = new DataOutputStream(new BufferedOutputStream(top.getOutputStream(), 16 << 10));
      out.writeBytes("POST /commits HTTP/1.1\r\nHost: " + address + "\r\nConnection: Upgrade\r\nUpgrade: rangefeed-commits\r\n\r\n");
      out.flush();
      takeGreeting(in);
      socket.setSoTimeout(0);
      greeted = true;
      AtOnce.THREADS.execute(() -> write(out));
      while (true) {
        takeReply(in);
      }
    } catch (IOException | RuntimeException failure) {
      end(failure instanceof IOException io ? io : new IOException(failure));
    }
  }

  private Socket connect(Certs certs) throws IOException {
    URI uri = URI.create("//" + address.replace('_', 'x')); // URI finds no port after a name with an underscore.
    String host = address.substring(0, uri.getHost().length()).replaceAll("[\\[\\]]", "");
    InetAddress[] hosts = InetAddress.getAllByName(host);
    Arrays.sort(hosts, Comparator.comparing(InetAddress::getHostAddress));
    socket.connect(new InetSocketAddress(hosts[Math.floorMod(DIALS.getAndIncrement(), hosts.length)], uri.getPort()), CONNECT_MS);
    socket.setSoTimeout(CONNECT_MS);
    socket.setTcpNoDelay(true);
    if (certs == null) {
      return socket;
    }
    SSLSocket secure = (SSLSocket) certs.read().getSocketFactory().createSocket(socket, host, uri.getPort(), true);
    SSLParameters checks = secure.getSSLParameters();
    checks.setEndpointIdentificationAlgorithm("HTTPS");
    secure.setSSLParameters(checks);
    return secure;
  }

  private void takeGreeting(DataInputStream in) throws IOException {
    StringBuilder head = new StringBuilder();
    do {
      head.append((char) in.readUnsignedByte());
    } while (head.charAt(0) == 'H' && head.length() < MAX_GREETING_BYTES && head.indexOf("\r\n\r\n", head.length() - 4) < 0);
    if (head.indexOf("HTTP/1.1 101") == 0) {
      return;
    } else if (head.indexOf("HTTP/1.1 503") != 0) { // If the writer is not allowed in, the older call says so too.
      lacksCallUntil = Patience.millis() + FALL_BACK_MS;
    }
    throw new IOException("the store is not serving");
  }

  private void takeReply(DataInputStream in) throws IOException {
    int length = in.readInt();
    if (length < HEAD_BYTES || length > MAX_REPLY_BYTES) {
      throw new IOException("a reply is not well-formed");
    }
    long id = in.readLong();
    int outcome = in.readUnsignedByte();
    byte[] body = new byte[length - HEAD_BYTES];
    in.readFully(body);
    reads++; // Only this thread writes it.
    Ticket ticket = waiting.remove(id);
    if (ticket != null) {
      ticket.reply.complete(new Reply(outcome < Outcome.NO_CALL.ordinal() ? OUTCOMES[outcome] : Outcome.UNKNOWN, body));
    }
  }

  private void write(DataOutputStream out) {
    try {
      for (List<Ticket> batch = new ArrayList<>(); ended == null; batch.clear()) {
        batch.add(unsent.take());
        unsent.drainTo(batch);
        for (Ticket ticket : batch) {
          if (waiting.containsKey(ticket.id)) {
            out.writeInt(HEAD_BYTES + ticket.body.length);
            out.writeLong(ticket.id);
            out.writeByte(ticket.kind);
            out.write(ticket.body);
          }
        }
        out.flush();
      }
    } catch (IOException | InterruptedException failure) {
      end(new IOException(failure));
    }
  }
}
