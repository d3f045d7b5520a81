package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.KeyRange;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rocksdb.*;

/** Writes that take effect together, and that their one thread can read before then. */
public final class Writes implements AutoCloseable {
  /** What a write buffer spends on an entry beside its key and value. */
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  private final Rocks rocks;
  private final WriteBatchWithIndex batch = new WriteBatchWithIndex(true);
  private long bytes;

  public Writes(Rocks rocks) {
    this.rocks = rocks;
  }

  /** Sets a key's value, or deletes it for null. */
  public void set(Space space, Bytes key, @Nullable Bytes value) {
    bytes += ENTRY_OVERHEAD_BYTES + key.length() + (value == null ? 0 : value.length());
    rocks.run(_ -> {
      if (value == null) {
        batch.delete(handle(space), space.stored(key));
      } else {
        batch.put(handle(space), space.stored(key), value.array());
      }
    });
  }

  public @Nullable Bytes get(Space space, Bytes key) {
    return rocks
        .call(db ->
            Rocks.found(
                batch.getFromBatchAndDB(db, handle(space), rocks.latest(), space.stored(key))))
        .orElse(null);
  }

  /** A key and its value. */
  public record Entry(Bytes key, Bytes value) {}

  /** Returns the lowest entry whose key starts with the prefix. */
  public @Nullable Entry first(Space space, Bytes prefix) {
    KeyRange range = KeyCodec.startingWith(prefix);
    ColumnFamilyHandle handle = handle(space);
    return rocks
        .call(db -> {
          try (Scan scan =
              new SpaceScan(
                  space.lowerBound(range),
                  space.upperBound(range),
                  SpaceScan.Order.FORWARD,
                  options ->
                      batch.newIteratorWithBase(handle, db.newIterator(handle, options), options),
                  _ -> {})) {
            return scan.next()
                ? Optional.of(new Entry(scan.key().copy(), scan.value().copy()))
                : Optional.<Entry>empty();
          }
        })
        .orElse(null);
  }

  private ColumnFamilyHandle handle(Space space) {
    return rocks.families().handle(space.family());
  }

  /** Applies the writes, and returns about how much write buffer they took. */
  public long commit() {
    rocks.write(batch);
    return bytes;
  }

  public void clear() {
    rocks.run(_ -> batch.clear());
    bytes = 0;
  }

  @Override
  public void close() {
    batch.close();
  }
}
