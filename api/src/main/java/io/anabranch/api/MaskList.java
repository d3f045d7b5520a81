package io.anabranch.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The masks of production's columns, in the order of its schema. */
public record MaskList(List<Mask> masks) {
  /** What branches show in place of a column's values. */
  public enum Kind {
    HASH,
    EMAIL,
    DIGITS,
    NULL,
    CLEAR
  }

  /**
   * One column.
   *
   * @param reviewed false if the column is new, or computed from a masked one, and no administrator
   *     has chosen its mask
   * @param note what else follows from it
   */
  public record Mask(
      String table, String column, Kind kind, boolean reviewed, @Nullable String note) {}

  /** Gives one of production's columns a mask. */
  public record Request(@Nullable String table, @Nullable String column, @Nullable Kind kind) {}

  /**
   * A mask that is set. It holds on the existing branches once their operations have succeeded.
   *
   * @param masks with those of the columns that foreign keys join to it
   */
  public record Setting(List<Mask> masks, List<Operation> operations) {}
}
