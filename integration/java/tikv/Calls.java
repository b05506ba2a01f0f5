import io.rangefeed.Database;
import io.rangefeed.Transaction;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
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
 * Its arguments are "stock", "ours" or "sessionless", control's addresses, and perhaps a directory of certificates.
 */
public final class Calls {
  interface Handler {
    String answer(String[] words) throws Exception;
  }

  interface Runner {
    long run(Database.Work<Exception> work) throws Exception;
  }

  private static Database db;
  private static Transaction locked;

  public static void main(String[] args) throws Exception {
    Path certs = args.length > 2 ? Path.of(args[2]) : null;
    TiSession session = args[0].equals("sessionless") ? null : TiSession.create(configure(args[1], certs));
    serve(words -> {
      long ts = Long.parseUnsignedLong(words[1]);
      if (args[0].equals("stock")) {
        return stock(session, words[0], ts, words[2], words[3]);
      } else if (db == null) {
        db = session != null ? Database.on(session) : Database.connect(args[1], certs, Duration.ofSeconds(Long.parseLong(System.getenv("GIVE_UP_AFTER"))));
      }
      return ours(session, words[0], ts, words[2], words[3]);
    });
    System.exit(0); // A session leaves threads behind.
  }

  private static TiConfiguration configure(String control, Path certs) {
    TiConfiguration conf = TiConfiguration.createDefault(control);
    if (certs != null) {
      conf.setTlsEnable(true);
      conf.setTrustCertCollectionFile(certs.resolve("ca.crt").toString());
      conf.setKeyCertChainFile(certs.resolve("tls.crt").toString());
      conf.setKeyFile(certs.resolve("tls.key").toString());
    }
    return conf;
  }

