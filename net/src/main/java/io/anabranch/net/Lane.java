package io.anabranch.net;

/** Each lane has its own connection to a node, so that one kind of traffic cannot delay another. */
public enum Lane {
  /** Small and urgent: votes, heartbeats, the steps of a switch. */
  CONTROL,
  /** Log entries on their way to followers. */
  REPLICATION,
  /** What a client is waiting for. */
  FOREGROUND,
  /** Files, change feeds and long scans. */
  BULK
}
