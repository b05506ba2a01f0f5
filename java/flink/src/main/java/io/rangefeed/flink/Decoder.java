package io.rangefeed.flink;

import java.io.IOException;
import java.io.Serializable;
import org.apache.flink.api.connector.source.SourceReaderContext;

/** Makes a source's record of a write. Each reader has a copy of its own. */
interface Decoder<T> extends Serializable {
  default void open(SourceReaderContext context) throws Exception {}

  T decode(Write write) throws IOException;
}
