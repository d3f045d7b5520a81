package io.anabranch.store.sst;

import java.nio.charset.StandardCharsets;
import java.util.SortedMap;
import java.util.TreeMap;

/** A block of values by name: a table's properties, or the list of its other special blocks. */
final class NamedBlock {
  private final SortedMap<String, Encoder> values = new TreeMap<>();

  NamedBlock put(String name, Encoder value) {
    values.put(name, value);
    return this;
  }

  NamedBlock number(String name, long value) {
    return put(name, new Encoder().varint(value));
  }

  NamedBlock text(String name, String value) {
    return put(name, new Encoder().bytes(value.getBytes(StandardCharsets.UTF_8)));
  }

  void handle(String name, Format.Handle handle) {
    Encoder value = new Encoder();
    handle.write(value);
    put(name, value);
  }

  Format.Handle write(BlockOutput output) {
    BlockWriter writer = new BlockWriter(1);
    values.forEach((name, value) -> writer.add(name.getBytes(StandardCharsets.UTF_8), value));
    Encoder block = writer.finish();
    return output.add(block.array(), block.length());
  }
}
