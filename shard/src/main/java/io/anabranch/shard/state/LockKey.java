package io.anabranch.shard.state;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.WireTag;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction can lock.
 *
 * @param object the id of the table or index
 */
public record LockKey(DatabaseId database, Kind kind, long object, Bytes value) {
  /** The kinds of lock, which never conflict with each other. */
  public enum Kind {
    @WireTag(0xbfd8a0)
    ROW,
    @WireTag(0xac7c15)
    UNIQUE_VALUE,
    @WireTag(0xe92ed7)
    ADVISORY
  }

  /**
   * A load locks many neighbouring keys. They would collide often under the usual hash of bytes,
   * and miss the processor's cache under a random one, so they get neighbouring hashes.
   */
  @Override
  public int hashCode() {
    int last = value.length() - 1;
    long bytes =
        last < 0
            ? 0
            : Hashing.farmHashFingerprint64().hashBytes(value.array(), 0, last).asLong()
                + Byte.toUnsignedInt(value.array()[last]);
    return Long.hashCode(bytes + 31 * object + database.value());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LockKey that
        && object == that.object
        && kind == that.kind
        && value.equals(that.value)
        && database.equals(that.database);
  }

  public static LockKey row(DatabaseId database, TableId table, Bytes key) {
    return new LockKey(database, Kind.ROW, table.value(), key);
  }

  public static LockKey unique(DatabaseId database, IndexId index, Bytes value) {
    return new LockKey(database, Kind.UNIQUE_VALUE, index.value(), value);
  }

  public static LockKey advisory(DatabaseId database, Bytes key) {
    return new LockKey(database, Kind.ADVISORY, 0, key);
  }
}
