package io.anabranch.store.sst;

import io.anabranch.store.rocks.Span;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A block of values by name: a table's properties, or the list of its other special blocks. */
final class NamedBlock {
  private static final SecureRandom RANDOM = new SecureRandom();

  private final SortedMap<String, Encoder> values = new TreeMap<>();

  static NamedBlock read(BlockFile file, Format.Handle block) {
    var read = new NamedBlock();
    for (var entries = new BlockReader().load(file, block); entries.hasNext(); ) {
      entries.next();
      read.put(
          new String(entries.key(), 0, entries.keyLength(), StandardCharsets.UTF_8),
          new Encoder().bytes(entries.value(new Span()).copy().array()));
    }
    return read;
  }

  /** RocksDB keys its cache by these three properties, so they must be unique together. */
  NamedBlock newIdentity() {
    String session =
        RANDOM
            .ints(20, 0, Character.MAX_RADIX)
            .mapToObj(digit -> Integer.toString(digit, Character.MAX_RADIX))
            .collect(Collectors.joining());
    return text("rocksdb.creating.db.identity", "anabranch")
        .text("rocksdb.creating.session.identity", session.toUpperCase(Locale.ROOT))
        .number("rocksdb.original.file.number", 1);
  }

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
