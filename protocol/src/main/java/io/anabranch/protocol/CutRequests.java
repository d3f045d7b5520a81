package io.anabranch.protocol;

import io.anabranch.net.Request;

/**
 * What the catalog sends to production's leaders to make a cut: Hold to all, then Mark to all. The
 * cut is true only if every answer says that the hold stood. Each attempt takes a higher cut id.
 */
public final class CutRequests {
  private CutRequests() {}

  /**
   * Holds new votes in commits across shards, each for at most 100 ms. It answers once each
   * transaction that is prepared here has its outcome, or is held on another shard and so follows
   * the markers.
   */
  public record Hold(long cutId) implements Request<Held> {}

  /** Whether the hold still stands. */
  public record Held(boolean standing) {}

  /** Logs the marker, unless a request that carried the id already caused it, and ends the hold. */
  public record Mark(long cutId) implements Request<Marked> {}

  /** The marker's position, and whether it was logged while the hold stood. */
  public record Marked(boolean valid, long position) {}
}
