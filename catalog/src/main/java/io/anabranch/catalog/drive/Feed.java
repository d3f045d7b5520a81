package io.anabranch.catalog.drive;

import io.anabranch.catalog.state.Branch;
import io.anabranch.net.CallException;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests;
import java.time.Duration;
import java.util.List;

/** Waits for a branch's feed, where it is better but not necessary that it be current. */
public final class Feed {
  private static final Duration BRIEF = Duration.ofSeconds(1);

  private Feed() {}

  /** Gives a live branch a moment to receive what production has committed so far. */
  public static void catchUp(Leader leader, Branch branch) {
    if (branch.phase() != Branch.Phase.LIVE) {
      return;
    }
    try {
      List<ShardRequests.Position> positions =
          leader
              .production()
              .withPatience(BRIEF)
              .askAll(new ShardRequests.ReadPosition(DatabaseId.PRODUCTION));
      leader
          .branches()
          .withPatience(BRIEF)
          .askEach(shard ->
              new BranchRequests.Await(
                  branch.id(), positions.get(shard).value(), Shards.POLL_MILLIS));
    } catch (CallException _) {
      // The rows come later.
    }
  }
}
