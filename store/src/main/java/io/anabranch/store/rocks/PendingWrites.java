package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one batch to one space. Most are never read back and come nearly in order, so they
 * are only listed, and are put in a map when somebody looks.
 */
final class PendingWrites {
  /** An empty value deletes its key. */
  private final List<Map.Entry<Bytes, Optional<Bytes>>> listed = new ArrayList<>();

  private final NavigableMap<Bytes, Optional<Bytes>> mapped = new TreeMap<>();

  void add(Bytes key, @Nullable Bytes value) {
    listed.add(Map.entry(key, Optional.ofNullable(value)));
  }

  NavigableMap<Bytes, Optional<Bytes>> byKey() {
    listed.forEach(write -> mapped.put(write.getKey(), write.getValue()));
    listed.clear();
    return mapped;
  }

  /** Gives the last write of each key, in key order. */
  void forEach(BiConsumer<Bytes, Optional<Bytes>> action) {
    if (!mapped.isEmpty()) {
      byKey().forEach(action);
      return;
    }
    // The sort is stable, so the last of equal keys is the latest.
    listed.sort(Map.Entry.comparingByKey());
    for (int i = 0; i < listed.size(); i++) {
      Bytes key = listed.get(i).getKey();
      if (i + 1 == listed.size() || !key.equals(listed.get(i + 1).getKey())) {
        action.accept(key, listed.get(i).getValue());
      }
    }
  }
}
