package io.anabranch.branching.support;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.store.Batch;
import io.anabranch.store.StoreReader;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** A typed value among the store's meta keys. A role's keys start with 'r'. */
public record MetaKey<T>(Bytes key, Class<T> type) {
  public static <T> MetaKey<T> named(String name, Class<T> type) {
    return new MetaKey<>(Bytes.utf8("r/" + name + "/"), type);
  }

  /** Returns one of a numbered family of keys. */
  public MetaKey<T> at(long number) {
    return new MetaKey<>(
        Bytes.wrap(
            ByteBuffer.allocate(key.length() + Long.BYTES)
                .put(key.array())
                .putLong(number)
                .array()),
        type);
  }

  public Optional<T> read(StoreReader store) {
    return Optional.ofNullable(store.meta(key)).map(this::decode);
  }

  /** Returns the whole family, by number. */
  public NavigableMap<Long, T> readAll(StoreReader store) {
    NavigableMap<Long, T> values = new TreeMap<>();
    try (RowCursor cursor = store.scanMeta(new KeyRange(at(0).key, at(Long.MAX_VALUE).key))) {
      while (cursor.next()) {
        values.put(
            ByteBuffer.wrap(cursor.key().array()).getLong(key.length()), decode(cursor.value()));
      }
    }
    return values;
  }

  public T decode(Bytes value) {
    return Wire.decode(type, value);
  }

  public void write(Batch batch, T value) {
    batch.putMeta(key, Wire.encode(type, value));
  }

  public void delete(Batch batch) {
    batch.deleteMeta(key);
  }
}
