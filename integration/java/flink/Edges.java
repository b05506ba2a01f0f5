import io.rangefeed.flink.RangefeedSource;
import io.rangefeed.flink.Write;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.StreamSupport;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.ProcessFunction;
import org.apache.flink.util.Collector;
import org.apache.flink.util.ExceptionUtils;

/** Runs the jobs of TestFlinksSourceIsRightAtItsEdges. It takes the capture nodes, a directory, and the first and last timestamps of the backlog. */
public final class Edges {
  private static final AtomicInteger late = new AtomicInteger(), all = new AtomicInteger();
  private static final AtomicLong snapshotTs = new AtomicLong();
  private static volatile boolean slow = true;

  /** It takes its time over the busy key, and counts what comes behind the watermark. */
  public static final class Count extends ProcessFunction<Write, Write> {
    @Override
    public void processElement(Write write, Context context, Collector<Write> out) throws InterruptedException {
      all.incrementAndGet();
      late.addAndGet(context.timestamp() <= context.timerService().currentWatermark() ? 1 : 0);
      snapshotTs.set(write.op() == Write.Op.ROW ? write.ts() : 0);
      Thread.sleep(slow && write.keyText().contains("busy") ? 1 : 0);
    }
  }

  private static MiniCluster cluster;
  private static String directory;

  public static void main(String[] args) throws Exception {
    Configuration config = new Configuration();
    config.setString("rest.bind-address", "127.0.0.1");
    config.setString("rest.bind-port", "0");
    cluster = new MiniCluster(new MiniClusterConfiguration.Builder().setConfiguration(config).setNumSlotsPerTaskManager(4).build());
    cluster.start();
    directory = args[1];
    long from = Long.parseLong(args[2]), until = Long.parseLong(args[3]);

    RangefeedSource.Builder backlog = RangefeedSource.at(args[0]).prefix("backlog/").partitions(2).withoutSnapshot().from(from).until(until);
    String failure = end(submit(backlog.build(), 1, WatermarkStrategy.forMonotonousTimestamps(), null));
    System.out.println("watermark\t" + late + " of " + all + " are late" + failure);

    // A job that has lost all its state, as under the adaptive scheduler, is the same source run again.
    RangefeedSource<Write> rows = RangefeedSource.at(args[0]).prefix("rows/").consumer("twice").build();
    for (RangefeedSource<Write> source : java.util.List.of(rows, rows, RangefeedSource.at(args[0]).prefix("rows/").consumer("twice").build())) {
      snapshotTs.set(0);
      JobID job = submit(source, 1, WatermarkStrategy.noWatermarks(), null);
      while (snapshotTs.get() == 0) {
        Thread.sleep(20);
      }
      System.out.println("snapshot\t" + snapshotTs);
      new BufferedReader(new InputStreamReader(System.in)).readLine();
      cluster.cancelJob(job).get();
      end(job);
    }

    RangefeedSource<Write> unheld = RangefeedSource.at(args[0]).prefix("rows/").consumer("n".repeat(1000)).build();
    System.out.println("unheld\t" + end(submit(unheld, 1, WatermarkStrategy.noWatermarks(), null)));

    // The quiet partition's subtask finishes, while the busy one's is held up.
    StreamExecutionEnvironment flink = environment(2, null);
    flink.fromSource(backlog.build(), WatermarkStrategy.noWatermarks(), "source").uid("source").filter(write -> {
      Thread.sleep(write.keyText().contains("busy") && slow ? 20 : 0);
      return false;
    });
    JobID job = cluster.submitJob(flink.getStreamGraph().getJobGraph()).get().getJobID();
    while (count(job, ExecutionState.FINISHED) != 1 || count(job, ExecutionState.RUNNING) != 1) {
      Thread.sleep(20);
    }
    String savepoint = cluster.triggerSavepoint(job, directory, true, SavepointFormatType.CANONICAL).get();
    slow = false;
    end(job);
    System.out.println("later\t" + end(submit(backlog.until(until + 1).build(), 2, WatermarkStrategy.noWatermarks(), savepoint)));
    System.out.println("same\tended" + end(submit(backlog.until(until).build(), 2, WatermarkStrategy.noWatermarks(), savepoint)));
    System.exit(0);
  }

  private static StreamExecutionEnvironment environment(int parallelism, String savepoint) {
    Configuration config = new Configuration();
    config.setString("execution.checkpointing.dir", "file://" + directory);
    config.setString("execution.checkpointing.interval", "100ms");
    config.setString("restart-strategy.type", "none");
    if (savepoint != null) {
      config.setString("execution.state-recovery.path", savepoint);
    }
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment(config).setParallelism(parallelism);
    flink.getConfig().setAutoWatermarkInterval(Duration.ofMillis(10).toMillis());
    return flink;
  }

  private static JobID submit(RangefeedSource<Write> source, int parallelism, WatermarkStrategy<Write> watermarks, String savepoint) throws Exception {
    StreamExecutionEnvironment flink = environment(parallelism, savepoint);
    flink.fromSource(source, watermarks, "source").uid("source").process(new Count());
    return cluster.submitJob(flink.getStreamGraph().getJobGraph()).get().getJobID();
  }

  private static long count(JobID job, ExecutionState state) throws Exception {
    return StreamSupport.stream(cluster.getExecutionGraph(job).get().getAllExecutionVertices().spliterator(), false).filter(task -> task.getExecutionState() == state).count();
  }

  /** Waits for a job's end, and returns why it failed, if it did. */
  private static String end(JobID job) throws Exception {
    return cluster.requestJobResult(job).get().getSerializedThrowable().map(failure -> ExceptionUtils.stringifyException(failure).replace('\n', ' ')).orElse("");
  }
}
