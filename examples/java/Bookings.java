import org.tikv.common.TiConfiguration;
import org.tikv.common.TiSession;
import org.tikv.shade.com.google.protobuf.ByteString;

/** Books a load and counts it, exactly once, and then lists all loads. Its arguments are control's addresses and the load. */
public final class Bookings {
  public static void main(String[] args) throws Exception {
    try (TiSession session = TiSession.create(TiConfiguration.createDefault(args[0]))) {
      book(session, args[1]);
      StringBuilder rows = new StringBuilder();
      Transaction.begin(session).scan(bytes("load/"), bytes("load0"))
          .forEach((key, value) -> rows.append(key.toStringUtf8() + " " + value.toStringUtf8() + "\n"));
      System.out.print(rows);
    }
    System.exit(0); // The client leaves threads behind.
  }

  private static void book(TiSession session, String load) throws Exception {
    while (true) {
      Transaction txn = Transaction.begin(session);
      ByteString count = txn.get(bytes("count/loads"));
      txn.put(bytes("count/loads"), bytes(Long.toString(count == null ? 1 : Long.parseLong(count.toStringUtf8()) + 1)));
      txn.put(bytes("load/" + load), bytes("booked"));
      try {
        settle(txn);
        return;
      } catch (Transaction.Aborted abort) {
        if (!abort.retryable) {
          throw abort;
        }
      }
    }
  }

  /** After an unknown outcome the same transaction is asked again. A new one could count the load twice. */
  private static void settle(Transaction txn) throws Exception {
    for (int tries = 1; ; tries++) {
      try {
        txn.commit();
        return;
      } catch (Transaction.Unknown unknown) {
        if (tries == 10) {
          throw unknown;
        }
      }
    }
  }

  private static ByteString bytes(String text) {
    return ByteString.copyFromUtf8(text);
  }
}
