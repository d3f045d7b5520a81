package io.anabranch.model.row;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;

/** The sizes past which a row is refused, wherever it is made. docs/limits.md lists them. */
public final class RowLimits {
  /** A row in its stored encoding, without what a merge keeps for its revert. */
  public static final int STORED_BYTES = 8 << 20;

  /** One entry of a new index, with its row's key. Each index records the limit that it got. */
  public static final int ENTRY_BYTES = 128 << 10;

  /** A row's key and all of its index entries together. */
  public static final int KEYS_BYTES = 8 << 20;

  /** A row that a query computes, or what a schema change adds to one. */
  public static final int COMPUTED_BYTES = 32 << 20;

  private RowLimits() {}

  /** Throws if a size is past its limit. */
  public static void require(long bytes, long limit) {
    if (bytes > limit) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "row is too big: size " + bytes + ", maximum size " + limit);
    }
  }
}
