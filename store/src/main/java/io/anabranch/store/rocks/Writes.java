package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.PackedEntries;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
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

  /** A value of this size is not copied on the heap, which the copies would crowd. */
  private static final int LARGE_VALUE_BYTES = 1 << 20;

  private static final int LARGE_PACKED_BYTES = 4 << 20;

  /** Takes one write. A null value deletes its key. */
  interface Visitor {
    void visit(Space space, Bytes key, @Nullable Bytes value);
  }

  private record Write(Space space, Bytes key, List<Bytes> pieces) {
    Bytes joined() {
      return pieces.size() == 1
          ? pieces.getFirst()
          : pieces.stream().reduce(Keys::join).orElseThrow();
    }
  }

  /** Writes as RocksDB takes them. */
  public record Encoded(Bytes records, int count) {}

  /** Says that writes cannot be worked out {@link #ahead}. */
  public static final class NotAhead extends RuntimeException {
    public NotAhead() {
      super(null, null, false, false);
    }
  }

  private record Packed(Space space, PackedEntries entries) {
    /** Only very large rows make a piece so long. */
    boolean isLarge() {
      return entries.packed().length() >= LARGE_PACKED_BYTES;
    }
  }

  private final Rocks rocks;

  private final Map<Space, PendingWrites> pending = new HashMap<>();

  private final Floors floors = new Floors();
  private final List<Write> large = new ArrayList<>();
  private final List<Packed> packed = new ArrayList<>();

  /** A large piece and all after it, since a later one may set the same key. */
  private final List<Packed> packedOffHeap = new ArrayList<>();

  private final boolean ahead;
  private final @Nullable List<Miss> misses;
  private long storedReads;
  private @Nullable Encoded first;
  private long treeBytes;
  private long expectedBytes;

  public Writes(Rocks rocks) {
    this(rocks, false, null);
  }

  private Writes(Rocks rocks, boolean ahead, @Nullable List<Miss> misses) {
    this.misses = misses;
    this.rocks = rocks;
    this.ahead = ahead;
  }

  /** Returns writes that are only to be {@linkplain #encode encoded}, and refuse every read. */
  public static Writes ahead(Rocks rocks) {
    return new Writes(rocks, true, null);
  }

  /** Returns writes that are never committed. A read that misses is listed, and finds nothing. */
  public static Writes rehearsed(Rocks rocks, List<Miss> misses) {
    return new Writes(rocks, false, misses);
  }

  /** Returns how often it has ever read what is stored of a tree or its before-images. */
  public long storedReads() {
    return storedReads;
  }

  private <T> @Nullable T stored(Space space, Supplier<@Nullable T> read) {
    storedReads += space.isFixed() ? 0 : 1;
    if (misses == null) {
      return read.get();
    }
    try {
      return rocks.reads().fromMemory(() -> Optional.ofNullable(read.get())).orElse(null);
    } catch (Miss miss) {
      misses.add(miss);
      return null;
    }
  }

  /** Returns the writes so far for {@link #addFirst}, unless any value is very large. */
  public Encoded encode() {
    Encoded encoded = rocks.call(_ -> encoder().toEncoded());
    if (!large.isEmpty() || !packedOffHeap.isEmpty()) {
      throw new NotAhead();
    }
    return encoded;
  }

  /** Adds writes that take effect before all others, and that no read sees until the commit. */
  public void addFirst(Encoded encoded) {
    first = encoded;
    expectedBytes += encoded.records().length();
    forgetSearches();
  }

  private void requireReadable() {
    if (ahead) {
      throw new NotAhead();
    }
  }

  /** Sets a key's value, or deletes it for null. */
  public void set(Space space, Bytes key, @Nullable Bytes value) {
    pending.computeIfAbsent(space, _ -> new PendingWrites()).add(key, value);
    int valueBytes = value == null || value.length() >= LARGE_VALUE_BYTES ? 0 : value.length();
    expectedBytes += BatchEncoder.USUAL_FRAMING_BYTES + key.length() + valueBytes;
    if (value != null) {
      floors.added(space, key);
    }
    if (!space.isFixed()) {
      treeBytes += HEAP_OVERHEAD_BYTES + key.length() + (value == null ? 0 : value.length());
    }
  }

  /** Sets a key of a fixed space that has no value yet and is not searched for or set again. */
  public void setOnce(Space space, Bytes key, List<Bytes> pieces) {
    Write write = new Write(space, key, pieces);
    if (pieces.size() == 1) {
      set(space, key, write.joined());
    } else {
      large.add(write);
    }
  }

  /** Sets keys of a space that is written in no other way, and not read before the commit. */
  public void setAll(Space space, PackedEntries entries) {
    var some = new Packed(space, entries);
    if (some.isLarge() || !packedOffHeap.isEmpty()) {
      packedOffHeap.add(some);
      return;
    }
    packed.add(some);
    expectedBytes += entries.packed().length() * 9L / 8;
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
    requireReadable();
    for (Write write : large) {
      if (write.space().equals(space) && write.key().equals(key)) {
        return write.joined();
      }
    }
    Optional<Bytes> written = pendingIn(space).get(key);
    return written == null ? stored(space, () -> rocks.get(space, key)) : written.orElse(null);
  }

  /** A key and its value. */
  public record Entry(Bytes key, Bytes value) {}

  /**
   * Returns the lowest entry whose key starts with the prefix. No prefix that is asked of a space
   * may start with another, and nobody else may add keys to it.
   */
  public @Nullable Entry first(Space space, Bytes prefix) {
    requireReadable();
    Bytes floor = floors.of(space, prefix);
    Bytes end = KeyCodec.startingWith(prefix).to();
    Entry first = first(space, new KeyRange(floor, end));
    if (first != null) {
      floors.raise(space, prefix, first.key());
    } else if (end != null && !floor.equals(prefix)) {
      floors.raise(space, prefix, end);
    }
    return first;
  }

  /** Looks at the pending writes and the stored keys between them in turn, and no further. */
  public @Nullable Entry first(Space space, KeyRange range) {
    NavigableMap<Bytes, Optional<Bytes>> written = pendingIn(space);
    Bytes from = range.from();
    for (var write :
        (range.to() == null ? written.tailMap(from) : written.subMap(from, range.to()))
            .entrySet()) {
      Bytes key = write.getKey();
      Entry stored = key.equals(from) ? null : firstStored(space, new KeyRange(from, key));
      if (stored != null) {
        return stored;
      }
      if (write.getValue().isPresent()) {
        return new Entry(key, write.getValue().get());
      }
      from = Keys.after(key);
    }
    return firstStored(space, new KeyRange(from, range.to()));
  }

  /** Returns whether no stored key starts with any of some rising prefixes. */
  public boolean storesNone(Space space, List<Bytes> prefixes) {
    storedReads++;
    // A cold store's rehearsal has fetched only what the seeks one by one need.
    int shown = rocks.reads().isCold() ? 0 : Absences.count(rocks, space, prefixes);
    return prefixes.stream()
        .skip(shown)
        .allMatch(prefix -> firstStored(space, KeyCodec.startingWith(prefix)) == null);
  }

  private @Nullable Entry firstStored(Space space, KeyRange range) {
    return stored(space, () -> seek(space, range));
  }

  private @Nullable Entry seek(Space space, KeyRange range) {
    return rocks
        .call(db -> {
          try (Scan scan =
              rocks.scan(db, space.family(), space.lowerBound(range), space.upperBound(range))) {
            return scan.next()
                ? Optional.of(new Entry(scan.key().copy(), scan.value().copy()))
                : Optional.<Entry>empty();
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
      try (WriteBatch batch = encoder().finish()) {
        packedOffHeap.forEach(some -> addOffHeap(batch, some));
        for (Write write : large) {
          addOffHeap(batch, write);
        }
        db.write(rocks.unlogged(), batch);
        pending.clear();
        return batch.getDataSize() + (long) ENTRY_OVERHEAD_BYTES * batch.count();
      } finally {
        clear();
      }
    });
  }

  private void addOffHeap(WriteBatch batch, Packed some) {
    some.entries()
        .forEach((array, keyFrom, keyLength, valueFrom, valueLength) ->
            Failures.run(() ->
                addOffHeap(
                    batch,
                    some.space(),
                    Bytes.wrap(Arrays.copyOfRange(array, keyFrom, keyFrom + keyLength)),
                    List.of(ByteBuffer.wrap(array, valueFrom, valueLength)))));
  }

  private void addOffHeap(WriteBatch batch, Write write) throws RocksDBException {
    addOffHeap(
        batch,
        write.space(),
        write.key(),
        write.pieces().stream().map(piece -> ByteBuffer.wrap(piece.array())).toList());
  }

  private void addOffHeap(WriteBatch batch, Space space, Bytes rowKey, List<ByteBuffer> pieces)
      throws RocksDBException {
    try (Arena arena = Arena.ofConfined()) {
      byte[] key = space.stored(rowKey);
      ByteBuffer value =
          arena.allocate(pieces.stream().mapToLong(ByteBuffer::remaining).sum()).asByteBuffer();
      pieces.forEach(value::put);
      batch.put(
          rocks.families().handle(space.family()),
          arena.allocate(key.length).asByteBuffer().put(key).flip(),
          value.flip());
    }
  }

  /** Encodes all but the large values, which it adds to their list. */
  private BatchEncoder encoder() {
    var encoder = new BatchEncoder(expectedBytes);
    if (first != null) {
      encoder.addAll(first);
    }
    for (Packed some : packed) {
      encoder.addAll(
          rocks.families().handle(some.space().family()).getID(),
          some.space().slot(),
          some.entries());
    }
    pending.forEach((space, writes) -> {
      int family = rocks.families().handle(space.family()).getID();
      writes.forEach((key, value) -> {
        if (value.isPresent() && value.get().length() >= LARGE_VALUE_BYTES) {
          large.add(new Write(space, key, List.of(value.get())));
        } else {
          encoder.add(family, space.slot(), key, value.orElse(null));
        }
      });
    });
    return encoder;
  }

  /** Drops the writes that were not committed. */
  public void clear() {
    if (!pending.isEmpty()) {
      forgetSearches();
    }
    pending.clear();
    large.clear();
    packed.clear();
    packedOffHeap.clear();
    first = null;
    expectedBytes = 0;
    treeBytes = 0;
  }

  /** Forgets what searches have found, since deletions that they passed are being taken back. */
  public void forgetSearches() {
    floors.clear();
  }
}
