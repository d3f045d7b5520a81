package io.anabranch.shard.state;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.store.Batch;
import io.anabranch.store.StoreReader;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A small map in the store's meta keys, mirrored in memory. */
public final class MetaTable<K, V> {
  private final byte prefix;
  private final Class<K> keyType;
  private final Class<V> valueType;
  private final UnaryOperator<V> mirrored;
  private final Map<K, V> entries = new LinkedHashMap<>();

  MetaTable(char prefix, Class<K> keyType, Class<V> valueType) {
    this(prefix, keyType, valueType, UnaryOperator.identity());
  }

  /** Makes a table that mirrors only a part of each value. {@link #read} gives the whole. */
  MetaTable(char prefix, Class<K> keyType, Class<V> valueType, UnaryOperator<V> mirrored) {
    this.mirrored = mirrored;
    this.prefix = (byte) prefix;
    this.keyType = keyType;
    this.valueType = valueType;
  }

  public @Nullable V get(K key) {
    return entries.get(key);
  }

  public Map<K, V> all() {
    return Collections.unmodifiableMap(entries);
  }

  /** Returns the stored value of a key that the table has. */
  V read(StoreReader store, K key) {
    return Wire.decode(valueType, Objects.requireNonNull(store.meta(storedKey(key))));
  }

  void load(StoreReader store) {
    entries.clear();
    var range =
        new KeyRange(Bytes.wrap(new byte[] {prefix}), Bytes.wrap(new byte[] {(byte) (prefix + 1)}));
    try (RowCursor cursor = store.scanMeta(range)) {
      while (cursor.next()) {
        byte[] key = cursor.key().array();
        entries.put(
            Wire.decode(keyType, key, 1, key.length - 1),
            mirrored.apply(Wire.decode(valueType, cursor.value())));
      }
    }
  }

  void put(Batch batch, K key, V value) {
    entries.put(key, mirrored.apply(value));
    batch.putMeta(storedKey(key), Wire.encode(valueType, value));
  }

  void remove(Batch batch, K key) {
    if (entries.remove(key) != null) {
      batch.deleteMeta(storedKey(key));
    }
  }

  private Bytes storedKey(K key) {
    byte[] encoded = Wire.encode(keyType, key).array();
    var stored = new byte[encoded.length + 1];
    stored[0] = prefix;
    System.arraycopy(encoded, 0, stored, 1, encoded.length);
    return Bytes.wrap(stored);
  }
}
