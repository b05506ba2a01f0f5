package io.rangefeed.flink;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.serialization.DeserializationSchema;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.format.DecodingFormat;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.table.connector.source.SourceProvider;
import org.apache.flink.table.connector.source.abilities.SupportsReadingMetadata;
import org.apache.flink.table.connector.source.abilities.SupportsSourceWatermark;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.DecimalType;
import org.apache.flink.table.types.logical.RowType;

/** A table of Flink SQL. With upserts it has each key's present row, and otherwise a row for each write. */
final class RangefeedTable implements ScanTableSource, SupportsReadingMetadata, SupportsSourceWatermark {
  private final Settings settings;
  private final DataType columns;
  private final DecodingFormat<DeserializationSchema<RowData>> format;
  private final boolean upserts;
  /** The format is JSON, which rounds a decimal, and takes one that is too large for null. */
  private final boolean decimalsAsText;

  private List<Metadata> metadata = List.of();
  private DataType produced;

  RangefeedTable(Settings settings, DataType columns, DecodingFormat<DeserializationSchema<RowData>> format, boolean upserts, boolean decimalsAsText) {
    this.settings = settings;
    this.columns = columns;
    this.format = format;
    this.upserts = upserts;
    this.decimalsAsText = decimalsAsText;
    produced = columns;
  }

  @Override
  public ChangelogMode getChangelogMode() {
    return upserts ? ChangelogMode.upsert() : ChangelogMode.insertOnly();
  }

  @Override
  public ScanRuntimeProvider getScanRuntimeProvider(ScanContext context) {
    RowType row = (RowType) columns.getLogicalType();
    List<DataTypes.Field> fields = DataType.getFields(columns).stream()
        .filter(field -> !field.getName().equals(RowDecoder.KEY))
        .map(field -> decimalsAsText && field.getDataType().getLogicalType() instanceof DecimalType ? DataTypes.FIELD(field.getName(), DataTypes.STRING()) : field)
        .toList();
    RowDecoder decoder = new RowDecoder(row, format.createRuntimeDecoder(context, DataTypes.ROW(fields).notNull()), metadata, upserts, decimalsAsText);
    return SourceProvider.of(new RangefeedSource<>(settings, decoder, context.createTypeInformation(produced)));
  }

  @Override
  public Map<String, DataType> listReadableMetadata() {
    Map<String, DataType> all = new LinkedHashMap<>();
    Arrays.stream(Metadata.values()).forEach(kind -> all.put(kind.key(), kind.type));
    return all;
  }

  @Override
  public void applyReadableMetadata(List<String> keys, DataType producedType) {
    metadata = keys.stream().flatMap(key -> Arrays.stream(Metadata.values()).filter(kind -> kind.key().equals(key))).toList();
    produced = producedType;
  }

  /** The source always emits its watermarks. */
  @Override
  public void applySourceWatermark() {}

  @Override
  public DynamicTableSource copy() {
    RangefeedTable copy = new RangefeedTable(settings, columns, format, upserts, decimalsAsText);
    copy.metadata = metadata;
    copy.produced = produced;
    return copy;
  }

  @Override
  public String asSummaryString() {
    return "Rangefeed " + settings.prefixes();
  }
}
