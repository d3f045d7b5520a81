package io.anabranch.shard.txn;

import org.jspecify.annotations.Nullable;

/** What the log holds of an open transaction, and how far the transaction has moved on since. */
public final class SaveState {
  private Saves.@Nullable Copy copy;
  private boolean changed;
  private int unchangedTicks;
  private boolean ofSessionLock;
  private boolean savedByThisLeader;

  SaveState() {}

  public void stepFinished() {
    if (ofSessionLock) {
      // Its later steps only ask whether it is still here, but each leader has its own token.
      changed |= !savedByThisLeader;
    } else {
      changed = true;
      unchangedTicks = 0;
    }
  }

  /** Notes that the transaction stands for a session's advisory lock, and does nothing else. */
  public void markSessionLock() {
    ofSessionLock = true;
  }

  public boolean isOfSessionLock() {
    return ofSessionLock;
  }

  /** Counts a tick, and returns how many have passed since the last step. */
  public int countUnchangedTick() {
    return ++unchangedTicks;
  }

  /** Returns the heap that the transaction took when it was saved, or 0. */
  public long savedWeight() {
    return copy == null ? 0 : copy.weight();
  }

  Saves.@Nullable Copy copy() {
    return copy;
  }

  boolean changed() {
    return changed;
  }

  void saved(Saves.Copy latest) {
    inherited(latest);
    savedByThisLeader = true;
  }

  void inherited(Saves.Copy latest) {
    copy = latest;
    changed = false;
  }

  void erased() {
    copy = null;
  }
}
