package io.anabranch.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far an upgrade has come.
 *
 * @param version of the formats that the cluster writes
 */
public record UpgradeStatus(State state, int version, List<Node> nodes) {
  /** What is left to do. */
  public enum State {
    /** No node that answers knows a later version. */
    FINISHED,
    /** Some do. Any node can still go back. */
    MIXED,
    /** All do, so the upgrade can be finished. Any node can still go back. */
    READY,
    /** There is no way back, and the new version starts once every node has answered. */
    FINISHING
  }

  /**
   * One process. All but its id is null if it does not answer.
   *
   * @param newest the latest version that its release knows
   */
  public record Node(
      String id, @Nullable String release, @Nullable Integer version, @Nullable Integer newest) {}
}
