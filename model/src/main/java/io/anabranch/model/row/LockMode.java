package io.anabranch.model.row;

import io.anabranch.base.WireTag;

/** PostgreSQL's four row locks, from the weakest. */
public enum LockMode {
  /** Keeps the row from being deleted, and its keys from changing. */
  @WireTag(0x3b7e11)
  KEY_SHARE,
  /** Keeps the row from changing. */
  @WireTag(0x84d5c2)
  SHARE,
  /** What an update takes if it changes no key. Only {@link #KEY_SHARE} can be held beside it. */
  @WireTag(0x1f60a9)
  NO_KEY_UPDATE,
  /** What a delete or a change of a key takes. */
  @WireTag(0xc92b74)
  UPDATE
}
