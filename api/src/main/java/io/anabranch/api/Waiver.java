package io.anabranch.api;

import io.anabranch.base.WireTag;

/** A check that whoever requests a merge may set aside. The approver is told of each. */
public enum Waiver {
  /** Merges although the branch ran a data migration, whose rows stay behind. */
  @WireTag(0x3e90c4)
  WITHOUT_ROWS,
  /** Merges although an earlier merge rewrote a column in the same way. */
  @WireTag(0xb7126d)
  REPEAT,
  /** Swaps although that breaks statements which production still runs. From version 7. */
  @WireTag(0x71a011)
  ALLOW_BREAKING,
  /** Keeps old names and fills working until the merge is finished. From version 7. */
  @WireTag(0x71a012)
  OVERLAP
}
