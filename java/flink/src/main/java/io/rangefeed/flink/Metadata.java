package io.rangefeed.flink;

import java.util.Locale;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.types.DataType;

/** What a table's METADATA columns can have. */
enum Metadata {
  OP(DataTypes.STRING().notNull()),
  COMMIT_TS(DataTypes.BIGINT().notNull()),
  COMMIT_TIME(DataTypes.TIMESTAMP_LTZ(3).notNull()),
  BEFORE(DataTypes.BYTES());

  final DataType type;

  Metadata(DataType type) {
    this.type = type;
  }

  String key() {
    return name().toLowerCase(Locale.ROOT);
  }

  Object of(Write write) {
    return switch (this) {
      case OP -> StringData.fromString(write.op().name().toLowerCase(Locale.ROOT));
      case COMMIT_TS -> write.ts();
      case COMMIT_TIME -> TimestampData.fromEpochMillis(write.millis());
      case BEFORE -> write.before();
    };
  }
}
