package io.anabranch.store;

import org.jspecify.annotations.Nullable;

/**
 * How far this replica is with one tree. Rows and bytes count the source.
 *
 * @param lack what the build waits for, such as free disk
 */
public record BuildProgress(
    Phase phase,
    long rowsDone,
    long rowsVerified,
    long rowsTotal,
    long bytesDone,
    @Nullable String failure,
    @Nullable String lack) {
  /** The steps of a build. COMPLETE is after the tree was read back and found right. */
  public enum Phase {
    BUILDING,
    VERIFYING,
    COMPLETE,
    FAILED
  }
}
