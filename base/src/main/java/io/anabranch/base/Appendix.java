package io.anabranch.base;

import com.google.common.hash.HashCode;
import java.util.HashMap;
import java.util.Map;

/**
 * The long {@link Appended} records of one value. They follow its bytes, each once and with its
 * length, and four last bytes give the length of them all. A value without any has no appendix.
 *
 * <p>A place refers to its record by hash, not by number, so the bytes of each part of a value are
 * the same wherever it stands. Keeping, sharing and sorting those bytes all rely on that.
 */
final class Appendix {
  /** A shorter record stays in its place, where it costs little more than a hash would. */
  static final int LEAST_BYTES = 128;

  static final int HASH_BYTES = 32;
  private static final int LENGTH_BYTES = 4;

  private final Map<HashCode, Bytes> records = new HashMap<>();

  void add(HashCode hash, Bytes record) {
    records.put(hash, record);
  }

  void addAll(Appendix other) {
    records.putAll(other.records);
  }

  int recordBytes() {
    return records.values().stream().mapToInt(Bytes::length).sum();
  }

  void writeTo(WireOutput out) {
    int start = out.length();
    records.values().stream().sorted().forEachOrdered(record -> out.run(record.array()));
    out.fixed(out.length() - start, LENGTH_BYTES);
  }

  /** Takes the appendix off the end of an input, and returns its records by their hashes. */
  static Map<HashCode, WireInput> cutFrom(WireInput in) {
    WireInput all = in.cutEnd(in.cutEnd(LENGTH_BYTES).fixed(LENGTH_BYTES));
    Map<HashCode, WireInput> records = new HashMap<>();
    while (!all.isAtEnd()) {
      WireInput record = all.slice();
      records.put(all.hashSince(record.position()), record);
    }
    return records;
  }
}
