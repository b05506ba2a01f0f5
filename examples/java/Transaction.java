import java.util.NavigableMap;
import org.tikv.common.TiSession;
import org.tikv.shade.com.google.protobuf.ByteString;

/**
 * A transaction on a session of TiKV's Java client, for programs that compile this file with their own sources.
 * It passes each call to the Maven module in java/, which must be on the class path. New programs import
 * io.rangefeed.Transaction instead.
 */
public final class Transaction {
  /** The transaction has not committed, and never will. */
  public static final class Aborted extends Exception {
    /** Whether a new transaction with the same work may succeed. */
    public final boolean retryable;

    private Aborted(io.rangefeed.Transaction.Aborted cause) {
      super(cause.getMessage(), cause);
      retryable = cause.retryable;
    }
  }

  /** The transaction may have committed. Do not begin it again: call its commit again to find out. */
  public static final class Unknown extends Exception {
    private Unknown(io.rangefeed.Transaction.Unknown cause) {
      super(cause.getMessage(), cause);
    }
  }

  private final io.rangefeed.Transaction txn;

  private Transaction(io.rangefeed.Transaction txn) {
    this.txn = txn;
  }

  public static Transaction begin(TiSession session) {
    return new Transaction(io.rangefeed.Transaction.begin(session));
  }

  public static Transaction snapshot(TiSession session, long ts) {
    return new Transaction(io.rangefeed.Transaction.snapshot(session, ts));
  }

  public ByteString get(ByteString key) {
    return txn.get(key);
  }

  public NavigableMap<ByteString, ByteString> scan(ByteString from, ByteString end) {
    return txn.scan(from, end);
  }

  public void put(ByteString key, ByteString value) {
    txn.put(key, value);
  }

  public void delete(ByteString key) {
    txn.delete(key);
  }

  public long commit() throws Aborted, Unknown {
    try {
      return txn.commit();
    } catch (io.rangefeed.Transaction.Aborted abort) {
      throw new Aborted(abort);
    } catch (io.rangefeed.Transaction.Unknown unknown) {
      throw new Unknown(unknown);
    }
  }
}
