import static org.tikv.shade.com.google.protobuf.ByteString.copyFromUtf8;

import io.rangefeed.Database;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import org.tikv.shade.com.google.protobuf.ByteString;

/** Times Java's writer: Writer CONTROL write|update THREADS VALUE_BYTES */
public class Writer {
  public static void main(String[] args) throws Exception {
    Database db = Database.connect(args[0]);
    ByteString value = copyFromUtf8("v".repeat(Integer.parseInt(args[3])));
    LongAdder done = new LongAdder();
    for (int i = 0; i < Integer.parseInt(args[2]); i++) {
      new Thread(() -> {
        while (true) {
          ByteString a = key(""), b = key(".");
          try {
            if (args[1].equals("write")) {
              db.write(Map.of(a, value, b, value));
            } else {
              db.update(txn -> {
                txn.get(a);
                txn.get(b);
                txn.put(a, value);
                txn.put(b, value);
              });
            }
            done.increment();
          } catch (Exception failure) {
            System.err.println(failure);
          }
        }
      }).start();
    }
    Thread.sleep(9000); // For the compiler.
    long before = done.sum(), cpu = cpuMicros();
    Thread.sleep(3000);
    long count = done.sum() - before;
    System.out.printf("java %s %s %s: %d/s, %d us%n", args[1], args[2], args[3], count / 3, (cpuMicros() - cpu) / count);
    Runtime.getRuntime().halt(0);
  }

  private static ByteString key(String suffix) {
    return copyFromUtf8("k/" + ThreadLocalRandom.current().nextInt(1_000_000, 10_000_000) + suffix);
  }

  private static long cpuMicros() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1000;
  }
}
