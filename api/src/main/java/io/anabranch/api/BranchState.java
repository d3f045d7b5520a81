package io.anabranch.api;

/** How a branch is being fed. */
public enum BranchState {
  SEEDING,
  LIVE,
  PAUSED,
  NEEDS_REBASE
}
