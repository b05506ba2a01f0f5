import io.debezium.transforms.ExtractNewRecordState;
import java.time.Duration;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.connect.data.ConnectSchema;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Does to each record what a Kafka Connect worker does before a sink connector sees it: JsonConverter,
 * and then ExtractNewRecordState, both with their defaults. The arguments are a broker and some
 * topics. It prints each record's topic, key and value, with tabs between.
 */
public final class Connect {
  public static void main(String[] args) throws Exception {
    JsonConverter keys = new JsonConverter();
    JsonConverter values = new JsonConverter();
    keys.configure(Map.of(), true);
    values.configure(Map.of(), false);
    Map<String, Object> settings =
        Map.of("bootstrap.servers", args[0], "isolation.level", "read_committed", "auto.offset.reset", "earliest");
    try (ExtractNewRecordState<SinkRecord> unwrap = new ExtractNewRecordState<>();
        KafkaConsumer<byte[], byte[]> consumer =
            new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      unwrap.configure(Map.of());
      List<TopicPartition> partitions =
          List.of(args).subList(1, args.length).stream()
              .flatMap(topic -> consumer.partitionsFor(topic).stream())
              .map(p -> new TopicPartition(p.topic(), p.partition()))
              .toList();
      consumer.assign(partitions);
      Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
      while (partitions.stream().anyMatch(p -> consumer.position(p) < ends.get(p))) {
        for (ConsumerRecord<byte[], byte[]> r : consumer.poll(Duration.ofMillis(100))) {
          SchemaAndValue key = convert(keys, r.topic(), r.key());
          SchemaAndValue value = convert(values, r.topic(), r.value());
          SinkRecord out =
              unwrap.apply(
                  new SinkRecord(r.topic(), r.partition(), key.schema(), key.value(), value.schema(), value.value(), r.offset()));
          if (out != null) {
            System.out.println(r.topic() + "\t" + show(out.key()) + "\t" + show(out.value()));
          }
        }
      }
    }
  }

  private static SchemaAndValue convert(JsonConverter converter, String topic, byte[] data) {
    SchemaAndValue converted = converter.toConnectData(topic, data);
    if (converted.value() != null) {
      ConnectSchema.validateValue(converted.schema(), converted.value());
      // Only this checks that a decimal has its schema's scale, as connectors that write it demand.
      converter.fromConnectData(topic, converted.schema(), converted.value());
    }
    return converted;
  }

  /** Shows the fields that are not null, and the class of each that is not a string. */
  private static String show(Object value) {
    if (value instanceof Struct struct) {
      StringJoiner fields = new StringJoiner(" ");
      for (Field field : struct.schema().fields()) {
        if (struct.get(field) != null) {
          fields.add(field.name() + "=" + show(struct.get(field)));
        }
      }
      return fields.toString();
    } else if (value instanceof byte[] bytes) {
      return "bytes:" + Base64.getEncoder().encodeToString(bytes);
    } else if (value instanceof Date date) {
      return "Date:" + date.toInstant();
    } else if (value == null || value instanceof String) {
      return String.valueOf(value);
    }
    return value.getClass().getSimpleName() + ":" + value;
  }
}
