package io.anabranch.shard.state;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;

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
