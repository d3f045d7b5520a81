package io.anabranch.base.budget;

/** Who waits for a piece of background work. Each yields to those before it, down to a floor. */
public enum Priority {
  /** A client waits for it, or a group is short of a replica until it ends. */
  AWAITED,

  /** It fills in a replica that nobody waits for yet. */
  BEHIND,

  /** Nobody waits for it: compactions, deletions and rehearsals. */
  HOUSEKEEPING
}
