package io.rangefeed;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** One connection of the commit call to each store. */
final class StoreLines {
  /** A session of TiKV's client has its own ways to dial and to trust, so a database on one uses only its connections. */
  static final StoreLines NONE = new StoreLines(null);

  static {
    NONE.close();
  }

  /** Null without TLS. */
  private final Certs certs;

  private final Map<String, StoreLine> open = new ConcurrentHashMap<>();
  private volatile boolean closed;

  StoreLines(Certs certs) {
    this.certs = certs;
  }

  /** Returns null if the store is to be called in TiKV's protocol. */
  StoreLine to(String address) {
    StoreLine line = open.get(address);
    if (line == null || line.hasEnded()) {
      synchronized (this) {
        line = closed ? null : open.compute(address, (unused, old) -> old == null || old.hasEnded() && !old.lacksCall() ? new StoreLine(address, certs) : old);
      }
    }
    return line == null || line.lacksCall() ? null : line;
  }

  synchronized void close() {
    closed = true;
    open.values().forEach(line -> line.end(new IOException("the database has been closed")));
    open.clear();
  }
}
