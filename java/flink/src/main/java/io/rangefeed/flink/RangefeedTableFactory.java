package io.rangefeed.flink;

import static org.apache.flink.configuration.ConfigOptions.key;

import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.apache.flink.api.common.serialization.DeserializationSchema;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.catalog.Column;
import org.apache.flink.table.catalog.ResolvedSchema;
import org.apache.flink.table.catalog.WatermarkSpec;
import org.apache.flink.table.connector.format.DecodingFormat;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.factories.DeserializationFormatFactory;
import org.apache.flink.table.factories.DynamicTableSourceFactory;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.table.types.logical.LocalZonedTimestampType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.types.RowKind;

/** The connector rangefeed of Flink SQL. Its options are those of {@link RangefeedSource.Builder}. */
public final class RangefeedTableFactory implements DynamicTableSourceFactory {
  private static final ConfigOption<String> CAPTURE = text("capture"), CERTS = text("certs"), CONSUMER = text("consumer"), FROM = text("from"), UNTIL = text("until");
  /** Flink would trim the items of a list, and read brackets as YAML. */
  private static final ConfigOption<String> PREFIX = text("prefix");

  private static final ConfigOption<List<String>> ACCEPT_LOSS = key("accept-loss").stringType().asList().defaultValues();
  private static final ConfigOption<Integer> PARTITIONS = key("partitions").intType().noDefaultValue();
  private static final ConfigOption<Boolean> SNAPSHOT = key("snapshot").booleanType().defaultValue(true);

  private static ConfigOption<String> text(String name) {
    return key(name).stringType().noDefaultValue();
  }

  @Override
  public String factoryIdentifier() {
    return "rangefeed";
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of(CAPTURE, FactoryUtil.FORMAT);
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    return Set.of(CERTS, CONSUMER, FROM, UNTIL, PREFIX, ACCEPT_LOSS, PARTITIONS, SNAPSHOT);
  }

  @Override
  public DynamicTableSource createDynamicTableSource(Context context) {
    FactoryUtil.TableFactoryHelper helper = FactoryUtil.createTableFactoryHelper(this, context);
    DecodingFormat<DeserializationSchema<RowData>> format = helper.discoverDecodingFormat(DeserializationFormatFactory.class, FactoryUtil.FORMAT);
    helper.validate();
    require(format.getChangelogMode().containsOnly(RowKind.INSERT), "a value is one row, so give a format such as json or raw, and not one of changes");
    boolean isJson = helper.getOptions().get(FactoryUtil.FORMAT).equals("json");
    require(!isJson || !"false".equalsIgnoreCase(context.getCatalogTable().getOptions().get("json.decode.json-parser.enabled")),
        "without 'json.decode.json-parser.enabled', Flink would round a long decimal before the source can check it: leave that option out");
    ResolvedSchema schema = context.getCatalogTable().getResolvedSchema();
    check(schema);
    RangefeedSource.Builder source = builder(helper.getOptions());
    for (WatermarkSpec spec : schema.getWatermarkSpecs()) {
      source.ownWatermark = !isSourceWatermark(spec, schema);
      require(source.ownWatermark || schema.getPrimaryKey().isEmpty() || helper.getOptions().getOptional(FROM).isPresent(),
          "a table with a primary key and SOURCE_WATERMARK() needs 'from', since a join by time finds none of its rows before its snapshot: give all the job's tables the same");
    }
    if (schema.getColumns().stream().anyMatch(column -> has(column, Metadata.BEFORE))) {
      source.before();
    }
    return new RangefeedTable(source.settings(), context.getPhysicalRowDataType(), format, schema.getPrimaryKey().isPresent(), isJson);
  }

  private static RangefeedSource.Builder builder(ReadableConfig options) {
    RangefeedSource.Builder source = RangefeedSource.at(options.get(CAPTURE)).acceptLoss(options.get(ACCEPT_LOSS).toArray(String[]::new));
    options.getOptional(PREFIX).filter(all -> !all.isEmpty()).ifPresent(all -> {
      for (String prefix : all.split(";")) {
        require(!prefix.matches("(?s)|[\\s'\"].*|\\[.*,.*]"), "the prefix '" + prefix + "' is empty, or looks like a part of a list: put only a semicolon between prefixes, with no space, quotes or brackets");
        source.prefix(prefix);
      }
    });
    options.getOptional(CERTS).ifPresent(source::certs);
    options.getOptional(CONSUMER).ifPresent(source::consumer);
    options.getOptional(PARTITIONS).ifPresent(source::partitions);
    options.getOptional(FROM).ifPresent(time -> source.from(timestamp(time)));
    options.getOptional(UNTIL).ifPresent(time -> source.until(timestamp(time)));
    return options.get(SNAPSHOT) ? source : source.withoutSnapshot();
  }

  private static long timestamp(String time) {
    try {
      return time.matches("\\d+") ? Long.parseLong(time) : Timestamps.before(OffsetDateTime.parse(time).toInstant());
    } catch (DateTimeParseException | NumberFormatException | ArithmeticException unreadable) {
      throw new ValidationException("'" + time + "' is neither a timestamp of the cluster nor a time such as 2027-01-01T09:00:00Z", unreadable);
    }
  }

  /** Refuses the tables whose queries would be silently wrong. */
  private static void check(ResolvedSchema schema) {
    boolean upserts = schema.getPrimaryKey().isPresent();
    if (upserts) {
      require(schema.getPrimaryKey().get().getColumns().equals(List.of(RowDecoder.KEY)), "the primary key must be the column `key` alone, since a delete has nothing else");
    } else {
      require(schema.getColumns().stream().anyMatch(column -> has(column, Metadata.OP)),
          "declare `key` as the PRIMARY KEY for a table of each key's present row, or add `op STRING METADATA` for a table of all its changes");
    }
    for (Column column : schema.getColumns()) {
      LogicalType type = column.getDataType().getLogicalType();
      if (column.isPhysical() && column.getName().equals(RowDecoder.KEY)) {
        require(List.of(DataTypes.STRING().getLogicalType(), DataTypes.BYTES().getLogicalType()).contains(type.copy(true)), "the column `key` must be STRING or BYTES");
      } else if (column.isPhysical()) {
        require(type.isNullable(), "the column `" + column.getName() + "` cannot be NOT NULL, since a delete has no value");
      }
    }
  }

  /** Refuses a watermark that would make changes late. */
  private static boolean isSourceWatermark(WatermarkSpec spec, ResolvedSchema schema) {
    boolean ours = spec.getWatermarkExpression().asSummaryString().toUpperCase(Locale.ROOT).contains("SOURCE_WATERMARK");
    Column time = schema.getColumn(spec.getRowtimeAttribute()).orElseThrow();
    require(!ours || has(time, Metadata.COMMIT_TIME), "SOURCE_WATERMARK() follows the time of commits, so it suits only the metadata column commit_time");
    require(ours || !has(time, Metadata.COMMIT_TIME), "declare the watermark of commit_time as SOURCE_WATERMARK(), since any other drops the changes of a partition that is behind");
    require(!ours || time.getDataType().getLogicalType() instanceof LocalZonedTimestampType type && type.getPrecision() >= 3,
        "declare commit_time as TIMESTAMP_LTZ(3), since any other type shifts or cuts the time, and so drops changes as late");
    return ours;
  }

  private static boolean has(Column column, Metadata kind) {
    return column instanceof Column.MetadataColumn metadata && metadata.getMetadataKey().orElse(column.getName()).equals(kind.key());
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new ValidationException(otherwise);
    }
  }
}
