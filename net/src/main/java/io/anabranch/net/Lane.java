package io.anabranch.net;

import io.anabranch.base.WireTag;

/** Each lane has its own connection to a node, so that one kind of traffic cannot delay another. */
public enum Lane {
  /** Small and urgent: votes, heartbeats, the steps of a switch. */
  @WireTag(0x6c2864)
  CONTROL,
  /** Log entries on their way to followers. */
  @WireTag(0x8a34e4)
  REPLICATION,
  /** What a client is waiting for. */
  @WireTag(0x9e9ee4)
  FOREGROUND,
  /** Files, change feeds and long scans. */
  @WireTag(0x7f3aaa)
  BULK
}
