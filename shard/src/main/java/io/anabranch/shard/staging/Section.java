package io.anabranch.shard.staging;

import io.anabranch.base.Bytes;
import io.anabranch.base.WireTag;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.TableId;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * One ordered part of a transaction's scratch.
 *
 * @param object the id of the table or index
 */
public record Section(Kind kind, long object) {
  /** What a section's keys are. The codes are stored. */
  public enum Kind {
    /** Primary keys, each with the latest version of its row. */
    @WireTag(1)
    ROWS('r'),
    /** Unique values that are locked. */
    @WireTag(2)
    UNIQUE_VALUES('u'),
    /** Advisory locks. */
    @WireTag(3)
    ADVISORY_LOCKS('a'),
    /** The index entries of every version ever written, each with its row's key. */
    @WireTag(4)
    ENTRIES('i'),
    /** Versions that a rollback to a savepoint may bring back. */
    @WireTag(5)
    EARLIER_ROWS('e'),
    /** Rows that are locked for a delete or a change of their keys. */
    @WireTag(6)
    ROW_KEYS('k'),
    /** Rows that are locked FOR SHARE. */
    @WireTag(7)
    SHARED_ROWS('s'),
    /** Rows that are locked FOR KEY SHARE. */
    @WireTag(8)
    SHARED_KEYS('h');

    private final byte code;

    Kind(char code) {
      this.code = (byte) code;
    }
  }

  private static final int PREFIX_BYTES = 1 + Long.BYTES;

  public static Section rows(TableId table) {
    return new Section(Kind.ROWS, table.value());
  }

  static Section entries(IndexId index) {
    return new Section(Kind.ENTRIES, index.value());
  }

  /** Returns a key as the scratch holds it. */
  Bytes stored(Bytes key) {
    return Bytes.wrap(prefixed(kind, key, 0).array());
  }

  /** Returns where a version of a row of this section goes once a later one replaces it. */
  Bytes earlier(Bytes key, RowVersion.Origin origin) {
    return Bytes.wrap(
        prefixed(Kind.EARLIER_ROWS, key, 2 * Integer.BYTES)
            .putInt(origin.piece())
            .putInt(origin.step())
            .array());
  }

  KeyRange stored(KeyRange range) {
    Bytes to = range.to();
    return new KeyRange(
        stored(range.from()),
        to == null ? KeyCodec.startingWith(stored(Bytes.EMPTY)).to() : stored(to));
  }

  /** Returns the range of the rows of all tables, in the order of table and key. */
  static KeyRange allRows() {
    return KeyCodec.startingWith(Bytes.wrap(new byte[] {Kind.ROWS.code}));
  }

  static TableId tableOf(Bytes storedRowKey) {
    return new TableId(ByteBuffer.wrap(storedRowKey.array()).getLong(1));
  }

  static Bytes keyOf(Bytes stored) {
    return Bytes.wrap(Arrays.copyOfRange(stored.array(), PREFIX_BYTES, stored.length()));
  }

  private ByteBuffer prefixed(Kind prefix, Bytes key, int spareBytes) {
    return ByteBuffer.allocate(PREFIX_BYTES + key.length() + spareBytes)
        .put(prefix.code)
        .putLong(object)
        .put(key.array());
  }
}
