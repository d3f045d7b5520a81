package io.anabranch.branching;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.branching.mirror.MirrorData;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard needs the catalog once after each start from its disks, and at no other time. */
class LockCheckTest {
  @AfterEach
  void forgetVersion() {
    VersionGate.unsaved(Release.VERSIONS).install();
  }

  @Test
  void onlyBranchesThatLackTheirLockWaitAndLaterLeadersAskNothing(@TempDir Path folder) {
    new VersionGate(Release.VERSIONS, VersionGate.Level.of(7), _ -> {}).install();
    try (var pair = new ShardPair(folder)) {
      DatabaseId lost = pair.branch();
      DatabaseId open = pair.branch();
      lead(pair, 5);
      assertThat(isInDoubt(pair, lost) && isInDoubt(pair, open)).isTrue();

      var answers =
          pair.catalog.serve(
              Topology.CATALOG_GROUP,
              BranchRequests.ReadLocks.class,
              Set.of(NodeKind.BRANCH_SHARD),
              (_, _) -> CompletableFuture.completedFuture(new BranchRequests.Locks(Set.of(lost))));
      pair.until(() -> !isInDoubt(pair, open));
      answers.close();
      assertThat(isInDoubt(pair, lost)).isTrue();

      pair.ask(new BranchRequests.Lock(lost, Long.MAX_VALUE, true));
      assertThat(isInDoubt(pair, lost)).isFalse();
      pair.until(
          () -> pair.branches.get(() -> new MirrorData(pair.branches.store()).locksChecked() == 5));

      lead(pair, 5);
      assertThat(isInDoubt(pair, open)).as("after an election").isFalse();
      lead(pair, 9);
      assertThat(isInDoubt(pair, open)).as("after another start").isTrue();
    }
  }

  private static void lead(ShardPair pair, long startTerm) {
    pair.branches.startTerm = startTerm;
    pair.branches.run(() -> {
      pair.branches.role.stopLeading();
      pair.branches.role.load();
      pair.branches.role.startLeading();
    });
  }

  private static boolean isInDoubt(ShardPair pair, DatabaseId id) {
    return pair.branches.get(() -> pair.branches.role.doubtsLock(id));
  }
}
