package io.anabranch.branching;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DivergedMirrorTest {
  @Test
  void theHoldOutlastsItsLeaderAndEndsWithItsCause(@TempDir Path folder) {
    try (var pair = new ShardPair(folder)) {
      DatabaseId branch = pair.branch();
      pair.stopProduction();
      pair.startProduction(folder.resolve("emptied"));
      pair.until(() -> String.valueOf(problem(pair)).contains("has lost writes"));

      pair.stopProduction();
      pair.branches.run(() -> {
        pair.branches.role.stopLeading();
        pair.branches.role.load();
        pair.branches.role.startLeading();
      });
      try {
        assertThatThrownBy(() -> pair.feeding(branch)).hasMessageContaining("has lost writes");
        assertThat(pair.branches.get(() -> "" + pair.branches.role.database(branch).standstill()))
            .contains("no branch is fed");
      } finally {
        pair.startProduction(folder.resolve("p"));
      }
      pair.until(() -> problem(pair) == null);
      assertThat(pair.feeding(branch)).isEqualTo(BranchRequests.Feeding.LIVE);
    }
  }

  @Test
  void withNoBranchLeftTheNextOneCopiesProductionAfresh(@TempDir Path folder) {
    try (var pair = new ShardPair(folder)) {
      DatabaseId last = pair.branch();
      pair.stopProduction();
      pair.startProduction(folder.resolve("emptied"));
      pair.until(() -> String.valueOf(problem(pair)).contains("has lost writes"));
      assertThatThrownBy(pair::branch).hasMessageContaining("has lost writes");

      pair.ask(new BranchRequests.Drop(last, Long.MAX_VALUE));
      assertThat(pair.feeding(pair.branch())).isEqualTo(BranchRequests.Feeding.LIVE);
      assertThat(problem(pair)).isNull();
    }
  }

  private static String problem(ShardPair pair) {
    return pair.ask(new BranchRequests.Inspect()).mirror().problem();
  }
}
