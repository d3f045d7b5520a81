package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.store.log.ChangeLog;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import org.jspecify.annotations.Nullable;

/** The record that every batch rewrites. */
public record Header(int format, long appliedIndex, long nextSlot, ChangeLog log) {
  private static final int FORMAT = 1;

  public static Header decode(@Nullable Bytes stored) {
    if (stored == null) {
      return new Header(FORMAT, 0, Space.FIRST_FREE_SLOT, ChangeLog.EMPTY);
    }
    Header header = Wire.decode(Header.class, stored);
    if (header.format != FORMAT) {
      throw new IllegalStateException(
          "the store has format " + header.format + ", and this version reads format " + FORMAT);
    }
    return header;
  }

  public static Header read(Rocks rocks) {
    return decode(rocks.get(Space.HEADER, Bytes.EMPTY));
  }
}
