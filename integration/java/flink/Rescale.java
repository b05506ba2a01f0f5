import io.rangefeed.flink.RangefeedSource;
import io.rangefeed.flink.Write;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.StreamSupport;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.CheckpointListener;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;
import org.apache.flink.util.ExceptionUtils;

/**
 * Runs a job that keeps all that the source emits in Flink's state, and prints that at the end of the stream.
 * It takes the capture nodes, a directory and the timestamp to begin from, obeys these lines, and answers each with "done":
 *
 * <pre>
 * start PARALLELISM PREFIX [UNTIL]   from the last savepoint, if there is one
 * trip TIMES                         has the job fail so often, each time at the first record after a checkpoint
 * tripped                            waits until it has
 * pass MILLIS                        waits until the watermark has passed a record of that time or later
 * save                               stops the job with a savepoint
 * end                                waits for the job's end, and prints why it failed, if it did
 * </pre>
 */
public final class Rescale {
  private static final int PARTITIONS = 3, SLOTS = 4;
  private static final AtomicInteger failuresDue = new AtomicInteger();
  /** The very first record fails too, so that the partitions go back to the enumerator. */
  private static final AtomicBoolean neverFailed = new AtomicBoolean(true);

  private static final AtomicLong watermark = new AtomicLong();

  /** It is chained to the source, and slows that while a failure is due, so that checkpoints fall amid snapshots and transactions. */
  public static final class Trip implements MapFunction<Write, Write>, CheckpointListener {
    private boolean seen, armed;

    @Override
    public Write map(Write write) throws InterruptedException {
      if (neverFailed.getAndSet(false) || armed && failuresDue.getAndUpdate(due -> Math.max(0, due - 1)) > 0) {
        System.out.println("tripped\t" + write.op() + " " + write.keyText());
        throw new IllegalStateException("a planned failure");
      }
      if (failuresDue.get() > 0 && write.keyText().endsWith("0")) {
        Thread.sleep(10);
      }
      seen = true;
      armed = false;
      return write;
    }

    @Override
    public void notifyCheckpointComplete(long checkpoint) {
      armed = seen;
    }
  }

  public static final class Keep extends KeyedProcessFunction<String, Write, String> {
    private transient ListState<String> writes;

    @Override
    public void open(OpenContext context) {
      writes = getRuntimeContext().getListState(new ListStateDescriptor<>("writes", String.class));
    }

    @Override
    public void processElement(Write write, Context context, Collector<String> out) throws Exception {
      if (context.timestamp() != write.ts() >> 18 || context.timestamp() <= context.timerService().currentWatermark()) {
        System.out.println("late\t" + write.keyText() + " at " + write.ts());
      }
      String before = write.before() == null ? "" : new String(write.before());
      writes.add(String.join(" ", write.keyText(), write.op().name(), Long.toString(write.ts()), Objects.toString(write.valueText(), ""), before));
      context.timerService().registerEventTimeTimer(write.millis());
      context.timerService().registerEventTimeTimer(Long.MAX_VALUE);
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<String> out) throws Exception {
      if (time < Long.MAX_VALUE) {
        watermark.accumulateAndGet(time, Math::max);
        return;
      }
      for (String write : writes.get()) {
        System.out.println("kept\t" + write);
      }
    }
  }

  public static void main(String[] args) throws Exception {
    Configuration config = new Configuration();
    config.setString("rest.bind-address", "127.0.0.1");
    config.setString("rest.bind-port", "0");
    MiniCluster cluster = new MiniCluster(new MiniClusterConfiguration.Builder().setConfiguration(config).setNumSlotsPerTaskManager(SLOTS).build());
    cluster.start();
    JobID job = null;
    String savepoint = null;
    BufferedReader orders = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = orders.readLine()) != null; System.out.println("done\t" + line)) {
      String[] order = line.split(" ");
      switch (order[0]) {
        case "start" -> job = cluster.submitJob(graph(args, order, savepoint)).get().getJobID();
        case "trip" -> failuresDue.set(Integer.parseInt(order[1]));
        case "tripped" -> await(cluster, job, () -> failuresDue.get() == 0);
        case "pass" -> await(cluster, job, () -> watermark.get() >= Long.parseLong(order[1]));
        case "save" -> {
          awaitAllTasks(cluster, job);
          savepoint = cluster.stopWithSavepoint(job, args[1], false, SavepointFormatType.CANONICAL).get();
          cluster.requestJobResult(job).get();
        }
        case "end" -> cluster.requestJobResult(job).get().getSerializedThrowable().ifPresent(failure -> System.out.println("failed\t" + ExceptionUtils.stringifyException(failure)));
        default -> throw new IllegalArgumentException(line);
      }
    }
    System.exit(0);
  }

  private static JobGraph graph(String[] args, String[] order, String savepoint) {
    RangefeedSource.Builder source = RangefeedSource.at(args[0]).prefix(order[2]).consumer("keep").partitions(PARTITIONS).from(Long.parseLong(args[2])).before();
    Configuration config = new Configuration();
    config.setString("pipeline.generic-types", "false");
    config.setString("execution.checkpointing.dir", "file://" + args[1]);
    config.setString("execution.checkpointing.interval", "100ms");
    config.setString("restart-strategy.type", order.length > 3 ? "none" : "fixed-delay");
    config.setString("restart-strategy.fixed-delay.attempts", "10");
    config.setString("restart-strategy.fixed-delay.delay", "10ms");
    if (order.length > 3) {
      source.until(Long.parseLong(order[3]));
    }
    if (savepoint != null) {
      config.setString("execution.state-recovery.path", savepoint);
    }
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment(config).setParallelism(Integer.parseInt(order[1]));
    flink.fromSource(source.build(), WatermarkStrategy.noWatermarks(), "source").uid("source")
        .map(new Trip()).uid("trip").keyBy(Write::keyText).process(new Keep()).uid("keep");
    return flink.getStreamGraph().getJobGraph();
  }

  /** Flink takes no savepoint while a task is still starting. */
  private static void awaitAllTasks(MiniCluster cluster, JobID job) throws Exception {
    await(cluster, job, () -> StreamSupport.stream(cluster.getExecutionGraph(job).join().getAllExecutionVertices().spliterator(), false)
        .allMatch(task -> task.getExecutionState() == ExecutionState.RUNNING));
  }

  private static void await(MiniCluster cluster, JobID job, BooleanSupplier holds) throws Exception {
    for (; !holds.getAsBoolean(); Thread.sleep(20)) {
      if (cluster.getJobStatus(job).get().isTerminalState()) {
        cluster.requestJobResult(job).get().getSerializedThrowable().ifPresent(Throwable::printStackTrace);
        System.exit(1);
      }
    }
  }
}
