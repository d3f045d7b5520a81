package io.anabranch.shard.staging;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import java.util.Arrays;

/**
 * The lowest and the highest key of a section, cut to a few bytes. Bulk work mostly goes in key
 * order, so this answers most lookups without a read.
 */
record Extent(Section section, Bytes lowest, Bytes highest) {
  private static final int KEPT_BYTES = 64;

  static Extent of(Section section, Bytes key) {
    return new Extent(section, cut(key), cut(key));
  }

  Extent with(Bytes key) {
    Bytes cut = cut(key);
    if (cut.compareTo(highest) > 0) {
      return new Extent(section, lowest, cut);
    }
    return cut.compareTo(lowest) < 0 ? new Extent(section, cut, highest) : this;
  }

  boolean mayHold(Bytes key) {
    Bytes cut = cut(key);
    return cut.compareTo(highest) <= 0 && cut.compareTo(lowest) >= 0;
  }

  boolean mayMeet(KeyRange range) {
    Bytes to = range.to();
    return cut(range.from()).compareTo(highest) <= 0 && (to == null || to.compareTo(lowest) > 0);
  }

  private static Bytes cut(Bytes key) {
    return key.length() <= KEPT_BYTES ? key : Bytes.wrap(Arrays.copyOf(key.array(), KEPT_BYTES));
  }
}
