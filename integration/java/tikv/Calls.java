import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tikv.common.TiConfiguration;
import org.tikv.common.TiSession;
import org.tikv.common.util.ConcreteBackOffer;
import org.tikv.kvproto.Kvrpcpb.KvPair;
import org.tikv.shade.com.google.protobuf.ByteString;
import org.tikv.txn.KVClient;

/**
 * Makes the call on each line of its input, and prints the answer. See integration/calls_test.go.
 * Its arguments are "stock" or "ours", and control's addresses.
 */
public final class Calls {
  private static Transaction locked;

  public static void main(String[] args) throws Exception {
    TiSession session = TiSession.create(TiConfiguration.createDefault(args[1]));
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = in.readLine()) != null; ) {
      String[] words = line.split(" ", -1);
      long ts = Long.parseUnsignedLong(words[1]);
      String answer;
      try {
        answer = "ok " + (args[0].equals("stock") ? stock(session, words[0], ts, words[2], words[3]) : ours(session, words[0], ts, words[2], words[3]));
      } catch (Exception failure) {
        answer = "error";
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
          answer += " " + cause;
        }
      }
      System.out.println("\n@ " + answer.replace('\n', ' '));
    }
    System.exit(0); // The client leaves threads behind.
  }

  private static String stock(TiSession session, String verb, long ts, String a, String b) throws Exception {
    try (KVClient client = session.createKVClient()) {
      List<KvPair> pairs;
      switch (verb) {
        case "commit" -> {
          return Long.toString(Write.commit(session, a.split(",")));
        }
        case "get" -> {
          ByteString value = client.get(bytes(a), ts);
          return value.isEmpty() ? "" : show(Stream.of(Map.entry(bytes(a), value)));
        }
        case "batch" -> pairs = client.batchGet(ConcreteBackOffer.newCustomBackOff(20_000), Arrays.stream(a.split(",")).map(Calls::bytes).collect(Collectors.toList()), ts);
        default -> pairs = b.isEmpty() ? client.scan(bytes(a), ts) : client.scan(bytes(a), bytes(b), ts);
      }
      return show(pairs.stream().map(pair -> Map.entry(pair.getKey(), pair.getValue())));
    }
  }

  private static String ours(TiSession session, String verb, long ts, String a, String b) throws Exception {
    if (verb.equals("finish")) {
      return outcome(locked);
    } else if (verb.equals("get")) {
      return show(Stream.ofNullable(Transaction.snapshot(session, ts).get(bytes(a))).map(value -> Map.entry(bytes(a), value)));
    } else if (verb.equals("scan")) {
      return show(Transaction.snapshot(session, ts).scan(bytes(a), bytes(b)).entrySet().stream());
    }
    Transaction txn = Transaction.begin(session);
    if (verb.equals("own")) {
      txn.put(bytes(a), bytes("own"));
      return show(txn.scan(bytes(a), bytes(b)).entrySet().stream());
    }
    for (String write : a.split(",")) {
      String[] pair = write.split("=", 2);
      if (pair.length == 1) {
        txn.delete(bytes(write));
      } else {
        txn.put(bytes(pair[0]), bytes(pair[1].startsWith("#") ? "x".repeat(Integer.parseInt(pair[1].substring(1))) : pair[1]));
      }
    }
    switch (verb) {
      case "lock" -> {
        Field keys = Transaction.class.getDeclaredField("keys"), writes = Transaction.class.getDeclaredField("writes");
        Method prepare = Transaction.class.getDeclaredMethod("prepare");
        AccessibleObject.setAccessible(new AccessibleObject[] {keys, writes, prepare}, true);
        keys.set(txn, List.copyOf(((Map<?, ?>) writes.get(txn)).keySet()));
        prepare.invoke(locked = txn);
        return "";
      }
      case "race" -> {
        List<FutureTask<String>> calls = Stream.generate(() -> new FutureTask<>(() -> outcome(txn))).limit(4).toList();
        for (FutureTask<String> call : calls) {
          new Thread(call).start();
          Thread.sleep(1);
        }
        Set<String> answers = new TreeSet<>();
        for (FutureTask<String> call : calls) {
          answers.add(call.get());
        }
        return String.join(" and ", answers);
      }
      default -> {
        return outcome(txn);
      }
    }
  }

  private static String outcome(Transaction txn) {
    while (true) {
      try {
        long first = txn.commit();
        return txn.commit() == first ? Long.toString(first) : "two timestamps";
      } catch (Transaction.Aborted abort) {
        return "aborted: " + abort.getMessage();
      } catch (Transaction.Unknown unknown) {
        // Ask again.
      }
    }
  }

  private static String show(Stream<Map.Entry<ByteString, ByteString>> rows) {
    return rows.sorted(Map.Entry.comparingByKey(ByteString.unsignedLexicographicalComparator()))
        .map(row -> row.getKey().toStringUtf8() + "=" + (row.getValue().size() <= 32 ? row.getValue().toStringUtf8() : "#" + row.getValue().size()))
        .collect(Collectors.joining(","));
  }

  private static ByteString bytes(String text) {
    return ByteString.copyFromUtf8(text);
  }
}
