package io.rangefeed;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;

/** The body of a reply, line by line. Unlike a BufferedReader, it never gives a line that was cut short. */
final class Lines implements AutoCloseable {
  private final HttpURLConnection reply;
  private final InputStream body;
  private final byte[] buffer = new byte[64 << 10];
  private int at, filled;

  Lines(HttpURLConnection reply) throws IOException {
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
  void fill() throws IOException {
    if (at == filled) {
      int count = body.read(buffer);
      if (count < 0) {
        throw new EOFException("the stream closed before the feed's end");
      }
      at = 0;
      filled = count;
    }
  }

  String next() throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    do {
      fill();
      int first = at;
      while (at < filled && buffer[at] != '\n') {
        at++;
      }
      line.write(buffer, first, at - first);
    } while (at == filled);
    at++;
    return line.toString(StandardCharsets.UTF_8);
  }

  @Override
  public void close() {
    reply.disconnect();
  }
}