  static void serve(Handler handler) throws Exception {
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in, "UTF-8"));
    for (String line; (line = in.readLine()) != null; ) {
      String answer;
      try {
        answer = "ok " + handler.answer(line.split(" ", -1));
      } catch (Exception failure) {
        answer = "error";
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
          answer += " " + cause;
        }
      }
      System.out.println("\n@ " + answer.replace('\n', ' '));
    }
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
        case "batch" -> pairs = client.batchGet(ConcreteBackOffer.newCustomBackOff(20_000), keys(a), ts);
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
    } else if (verb.equals("batch")) {
      return show((session == null ? db.batchGet(keys(a)) : db.snapshot(ts).batchGet(keys(a))).entrySet().stream());
    } else if (verb.equals("write")) {
      Map<ByteString, ByteString> puts = new HashMap<>();
      List<ByteString> deletes = new ArrayList<>();
      parse(a, puts::put, deletes::add);
      return settled(() -> db.write(puts, deletes.toArray(ByteString[]::new)));
    } else if (verb.equals("count")) {
      return settled(() -> db.update(txn -> count(txn, a, b)));
    } else if (verb.equals("burst")) {
      return burst(Integer.parseInt(a), db::update, txn -> count(txn, b, "z=1"));
    } else if (verb.equals("loops")) {
      return burst(Integer.parseInt(a), Calls::ownLoop, txn -> count(txn, b, "z=1"));
    } else if (verb.equals("bids")) {
      return burst(Integer.parseInt(a), db::update, txn -> bid(txn, bytes(b)));
    } else if (verb.equals("starting")) {
      return starting(Integer.parseInt(a), Integer.parseInt(b));
    } else if (verb.equals("apart")) {
      return inThreads(Stream.of(a.split(",")).map(write -> () -> {
        Transaction txn = Transaction.begin(session);
        parse(write, txn::put, txn::delete);
        return Long.toString(txn.commit());
      }));
    }
    Transaction txn = db.begin();
    if (verb.equals("within")) {
      return within(txn, a, b.split(":", -1));
    } else if (verb.equals("own")) {
      txn.put(bytes(a), bytes("own"));
      return show(txn.scan(bytes(a), bytes(b)).entrySet().stream());
    }
    parse(a, txn::put, txn::delete);
    switch (verb) {
      case "begin", "lock" -> {
        if (verb.equals("lock")) {
          callPrivate(callPrivate(txn, "twoPhases"), "prepare");
        }
        locked = txn;
        return "";
      }
      case "interrupted" -> {
        interruptCommits(txn);
        return outcome(txn);
      }
      case "race" -> {
        return inThreads(Stream.<Callable<String>>generate(() -> () -> outcome(txn)).limit(4));
      }
      default -> {
        return outcome(txn);
      }
    }
  }

  private static void count(Transaction txn, String counters, String more) {
    Map<ByteString, ByteString> values = txn.batchGet(keys(counters));
    keys(counters).forEach(key -> txn.put(key, bytes(Long.toString(Long.parseLong(values.getOrDefault(key, bytes("0")).toStringUtf8()) + 1))));
    parse(more, txn::put, txn::delete);
  }

  private static long ownLoop(Database.Work<Exception> work) throws Exception {
    while (true) {
      Transaction txn = db.begin();
      work.run(txn);
      if (!outcome(txn).startsWith("aborted")) {
        return txn.commit();
      }
    }
  }

  private static void bid(Transaction txn, ByteString key) throws InterruptedException {
    if (txn.get(key) == null) {
      txn.put(key, bytes("taken"));
    }
    Thread.sleep(1000);
  }

  private static String burst(int updates, Runner runner, Database.Work<Exception> work) throws Exception {
    AtomicInteger tries = new AtomicInteger();
    CyclicBarrier together = new CyclicBarrier(updates);
    String told = inThreads(Stream.<Callable<String>>generate(() -> () -> {
      together.await();
      return settled(() -> runner.run(txn -> {
        tries.incrementAndGet();
        work.run(txn);
      }));
    }).limit(updates));
    return told.contains("aborted") ? told : tries.toString();
  }

  private static String starting(int transactions, int atLeast) throws InterruptedException {
    List<Thread> threads = Stream.generate(() -> new Thread(db::begin)).limit(transactions).toList();
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      while (thread.getState() == Thread.State.RUNNABLE || thread.getState() == Thread.State.BLOCKED) {
        Thread.sleep(1);
      }
    }
    for (; ; Thread.sleep(10)) {
      long asking = Thread.getAllStackTraces().values().stream().filter(stack -> Arrays.toString(stack).contains("Control.timestamps")).count();
      if (asking >= atLeast) {
        return Long.toString(asking);
      }
    }
  }

  private static String within(Transaction txn, String own, String[] read) {
    if (!own.isEmpty()) {
      parse(own, txn::put, txn::delete);
    }
    return show(switch (read[0]) {
      case "get" -> Stream.ofNullable(txn.get(bytes(read[1]))).map(value -> Map.entry(bytes(read[1]), value));
      case "scan" -> txn.scan(bytes(read[1]), bytes(read[2])).entrySet().stream();
      default -> txn.batchGet(keys(read[1])).entrySet().stream();
    });
  }

  private static void interruptCommits(Transaction txn) throws InterruptedException {
    for (int tries = 0; tries < 3; tries++) {
      Thread thread = new Thread(new FutureTask<>(txn::commit));
      thread.start();
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(10_000_000));
      thread.interrupt();
      thread.join();
    }
  }

  private static Object callPrivate(Object target, String name) throws Exception {
    Method method = target.getClass().getDeclaredMethod(name);
    method.setAccessible(true);
    return method.invoke(target);
  }

  /** Returns the different answers. */
  private static String inThreads(Stream<Callable<String>> jobs) throws Exception {
    List<FutureTask<String>> calls = jobs.map(FutureTask::new).toList();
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

  private static List<ByteString> keys(String list) {
    return Arrays.stream(list.split(",")).map(Calls::bytes).collect(Collectors.toList());
  }

  private static void parse(String writes, BiConsumer<ByteString, ByteString> put, Consumer<ByteString> delete) {
    for (String write : writes.split(",")) {
      String[] pair = write.split("=", 2);
      if (pair.length == 1) {
        delete.accept(bytes(write));
      } else {
        put.accept(bytes(pair[0]), bytes(pair[1].startsWith("#") ? "x".repeat(Integer.parseInt(pair[1].substring(1))) : pair[1]));
      }
    }
  }

  private static String settled(Callable<Long> commit) throws Exception {
    try {
      return commit.call().toString();
    } catch (Transaction.Aborted abort) {
      return "aborted: " + abort.getMessage();
    } catch (Transaction.Unknown unknown) {
      return outcome(unknown.transaction());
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
