package io.rangefeed;

import io.rangefeed.Event.Change;
import io.rangefeed.Event.Checkpoint;
import io.rangefeed.Event.Row;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Comparator;
import java.util.Objects;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;
import org.tikv.shade.com.google.protobuf.ByteString;

/**
 * Turns successive connections, each resumed from the last checkpoint, into one feed. It does no I/O.
 * Digests are checked over what is handed out, so they also vouch for the dropping of repeats.
 */
final class Lineage {
  private record Sum(long count, long digest) {
    static final Sum NONE = new Sum(0, 0);

    Sum plus(long moreCount, long moreDigest) {
      return new Sum(count + moreCount, digest + moreDigest);
    }
  }

  static final XXHash64 HASH = XXHashFactory.safeInstance().hash64();
  private static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();
  /** Parts a node's history from what {@link #place} adds to it. The other languages have marks of their own. */
  private static final String MARK = "~java.";
  private static final int PLACE_BYTES = 1 + 5 * Long.BYTES;

  /** The last checkpoint received, from which the next connection starts. */
  Position resume;

  boolean inSnapshot;
  ByteString lastRow = ByteString.EMPTY;
  /** The last change handed out, and whether this connection has yet to get past it. */
  private Change last;

  private boolean repeating;
  /** The changes since the last checkpoint handed out, and what the checkpoints received since then have promised. */
  private Sum handed = Sum.NONE, promised = Sum.NONE;
  /** What had been handed out when this connection began, and how much of that the cluster has sent or vouched for again. */
  private Sum carried = Sum.NONE, repeated = Sum.NONE;

  Lineage(Position start, boolean inSnapshot) {
    this.inSnapshot = inSnapshot;
    resume = start;
    last = new Change(start.ts(), ByteString.EMPTY, null, null);
  }

  /** Returns a position that covers exactly the rows and changes that have been handed out. The checkpoints that were merged away count in the next one. */
  Position place(Merger merged) {
    Sum handed = this.handed.plus(merged.count, merged.digest), promised = this.promised.plus(merged.count, merged.digest);
    if (!inSnapshot && handed.count == 0) {
      return resume;
    }
    ByteString key = inSnapshot ? lastRow : last.key();
    ByteBuffer bytes = ByteBuffer.allocate(PLACE_BYTES + key.size()).put((byte) (inSnapshot ? 1 : 0)).putLong(last.ts());
    key.copyTo(bytes.putLong(handed.count).putLong(handed.digest).putLong(promised.count).putLong(promised.digest));
    return new Position(resume.ts(), resume.history() + MARK + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array()));
  }

  /** Undoes {@link #place}. It returns null for a position that a node can take as it is. */
  static Lineage at(Position place) {
    int mark = place.history().indexOf(MARK);
    if (mark < 0) {
      return null;
    }
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(place.history().substring(mark + MARK.length())));
    if (bytes.remaining() < PLACE_BYTES) {
      throw new IllegalArgumentException("the position's history has been cut short: store all of it");
    }
    Lineage lineage = new Lineage(new Position(place.ts(), place.history().substring(0, mark)), bytes.get() == 1);
    long lastTs = bytes.getLong();
    lineage.handed = new Sum(bytes.getLong(), bytes.getLong());
    lineage.promised = new Sum(bytes.getLong(), bytes.getLong());
    if (lineage.inSnapshot) {
      lineage.lastRow = ByteString.copyFrom(bytes);
    } else {
      lineage.last = new Change(lastTs, ByteString.copyFrom(bytes), null, null);
    }
    return lineage;
  }

  void reconnected() {
    repeating = true;
    carried = handed;
    repeated = promised;
  }

  /** Returns the last change above the checkpoint, which a node need not send again, or null. */
  Change resumeAfter() {
    return handed.count == 0 || last.ts() <= resume.ts() ? null : last;
  }

  /** Takes the sum of some changes that the node has not sent again. */
  void skipped(long count, long digest) {
    repeated = repeated.plus(count, digest);
  }

  Row accept(Row row) throws FeedException {
    if (!inSnapshot || ORDER.compare(row.key(), lastRow) <= 0) {
      throw broken("the row " + row.key().toStringUtf8() + " is out of place");
    }
    lastRow = row.key();
    return row;
  }

  /** Returns null for a repeat. */
  Change accept(Change change) throws FeedException {
    return accept(change, digest(change));
  }

  Change accept(Change change, long digest) throws FeedException {
    if (inSnapshot || change.ts() <= resume.ts()) {
      throw broken("a change at " + change.ts() + " arrived with the checkpoint at " + resume.ts());
    }
    if (change.ts() < last.ts() || change.ts() == last.ts() && ORDER.compare(change.key(), last.key()) <= 0) {
      if (!repeating) {
        throw broken(change.key().toStringUtf8() + " at " + change.ts() + " is out of order");
      }
      repeated = repeated.plus(1, digest);
      return null;
    }
    checkRepeats(change.ts());
    last = change;
    handed = handed.plus(1, digest);
    return change;
  }

  /** Another node may cut its checkpoints elsewhere. One that would follow changes above it is added to the next, and null is returned. */
  Checkpoint accept(Checkpoint checkpoint) throws FeedException {
    long ts = checkpoint.position().ts();
    if (inSnapshot ? ts != resume.ts() : ts <= resume.ts()) {
      throw broken("checkpoint " + ts + " followed " + resume.ts());
    }
    resume = checkpoint.position();
    inSnapshot = false;
    promised = promised.plus(checkpoint.count(), checkpoint.digest());
    if (ts < last.ts()) {
      if (!repeating) {
        throw broken("checkpoint " + ts + " followed a change at " + last.ts());
      }
      return null;
    }
    checkRepeats(ts);
    if (!handed.equals(promised)) {
      throw broken("checkpoint " + ts + " has " + promised + ", but what arrived has " + handed);
    }
    Checkpoint whole = new Checkpoint(resume, handed.count, handed.digest);
    handed = promised = Sum.NONE;
    return whole;
  }

  /** Ends the repeats. A position does not cover the changes above it, so only the reader can tell that a restore has lost them. */
  private void checkRepeats(long through) throws FeedException {
    if (repeating && !repeated.equals(carried)) {
      throw new FeedException(FeedException.HISTORY_DIVERGED,
          "the cluster no longer has all that it sent up to " + through + ", so it has been restored to an earlier state: build afresh from a snapshot");
    }
    repeating = false;
  }

  private static long digest(Change change) {
    ByteString value = Objects.requireNonNullElse(change.value(), ByteString.EMPTY);
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES + 1 + Integer.BYTES + change.key().size() + value.size());
    bytes.putLong(change.ts()).put((byte) (change.value() == null ? 'D' : 'P')).putInt(change.key().size());
    change.key().copyTo(bytes);
    value.copyTo(bytes);
    return HASH.hash(bytes.array(), 0, bytes.capacity(), 0);
  }

  private static FeedException broken(String why) {
    return new FeedException(FeedException.BROKEN_FEED, why);
  }
}
