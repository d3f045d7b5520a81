package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.KeyRange;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.WriteBatch;

/**
 * Writes that take effect together, and that their one thread can read before then. They reach
 * RocksDB in key order, in which its write buffer finds each place from the last, and only once for
 * each key.
 */
public final class Writes {
  /** What a write buffer spends on an entry beside its key and value. */
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  private final Rocks rocks;

  /** An empty value deletes its key. */
  private final Map<Space, NavigableMap<Bytes, Optional<Bytes>>> pending = new HashMap<>();

  public Writes(Rocks rocks) {
    this.rocks = rocks;
  }

  /** Sets a key's value, or deletes it for null. */
  public void set(Space space, Bytes key, @Nullable Bytes value) {
    pending.computeIfAbsent(space, _ -> new TreeMap<>()).put(key, Optional.ofNullable(value));
  }

  public @Nullable Bytes get(Space space, Bytes key) {
    Optional<Bytes> written = pendingIn(space).get(key);
    return written == null ? rocks.get(space, key) : written.orElse(null);
  }

  /** A key and its value. */
  public record Entry(Bytes key, Bytes value) {}

  /** Returns the lowest entry whose key starts with the prefix. */
  public @Nullable Entry first(Space space, Bytes prefix) {
    NavigableMap<Bytes, Optional<Bytes>> written = pendingIn(space);
    Bytes end = KeyCodec.startingWith(prefix).to();
    Optional<Entry> own =
        (end == null ? written.tailMap(prefix) : written.subMap(prefix, end))
            .entrySet().stream()
                .flatMap(entry ->
                    entry.getValue().map(value -> new Entry(entry.getKey(), value)).stream())
                .findFirst();
    KeyRange below = new KeyRange(prefix, own.isPresent() ? own.get().key() : end);
    return rocks
        .call(db -> {
          try (Scan scan =
              rocks.scan(db, space.family(), space.lowerBound(below), space.upperBound(below))) {
            while (scan.next()) {
              Bytes key = scan.key().copy();
              if (!written.containsKey(key)) {
                return Optional.of(new Entry(key, scan.value().copy()));
              }
            }
            return own;
          }
        })
        .orElse(null);
  }

  private NavigableMap<Bytes, Optional<Bytes>> pendingIn(Space space) {
    return pending.getOrDefault(space, Collections.emptyNavigableMap());
  }

  /** Applies the writes, and returns about how much write buffer they took. */
  public long commit() {
    return rocks.call(db -> {
      try (WriteBatch batch = new WriteBatch()) {
        for (var space : pending.entrySet()) {
          ColumnFamilyHandle family = rocks.families().handle(space.getKey().family());
          for (var write : space.getValue().entrySet()) {
            byte[] key = space.getKey().stored(write.getKey());
            if (write.getValue().isPresent()) {
              batch.put(family, key, write.getValue().get().array());
            } else {
              batch.delete(family, key);
            }
          }
        }
        db.write(rocks.unlogged(), batch);
        return batch.getDataSize() + (long) ENTRY_OVERHEAD_BYTES * batch.count();
      } finally {
        clear();
      }
    });
  }

  public void clear() {
    pending.clear();
  }
}
