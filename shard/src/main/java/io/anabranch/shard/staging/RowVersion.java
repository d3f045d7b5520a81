package io.anabranch.shard.staging;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.model.row.RowChange;
import org.jspecify.annotations.Nullable;

/**
 * What a scratch holds under a key: a lock, and perhaps a write.
 *
 * @param before the committed row, whatever the transaction wrote in between
 * @param previous the version that counts if this one is undone
 * @param source that of the row's first change
 */
public record RowVersion(
    Origin origin,
    boolean written,
    @Nullable Bytes after,
    @Nullable Bytes before,
    @Nullable Origin previous,
    @Nullable Bytes source) {

  /** Makes a version that replaces no row. */
  RowVersion(Origin origin, boolean written, @Nullable Bytes after) {
    this(origin, written, after, null, null, null);
  }

  /** The step that made a version, and the piece that brought it to the scratch. */
  public record Origin(int step, int piece) {}

  boolean isDelete() {
    return written && after == null;
  }

  /** Does for a write what {@link RowChange#isUndoneInsert} does. */
  public boolean isUndoneInsert() {
    return isDelete() && before == null && Bytes.EMPTY.equals(source);
  }

  Bytes encode() {
    return Wire.encode(RowVersion.class, this);
  }

  static RowVersion decode(Bytes stored) {
    return Wire.decode(RowVersion.class, stored);
  }
}
