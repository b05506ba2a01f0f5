package io.rangefeed.flink;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.util.function.BiConsumerWithException;
import org.apache.flink.util.function.FunctionWithException;

/** Stores a part of the source's state in Flink's checkpoints and savepoints, which later releases must go on reading. */
record StateFormat<T>(BiConsumerWithException<T, DataOutput, IOException> writer, FunctionWithException<DataInput, T, IOException> reader)
    implements SimpleVersionedSerializer<T> {
  private static final int VERSION = 1, USUAL_BYTES = 256;

  @Override
  public int getVersion() {
    return VERSION;
  }

  @Override
  public byte[] serialize(T state) throws IOException {
    DataOutputSerializer out = new DataOutputSerializer(USUAL_BYTES);
    writer.accept(state, out);
    return out.getCopyOfBuffer();
  }

  @Override
  public T deserialize(int version, byte[] bytes) throws IOException {
    if (version != VERSION) {
      throw new IOException("this state has format " + version + ", which a later release of rangefeed-flink wrote: use that release");
    }
    return reader.apply(new DataInputDeserializer(bytes));
  }
}
