package io.rangefeed.flink;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.functions.util.ListCollector;
import org.apache.flink.api.common.serialization.DeserializationSchema;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.metrics.MetricGroup;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.types.logical.DecimalType;
import org.apache.flink.table.types.logical.LogicalTypeFamily;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.UserCodeClassLoader;

/** Makes a table's row of a write: the column key, the fields that a format finds in the value, and then the metadata. */
final class RowDecoder implements Decoder<RowData> {
  static final String KEY = "key";

  private static final long serialVersionUID = 1;

  private final DeserializationSchema<RowData> format;
  private final List<Metadata> metadata;
  private final boolean upserts, textKey;
  private final int keyColumn;
  /** For each physical column, where the format's row has it. That of the key is null. */
  private final RowData.FieldGetter[] fields;

  RowDecoder(RowType columns, DeserializationSchema<RowData> format, List<Metadata> metadata, boolean upserts, boolean decimalsAsText) {
    this.format = format;
    this.metadata = metadata;
    this.upserts = upserts;
    keyColumn = columns.getFieldIndex(KEY);
    textKey = keyColumn >= 0 && columns.getTypeAt(keyColumn).is(LogicalTypeFamily.CHARACTER_STRING);
    fields = new RowData.FieldGetter[columns.getFieldCount()];
    for (int column = 0, field = 0; column < fields.length; column++) {
      if (decimalsAsText && columns.getTypeAt(column) instanceof DecimalType type) {
        fields[column] = exactDecimal(type, field++);
      } else if (column != keyColumn) {
        fields[column] = RowData.createFieldGetter(columns.getTypeAt(column), field++);
      }
    }
  }

  /** Reads a decimal from its text, and throws unless the column holds it exactly. */
  private static RowData.FieldGetter exactDecimal(DecimalType type, int field) {
    return row -> {
      if (row.isNullAt(field)) {
        return null;
      }
      BigDecimal number = new BigDecimal(row.getString(field).toString().strip()).stripTrailingZeros();
      if (number.scale() > type.getScale() || number.signum() != 0 && (long) number.precision() - number.scale() > type.getPrecision() - type.getScale()) {
        throw new ArithmeticException(row.getString(field) + " does not fit " + type + " exactly");
      }
      return DecimalData.fromBigDecimal(number, type.getPrecision(), type.getScale());
    };
  }

  @Override
  public void open(SourceReaderContext context) throws Exception {
    format.open(new DeserializationSchema.InitializationContext() {
      @Override
      public MetricGroup getMetricGroup() {
        return context.metricGroup();
      }

      @Override
      public UserCodeClassLoader getUserCodeClassLoader() {
        return context.getUserCodeClassLoader();
      }
    });
  }

  @Override
  public RowData decode(Write write) throws IOException {
    RowData value = write.value() == null ? null : parse(write);
    RowKind kind = !upserts ? RowKind.INSERT : value == null ? RowKind.DELETE : RowKind.UPDATE_AFTER;
    GenericRowData row = new GenericRowData(kind, fields.length + metadata.size());
    for (int column = 0; column < fields.length; column++) {
      if (column == keyColumn) {
        row.setField(column, textKey ? StringData.fromBytes(write.key()) : write.key());
      } else if (value != null) {
        try {
          row.setField(column, fields[column].getFieldOrNull(value));
        } catch (ArithmeticException | NumberFormatException cause) {
          throw new IOException(misfit(write), cause);
        }
      }
    }
    for (int i = 0; i < metadata.size(); i++) {
      row.setField(fields.length + i, metadata.get(i).of(write));
    }
    return row;
  }

  /** A value that gave no row would leave the key's earlier version in its place, so it fails the job. */
  private RowData parse(Write write) throws IOException {
    List<RowData> rows = new ArrayList<>(1);
    try {
      format.deserialize(write.value(), new ListCollector<>(rows));
    } catch (IOException | RuntimeException cause) {
      throw new IOException(misfit(write), cause);
    }
    if (rows.size() != 1 || rows.get(0) == null) {
      throw new IOException(misfit(write));
    }
    return rows.get(0);
  }

  private static String misfit(Write write) {
    return "the value of the key " + write.keyText() + " at " + write.ts() + " is not one row of the table's format and columns:"
        + " change the columns, or read the values whole with 'format' = 'raw'";
  }
}
