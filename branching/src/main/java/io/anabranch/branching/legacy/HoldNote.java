package io.anabranch.branching.legacy;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.base.WireTag;
import io.anabranch.model.row.Buffer;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.RowFormat;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.FreezeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is stored with a hidden key. One without a note stores no bytes.
 *
 * @param version of production's schema, in which the row is
 * @param row production's row as it was replaced or deleted. It tells which row is meant if
 *     production lacks it later, or has several with its old key.
 * @param split if present, it stands in for all the rest
 */
record HoldNote(Kind kind, @Nullable Long version, @Nullable Bytes row, @Nullable Split split) {
  /**
   * The two notes of a key in a {@link HoldTree}. A side without one does not hold the key.
   *
   * @param oneSided only in the tree's own entry, which neither side holds
   */
  record Split(
      FreezeId freeze, @Nullable Bytes frozen, @Nullable Bytes fed, @Nullable OneSided oneSided) {}

  /** The numbers of keys that count only among the frozen rows, and only among the fed ones. */
  record OneSided(long frozen, long fed) {
    static final OneSided NONE = new OneSided(0, 0);

    static OneSided of(@Nullable Split key) {
      return key == null
          ? NONE
          : new OneSided(key.fed() == null ? 1 : 0, key.frozen() == null ? 1 : 0);
    }

    OneSided replacing(OneSided before, OneSided after) {
      return new OneSided(frozen - before.frozen + after.frozen, fed - before.fed + after.fed);
    }
  }

  /** Why a key is held. Of two reasons the later one is kept. */
  enum Kind {
    /** An own row got this key when the keys moved. */
    @WireTag(0x2c81f0)
    OWN_ROW,
    @WireTag(0x7e3a19)
    WRITTEN,
    /** The branch inserted it where there was no row. */
    @WireTag(0x3fa2c4)
    NEW,
    @WireTag(0x61e98d)
    REPLACED,
    @WireTag(0xa45d62)
    DELETED,
    /** As {@link #NEW}, for a key that has a serial column. */
    @WireTag(0xd9176b)
    INSERTED
  }

  static final Bytes WRITTEN = Bytes.EMPTY;
  static final Bytes OWN_ROW = new HoldNote(Kind.OWN_ROW, null, null, null).encode();
  static final Bytes NEW = new HoldNote(Kind.NEW, null, null, null).encode();
  static final Bytes INSERTED = new HoldNote(Kind.INSERTED, null, null, null).encode();

  /** A value that is longer than this is not kept, since it is unlikely to become part of a key. */
  private static final int LONGEST_VALUE = 512;

  static Bytes of(Kind kind, long version, Layout layout, Bytes row) {
    Bytes kept = row.length() <= LONGEST_VALUE ? row : withoutLongValues(layout, row);
    return new HoldNote(kind, version, kept, null).encode();
  }

  static Bytes split(FreezeId freeze, @Nullable Bytes frozen, @Nullable Bytes fed) {
    return new HoldNote(Kind.WRITTEN, null, null, new Split(freeze, frozen, fed, null)).encode();
  }

  static Bytes counts(FreezeId freeze, OneSided keys) {
    return new HoldNote(Kind.WRITTEN, null, null, new Split(freeze, null, null, keys)).encode();
  }

  static @Nullable Split splitOf(@Nullable Bytes stored) {
    return stored == null ? null : decode(stored).split();
  }

  /** Returns the note that counts for a branch in a freeze, or for one that is fed. */
  static @Nullable Bytes seenIn(@Nullable FreezeId freeze, @Nullable Bytes stored) {
    Split split = splitOf(stored);
    if (split == null) {
      return stored;
    }
    return split.freeze().equals(freeze) ? split.frozen() : split.fed();
  }

  Bytes asDeleted() {
    return new HoldNote(Kind.DELETED, version, row, null).encode();
  }

  boolean foundNoRow() {
    return kind == Kind.OWN_ROW || kind == Kind.NEW || kind == Kind.INSERTED;
  }

  static HoldNote decode(Bytes stored) {
    return stored.length() == 0
        ? new HoldNote(Kind.WRITTEN, null, null, null)
        : Wire.decode(HoldNote.class, stored);
  }

  private Bytes encode() {
    return Wire.encode(HoldNote.class, this);
  }

  private static Bytes withoutLongValues(Layout layout, Bytes row) {
    var codec = new RowCodec(layout);
    List<@Nullable Object> values = codec.decode(row);
    var stored = new Buffer();
    for (int field = 0; field < values.size(); field++) {
      stored.clear();
      RowFormat.put(layout.fields().get(field).type(), values.get(field), stored);
      if (stored.length() > LONGEST_VALUE) {
        values.set(field, null);
      }
    }
    return codec.encode(values);
  }
}
