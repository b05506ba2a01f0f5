package io.rangefeed;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The body of a reply, line by line. Unlike a BufferedReader, it never gives a line that was cut short.
 * A thread reads ahead, since under TLS nothing else can tell how many checkpoints have arrived.
 */
final class Lines implements AutoCloseable {
  private static final int READ_BYTES = 64 << 10, AHEAD_BYTES = 2 << 20;
  private static final int LEAST_PATIENCE_MS = 150, IDLE_GAP_MS = 250, GAP_MEMORY = 16;
  private static final byte[] CHECKPOINT = "{\"type\":\"checkpoint\"".getBytes(StandardCharsets.US_ASCII);

  private final HttpURLConnection reply;
  private final InputStream body;
  /** Null if there is no other node to compare this one with. */
  private final CaptureNodes nodes;
  /** The usual wait for the next lines. */
  private double gapMs = IDLE_GAP_MS;

  private boolean reading;
  /** Lines that have been taken from ahead, so that each needs no lock. */
  private final ArrayDeque<Object> taken = new ArrayDeque<>();

  private long checkpointsGiven;
  private volatile long checkpointsArrived;

  // These are guarded by this.
  private final List<Object> ahead = new ArrayList<>();
  private int aheadBytes;
  private long offers;
  private boolean closed;
  private IOException failure;

  Lines(HttpURLConnection reply, CaptureNodes nodes) throws IOException {
    this.nodes = nodes;
    this.reply = reply;
    body = reply.getInputStream();
  }

  String header(String name) throws IOException {
    String value = reply.getHeaderField(name);
    if (value == null) {
      throw new IOException("the reply has no header " + name + "; is that address a capture node's?");
    }
    return value;
  }

  boolean has(String header) {
    return reply.getHeaderField(header) != null;
  }

  /** Waits for some of the body. Only that shows that the headers were not cut short. */
  synchronized void awaitBody() throws IOException, InterruptedException {
    while (offers == 0) {
      awaitReader(0);
    }
  }

  /** Reads a short reply in one piece, in place of its lines. */
  byte[] whole() throws IOException {
    return body.readNBytes(READ_BYTES);
  }

  /** Returns a line's bytes, or a {@link Block}. */
  Object next() throws IOException, InterruptedException {
    if (taken.isEmpty()) {
      take();
    }
    Object line = taken.remove();
    checkpointsGiven += isCheckpoint(line) ? 1 : 0;
    return line;
  }

  /** Reports whether a checkpoint is among the lines that have arrived and have not been given. */
  boolean checkpointAhead() {
    return checkpointsArrived > checkpointsGiven;
  }

  private synchronized void take() throws IOException, InterruptedException {
    long began = Patience.millis(), patienceMs = nodes == null ? 0 : (long) Math.max(2 * gapMs, LEAST_PATIENCE_MS);
    while (ahead.isEmpty()) {
      awaitReader(patienceMs);
      if (patienceMs > 0 && ahead.isEmpty() && Patience.millis() - began >= patienceMs) {
        patienceMs = 0;
        long before = offers;
        start(() -> leaveIfOutpaced(before), "rangefeed-compare");
      }
    }
    gapMs += (Math.min(Patience.millis() - began, 2 * gapMs + LEAST_PATIENCE_MS) - gapMs) / GAP_MEMORY;
    taken.addAll(ahead);
    ahead.clear();
    aheadBytes = 0;
    notifyAll();
  }

  private void leaveIfOutpaced(long offersBefore) {
    IOException found = nodes.compare();
    synchronized (this) {
      if (failure == null && offers == offersBefore) {
        failure = found;
        notifyAll();
      }
    }
  }

  private static void start(Runnable work, String name) {
    Thread thread = new Thread(work, name);
    thread.setDaemon(true);
    thread.start();
  }

  /** Waits for so long, or without a limit if that is 0. */
  private void awaitReader(long ms) throws IOException, InterruptedException {
    if (failure != null) {
      throw failure;
    }
    if (!reading) {
      reading = true;
      start(this::read, "rangefeed-feed");
    }
    wait(ms);
  }

  private void read() {
    IOException end = new EOFException("the stream closed before the feed's end");
    try {
      byte[] buffer = new byte[READ_BYTES];
      for (int filled = 0, count; (count = body.read(buffer, filled, buffer.length - filled)) >= 0; ) {
        List<Object> whole = new ArrayList<>();
        int first = 0, bytes = 0, at = filled;
        for (filled += count; at < filled; at++) {
          if (buffer[at] != '\n') {
            continue;
          }
          byte[] line = Arrays.copyOfRange(buffer, first, at);
          first = at + 1;
          Block block = startsWith(line, Block.HEADER_START) ? Block.announcedBy(line) : null;
          if (block != null) {
            int here = Math.min(block.bytes.length, filled - first), rest = block.bytes.length - here;
            System.arraycopy(buffer, first, block.bytes, 0, here);
            first += here;
            at += here;
            if (rest > 0) {
              if (!offer(whole, bytes) || body.readNBytes(block.bytes, here, rest) < rest) {
                return;
              }
              whole.clear();
              bytes = 0;
            }
          }
          whole.add(block != null ? block : line);
          bytes += block != null ? block.bytes.length : line.length;
        }
        filled -= first;
        if (first > 0) {
          System.arraycopy(buffer, first, buffer, 0, filled);
        } else if (filled == buffer.length) {
          buffer = Arrays.copyOf(buffer, 2 * filled);
        }
        if (!offer(whole, bytes)) {
          return;
        }
      }
    } catch (IOException broken) {
      end = broken;
    } catch (InterruptedException | RuntimeException unexpected) {
      end = new IOException(unexpected);
    } finally {
      synchronized (this) {
        failure = end;
        notifyAll();
        while (!closed) { // The headers may still be wanted.
          try {
            wait();
          } catch (InterruptedException ignored) {
            break;
          }
        }
      }
      reply.disconnect();
    }
  }

  private synchronized boolean offer(List<Object> whole, int bytes) throws InterruptedException {
    offers++;
    ahead.addAll(whole);
    aheadBytes += bytes;
    checkpointsArrived += whole.stream().filter(Lines::isCheckpoint).count();
    notifyAll();
    while (aheadBytes >= AHEAD_BYTES && !closed) {
      wait();
    }
    return !closed;
  }

  private static boolean isCheckpoint(Object item) {
    return item instanceof byte[] line && startsWith(line, CHECKPOINT);
  }

  private static boolean startsWith(byte[] line, byte[] start) {
    return Arrays.equals(line, 0, Math.min(line.length, start.length), start, 0, start.length);
  }

  /** The reading thread hangs up by itself at its next line, since a disconnect from here would wait for that. */
  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
    if (!reading) {
      reply.disconnect();
    }
  }
}
