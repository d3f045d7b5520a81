package io.anabranch.shard.state;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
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
    ROW,
    UNIQUE_VALUE,
    ADVISORY
  }

  /** Neighbouring keys collide often under the usual hash of bytes, and a load locks many. */
  @Override
  public int hashCode() {
    return Long.hashCode(
        Hashing.farmHashFingerprint64().hashBytes(value.array()).asLong()
            + 31 * object
            + database.value());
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
