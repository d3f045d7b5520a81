package io.anabranch.raft;

/** When a leader shares its reads with its followers (journal/reads-on-followers.md). */
public enum ReadSharing {
  /** While they are many, and go to the disk or lack processors. Otherwise it only adds work. */
  UNDER_LOAD,
  /** For tests, whose loads are too light for that. */
  ALWAYS,
  /** For measuring what sharing gains. */
  NEVER
}
