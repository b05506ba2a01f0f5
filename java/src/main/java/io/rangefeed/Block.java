package io.rangefeed;

import io.rangefeed.Event.Change;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tikv.shade.com.google.protobuf.ByteString;

/** Changes in the form that their digest hashes, which costs a fraction of what JSON does. A node of an earlier release sends only lines. */
final class Block {
  static final String CONTENT_TYPE = "application/vnd.rangefeed.blocks";
  static final byte[] HEADER_START = "{\"type\":\"block\"".getBytes(StandardCharsets.US_ASCII);

  private static final Pattern HEADER = Pattern.compile("\\{\"type\":\"block\",\"bytes\":(\\d{1,9}),\"before_bytes\":(\\d{1,9})}");
  /** A record has its length, a timestamp, P or D, the key's length, the key and the value. */
  private static final int TS = 4, OP = 12, KEY_SIZE = 13, KEY = 17;

  /** The changes, and then their previous values if those were asked for. */
  final byte[] bytes;

  private final ByteBuffer view;
  private final int changesEnd;
  private int at, beforeAt;
  /** Of the last change that was taken. */
  long digest;

  private Block(int changes, int before) {
    bytes = new byte[changes + before];
    view = ByteBuffer.wrap(bytes);
    changesEnd = beforeAt = changes;
  }

  /** Returns an empty block of the size that a line announces, or null if it is no such line. */
  static Block announcedBy(byte[] line) {
    Matcher header = HEADER.matcher(new String(line, StandardCharsets.ISO_8859_1));
    return header.matches() ? new Block(Integer.parseInt(header.group(1)), Integer.parseInt(header.group(2))) : null;
  }

  boolean hasMore() {
    return at < changesEnd;
  }

  Change take() throws FeedException {
    try {
      int start = at;
      ByteString before = null;
      if (changesEnd < bytes.length) {
        before = valueAt(beforeAt);
        beforeAt = endOf(beforeAt);
      }
      Change change = new Change(view.getLong(start + TS), ByteString.copyFrom(bytes, start + KEY, view.getInt(start + KEY_SIZE)), valueAt(start), before);
      at = endOf(start);
      digest = Lineage.HASH.hash(bytes, start + TS, at - start - TS, 0);
      return change;
    } catch (IndexOutOfBoundsException | NegativeArraySizeException malformed) {
      throw new FeedException(FeedException.BROKEN_FEED, "a block of changes is malformed: " + malformed);
    }
  }

  private int endOf(int record) {
    return record + TS + view.getInt(record);
  }

  private ByteString valueAt(int record) {
    int value = record + KEY + view.getInt(record + KEY_SIZE);
    return bytes[record + OP] == 'P' ? ByteString.copyFrom(bytes, value, endOf(record) - value) : null;
  }
}
