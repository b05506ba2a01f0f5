import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.server.policy.CreateTopicPolicy;

/** The kinds of rule that hosted services have, for the topics whose names begin with "hosted". */
public final class HostedPolicy implements CreateTopicPolicy {
  private static final Set<String> EDITABLE =
      Set.of("cleanup.policy", "retention.ms", "retention.bytes", "segment.bytes", "min.insync.replicas");

  @Override
  public void validate(RequestMetadata topic) {
    if (!topic.topic().startsWith("hosted")) {
      return;
    }
    Map<String, String> settings = topic.configs();
    require(EDITABLE.containsAll(settings.keySet()), "a setting is not editable");
    require(Long.parseLong(settings.getOrDefault("segment.bytes", "52428800")) >= 52428800, "segments are too small");
    require(topic.replicationFactor() == 3, "the replication factor must be 3");
    require(topic.numPartitions() <= 8, "your plan allows 8 partitions");
  }

  private static void require(boolean holds, String reason) {
    if (!holds) {
      throw new PolicyViolationException(reason);
    }
  }

  @Override
  public void configure(Map<String, ?> settings) {}

  @Override
  public void close() {}
}
