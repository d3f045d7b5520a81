package io.anabranch.api;

/** What a user may do. A user may hold several roles. */
public enum Role {
  /** Everything, including users and the approval of their own merges. */
  ADMINISTRATOR,
  /** SQL on production. */
  APPLICATION,
  /** Branches, SQL on them, and merges that someone else approves. */
  DEVELOPER,
  /** Approves other people's merges. */
  APPROVER
}
