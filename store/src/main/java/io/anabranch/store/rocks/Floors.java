package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Remembers, for some prefixes, a key below which they have no entry. A search walks over deleted
 * keys until they are compacted, so taking the lowest of N keys N times would otherwise cost N
 * squared. No prefix of a space may start with another.
 */
final class Floors {
  private static final long MOST_BYTES = 4 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final Map<Space, NavigableMap<Bytes, Bytes>> floors = new HashMap<>();
  private long bytes;

  /** Returns the key from which to search a prefix. */
  Bytes of(Space space, Bytes prefix) {
    NavigableMap<Bytes, Bytes> known = floors.get(space);
    return known == null ? prefix : known.getOrDefault(prefix, prefix);
  }

  void raise(Space space, Bytes prefix, Bytes floor) {
    if (bytes > MOST_BYTES) {
      clear();
    }
    Bytes earlier = floors.computeIfAbsent(space, _ -> new TreeMap<>()).put(prefix, floor);
    bytes +=
        floor.length()
            + (earlier == null ? ENTRY_OVERHEAD_BYTES + prefix.length() : -earlier.length());
  }

  /** Takes note of a key that gets an entry. */
  void added(Space space, Bytes key) {
    NavigableMap<Bytes, Bytes> known = floors.isEmpty() ? null : floors.get(space);
    Map.Entry<Bytes, Bytes> floor = known == null ? null : known.floorEntry(key);
    if (floor != null && key.compareTo(floor.getValue()) < 0) {
      raise(space, floor.getKey(), key);
    }
  }

  void clear() {
    floors.clear();
    bytes = 0;
  }
}
