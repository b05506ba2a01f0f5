package io.rangefeed.flink;

import io.rangefeed.Position;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.connector.source.SourceSplit;

/** A split: the keys of some prefixes whose hash modulo count is index, and the place up to which they have been emitted. */
record Partition(List<String> prefixes, int index, int count, Position place) implements SourceSplit {
  @Override
  public String splitId() {
    return index + "/" + count;
  }

  Partition at(Position later) {
    return new Partition(prefixes, index, count, later);
  }

  void write(DataOutput out) throws IOException {
    out.writeInt(prefixes.size());
    for (String prefix : prefixes) {
      out.writeUTF(prefix);
    }
    out.writeInt(index);
    out.writeInt(count);
    out.writeLong(place.ts());
    out.writeUTF(place.history());
  }

  static Partition read(DataInput in) throws IOException {
    List<String> prefixes = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      prefixes.add(in.readUTF());
    }
    return new Partition(prefixes, in.readInt(), in.readInt(), new Position(in.readLong(), in.readUTF()));
  }
}
