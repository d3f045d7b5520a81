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
  /** The kinds of lock. Only those of a row can conflict with another kind. */
  public enum Kind {
    /** The right to write a row. */
    @WireTag(0xbfd8a0)
    ROW,
    @WireTag(0xac7c15)
    UNIQUE_VALUE,
    @WireTag(0xe92ed7)
    ADVISORY,
    /** The right to delete a row or change its keys. It is granted together with {@link #ROW}. */
    @WireTag(0x47a1be)
    ROW_KEYS,
    /** Keeps {@link #ROW} from others. Many may hold it. */
    @WireTag(0x6d03f8)
    SHARED_ROW,
    /** Keeps {@link #ROW_KEYS} from others. Many may hold it. */
    @WireTag(0xd8592c)
    SHARED_KEYS;

    public boolean isShared() {
      return this == SHARED_ROW || this == SHARED_KEYS;
    }

    public boolean isOfRow() {
      return this != UNIQUE_VALUE && this != ADVISORY;
    }
  }

  /** Returns another lock of the same row. */
  public LockKey as(Kind other) {
    return other == kind ? this : new LockKey(database, other, object, value);
  }

  /** Returns what is locked, which is the same for all the locks of a row. */
  public LockKey subject() {
    return kind.isOfRow() ? as(Kind.ROW) : this;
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
