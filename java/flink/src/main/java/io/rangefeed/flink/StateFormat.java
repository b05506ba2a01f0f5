package io.rangefeed.flink;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.util.function.BiConsumerWithException;
import org.apache.flink.util.function.BiFunctionWithException;

/** Stores a part of the source's state in Flink's checkpoints and savepoints, which later releases must go on reading. */
record StateFormat<T>(int version, BiConsumerWithException<T, DataOutput, IOException> writer, BiFunctionWithException<DataInput, Integer, T, IOException> reader)
    implements SimpleVersionedSerializer<T> {
  private static final int USUAL_BYTES = 256;

  @Override
  public int getVersion() {
    return version;
  }

  @Override
  public byte[] serialize(T state) throws IOException {
    DataOutputSerializer out = new DataOutputSerializer(USUAL_BYTES);
    writer.accept(state, out);
    return out.getCopyOfBuffer();
  }

  @Override
  public T deserialize(int written, byte[] bytes) throws IOException {
    if (written > version) {
      throw new IOException("this state has format " + written + ", which a later release of rangefeed-flink wrote: use that release");
    }
    return reader.apply(new DataInputDeserializer(bytes), written);
  }
}
