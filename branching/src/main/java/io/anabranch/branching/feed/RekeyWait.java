package io.anabranch.branching.feed;

import com.google.common.collect.Sets;
import io.anabranch.branching.branch.Base;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.log.LogEvent;
import io.anabranch.branching.mirror.MirrorData;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
import io.anabranch.model.schema.TableId;
import java.time.Duration;
import java.util.List;

/**
 * Holds the feed before a swap that moves a branch's hidden keys, until that branch has caught up.
 * Only the rows of the swap's moment tell the new keys, and one that stands still has older rows.
 * It belongs to the loop.
 */
final class RekeyWait {
  private static final Duration LONGEST = Duration.ofHours(1);

  private final MirrorHost host;
  private long fromVersion = -1;
  private long sinceNanos;

  RekeyWait(MirrorHost host) {
    this.host = host;
  }

  boolean isOver(LogEvent.Swapped swapped) {
    MirrorData data = host.data();
    long now = host.scheduler().nanos();
    if (fromVersion != data.tables().version()) {
      fromVersion = data.tables().version();
      sinceNanos = now;
    }
    // No branch can catch up with a mirror that is lost, or has part of a commit.
    if (now - sinceNanos > LONGEST.toNanos() || data.lost().mirror() || !data.isWhole()) {
      return true;
    }
    ProductionTables.Shadow swap = data.tables().findPending(swapped.switchId()).orElse(null);
    if (swap == null) {
      return true;
    }
    List<TableId> rekeyed = rekeyedBy(swap);
    return data.branches()
        .filter(branch -> rekeyed.stream().anyMatch(branch::holdsFollowProduction))
        .noneMatch(branch -> willCatchUp(branch) && !isFedBy(swap, branch));
  }

  /** A branch that waits only for the swap's own trees leaves its hold at the swap. */
  private boolean isFedBy(ProductionTables.Shadow swap, Branch branch) {
    Base awaited = branch.catchUp();
    ProductionTables tables = host.data().tables();
    return awaited != null
        && Sets.union(tables.current().trees(), tables.treesOf(swap)).containsAll(awaited.trees());
  }

  private static List<TableId> rekeyedBy(ProductionTables.Shadow swap) {
    return swap.change().tables().stream()
        .filter(table -> table instanceof TableChange.Altered it && !Translator.keepsKey(it.rows()))
        .map(TableChange::id)
        .toList();
  }

  /**
   * A build needs nothing of the feed, and starts again if it fails. A hold that is left to a
   * switch ends with that, unless the switch is itself waiting for the feed.
   */
  private static boolean willCatchUp(Branch branch) {
    Branch.Pending pending = branch.pending();
    return switch (branch.feeding()) {
      case CATCHING_UP -> true;
      case LIVE -> branch.hold() != null && pending != null && pending.base() != null;
      default -> false;
    };
  }
}
