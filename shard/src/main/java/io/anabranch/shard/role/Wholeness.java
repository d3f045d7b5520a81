package io.anabranch.shard.role;

import io.anabranch.base.WireTag;

/** Whether a production shard has its part of all the work that it shared with the others. */
public enum Wholeness {
  /** It has started from its disks, and has yet to compare them with some shard. */
  @WireTag(0x1da373)
  UNKNOWN,
  @WireTag(0x1da374)
  WHOLE,
  /** It lacks what another shard has, and refuses statements. */
  @WireTag(0x1da375)
  TORN
}
