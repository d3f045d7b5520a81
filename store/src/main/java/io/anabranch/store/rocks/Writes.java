package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.KeyRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rocksdb.WriteBatch;

/**
 * Writes that take effect together, and that their one thread can read before then. They reach
 * RocksDB in key order, in which its write buffer finds each place from the last, and only once for
 * each key.
 */
public final class Writes {
  /** What a write buffer spends on an entry beside its key and value. */
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  /** What a pending write takes on the heap beside its key and value. */
  private static final int HEAP_OVERHEAD_BYTES = 160;

  /** RocksDB reads a value of this size where it lies, since copies would crowd the heap. */
  private static final int LARGE_VALUE_BYTES = 1 << 20;

  /** Takes one write. A null value deletes its key. */
  interface Visitor {
    void visit(Space space, Bytes key, @Nullable Bytes value);
  }

  private record Write(Space space, Bytes key, Bytes value) {}

  private final Rocks rocks;

  private final Map<Space, PendingWrites> pending = new HashMap<>();

  private long treeBytes;

  public Writes(Rocks rocks) {
    this.rocks = rocks;
  }

  /** Sets a key's value, or deletes it for null. */
  public void set(Space space, Bytes key, @Nullable Bytes value) {
    pending.computeIfAbsent(space, _ -> new PendingWrites()).add(key, value);
    if (!space.isFixed()) {
      treeBytes += HEAP_OVERHEAD_BYTES + key.length() + (value == null ? 0 : value.length());
    }
  }

  /** Returns about how much heap the writes to trees and before-images take. */
  public long treeBytes() {
    return treeBytes;
  }

  /** Removes the writes to trees and before-images, and gives them to the visitor. */
  void takeFromTrees(Visitor visitor) {
    // A build may read a table's files at any time, and needs an image for every write in them.
    List<Space> spaces =
        pending.keySet().stream()
            .filter(space -> !space.isFixed())
            .sorted(Comparator.comparingLong(Space::family).thenComparingLong(Space::slot))
            .toList();
    for (Space space : spaces) {
      Objects.requireNonNull(pending.remove(space))
          .forEach((key, value) -> visitor.visit(space, key, value.orElse(null)));
    }
    treeBytes = 0;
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
    PendingWrites writes = pending.get(space);
    return writes == null ? Collections.emptyNavigableMap() : writes.byKey();
  }

  /** Applies the writes, and returns about how much write buffer they took. */
  public long commit() {
    return rocks.call(db -> {
      List<Write> large = new ArrayList<>();
      try (WriteBatch batch = encoded(large)) {
        for (Write write : large) {
          batch.put(
              rocks.families().handle(write.space().family()),
              write.space().stored(write.key()),
              write.value().array());
        }
        db.write(rocks.unlogged(), batch);
        return batch.getDataSize() + (long) ENTRY_OVERHEAD_BYTES * batch.count();
      } finally {
        clear();
      }
    });
  }

  private WriteBatch encoded(List<Write> leftOut) {
    var encoder = new BatchEncoder();
    pending.forEach((space, writes) -> {
      int family = rocks.families().handle(space.family()).getID();
      writes.forEach((key, value) -> {
        if (value.isPresent() && value.get().length() >= LARGE_VALUE_BYTES) {
          leftOut.add(new Write(space, key, value.get()));
        } else {
          encoder.add(family, space.slot(), key, value.orElse(null));
        }
      });
    });
    return encoder.finish();
  }

  public void clear() {
    pending.clear();
    treeBytes = 0;
  }
}
