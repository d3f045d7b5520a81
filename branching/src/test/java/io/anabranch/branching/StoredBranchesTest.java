package io.anabranch.branching;

import static io.anabranch.branching.ShardPair.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.branching.branch.Hold;
import io.anabranch.branching.mirror.LostRows;
import io.anabranch.branching.mirror.MirrorData;
import io.anabranch.branching.support.MetaKey;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.state.TreeDigests;
import io.anabranch.store.TreeId;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a replica makes of the branches in its store. */
final class StoredBranchesTest {
  private ShardPair pair;

  @BeforeEach
  void start(@TempDir Path folder) {
    pair = new ShardPair(folder);
    pair.ddl(PRODUCTION, "CREATE TABLE t (k int PRIMARY KEY)");
  }

  @AfterEach
  void stop() {
    pair.close();
  }

  @Test
  void pausesShareTheirTablesAfterAStart() {
    DatabaseId first = pair.branch();
    DatabaseId second = pair.branch();
    pair.pause(first);
    pair.pause(second);

    MirrorData read = pair.branches.get(() -> new MirrorData(pair.branches.store()));

    Hold one = read.started(first).hold();
    Hold other = read.started(second).hold();
    assertThat(one.mirror()).isSameAs(other.mirror());
    assertThat(one.frozen()).isSameAs(other.frozen());
    assertThat(one.base()).isSameAs(other.base());
  }

  @Test
  void onlyAReplicaThatCouldLendItsRowsGivesADigest() {
    DatabaseId branch = pair.branch();
    LoneShard shard = pair.branches;
    var digests = new TreeDigests(Runnable::run);
    Set<TreeId> trees = shard.get(() -> new MirrorData(shard.store()).started(branch).trees());
    assertThat(shard.get(() -> digests.note(1, trees, shard.store(), shard.role))).isTrue();

    shard.run(shard.role::stopLeading);
    shard.step(batch ->
        MetaKey.named("lost", LostRows.class)
            .write(batch, new LostRows(1L, Set.of(), false, Set.of(), null)));
    shard.run(shard.role::load);
    assertThat(shard.get(() -> digests.note(2, trees, shard.store(), shard.role))).isFalse();

    assertThat(digests.at(1).join()).isPresent();
    digests.abstain();
    assertThat(digests.at(1).join()).isEmpty();
  }
}
