package io.anabranch.shard.txn;

import org.jspecify.annotations.Nullable;

/** What the log holds of an open transaction, and how far the transaction has moved on since. */
public final class SaveState {
  private Saves.@Nullable Copy copy;
  private boolean changed;
  private int unchangedTicks;

  SaveState() {}

  public void stepFinished() {
    changed = true;
    unchangedTicks = 0;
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
    copy = latest;
    changed = false;
  }

  void erased() {
    copy = null;
  }
}
