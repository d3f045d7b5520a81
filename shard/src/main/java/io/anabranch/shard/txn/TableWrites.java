package io.anabranch.shard.txn;

import com.google.common.collect.Iterables;
import io.anabranch.base.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest version of each row that a transaction wrote in one table. A load mostly writes rising
 * keys and never looks back, so those are only listed, and are put in a map when somebody does.
 */
final class TableWrites {
  private final NavigableMap<Bytes, WriteSet.Write> mapped = new TreeMap<>();

  /** In key order, and above every key of the map. */
  private final List<WriteSet.Write> listed = new ArrayList<>();

  private @Nullable Bytes highest;

  WriteSet.@Nullable Write find(Bytes key) {
    return isAboveAll(key) ? null : byKey().get(key);
  }

  void put(WriteSet.Write write) {
    Bytes key = write.change().key();
    if (isAboveAll(key)) {
      listed.add(write);
      highest = key;
    } else {
      byKey().put(key, write);
    }
  }

  NavigableMap<Bytes, WriteSet.Write> byKey() {
    listed.forEach(write -> mapped.put(write.change().key(), write));
    listed.clear();
    return mapped;
  }

  Iterable<WriteSet.Write> inKeyOrder() {
    return Iterables.concat(mapped.values(), listed);
  }

  private boolean isAboveAll(Bytes key) {
    return highest == null || key.compareTo(highest) > 0;
  }
}
