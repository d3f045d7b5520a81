package io.anabranch.api;

import io.anabranch.base.WireTag;

/** What a user may do. A user may hold several roles. */
public enum Role {
  /** Everything, including users and the approval of their own merges. */
  @WireTag(0x725996)
  ADMINISTRATOR,
  /** SQL on production. */
  @WireTag(0xbc1377)
  APPLICATION,
  /** Branches, SQL on them, and merges that someone else approves. */
  @WireTag(0xba4013)
  DEVELOPER,
  /** Approves other people's merges. */
  @WireTag(0x2eb451)
  APPROVER,
  /** Queries on production, and no change. */
  @WireTag(0x51c7e4)
  READER
}
