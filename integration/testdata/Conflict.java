import static org.tikv.shade.com.google.protobuf.ByteString.copyFromUtf8;

import org.tikv.common.TiConfiguration;
import org.tikv.common.TiSession;

/** Has two transactions of examples/java/Transaction.java take one key, and prints how the second ends. */
public final class Conflict {
  public static void main(String[] args) throws Exception {
    try (TiSession session = TiSession.create(TiConfiguration.createDefault(args[0]))) {
      var key = copyFromUtf8("dock/1");
      Transaction first = Transaction.begin(session);
      Transaction second = Transaction.begin(session);
      second.get(key);
      second.put(key, copyFromUtf8("second"));
      first.put(key, copyFromUtf8("first"));
      first.commit();
      second.commit();
    } catch (Transaction.Aborted abort) {
      System.out.println("retryable: " + abort.retryable);
    }
    System.exit(0);
  }
}
