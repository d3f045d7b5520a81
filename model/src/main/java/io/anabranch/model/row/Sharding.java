package io.anabranch.model.row;

import com.google.common.hash.Hashing;
import io.anabranch.model.type.EnumType;
import io.anabranch.model.type.Type;
import org.jspecify.annotations.Nullable;

/** Places shard keys on shards. Stored data depends on this function, so it can never change. */
public final class Sharding {
  private Sharding() {}

  /** Returns a value's shard. It hashes the key bytes, so an integer's width does not matter. */
  public static int shardOf(Type type, @Nullable Object value, int shards) {
    if (value == null) {
      return 0;
    }
    if (value instanceof EnumType.Label label) {
      // A merge may give a branch's new value another position, and its rows must stay where they
      // are.
      return shardOf(Type.BIGINT, label.id(), shards);
    }
    Buffer key = new Buffer();
    KeyPart.ascending(type).put(value, key);
    return Hashing.consistentHash(
        Hashing.farmHashFingerprint64().hashBytes(key.array(), 0, key.length()), shards);
  }
}
