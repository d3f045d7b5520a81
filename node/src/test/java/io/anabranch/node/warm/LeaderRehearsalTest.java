package io.anabranch.node.warm;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Failpoints;
import io.anabranch.base.SystemScheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node only logs a rehearsal's failure, so this is where one shows. */
@Timeout(120)
class LeaderRehearsalTest {
  private final Set<String> reached = ConcurrentHashMap.newKeySet();
  @TempDir Path folder;

  @BeforeEach
  void listen() {
    Failpoints.listen(reached::add);
  }

  @AfterEach
  void stopListening() {
    Failpoints.listen(null);
  }

  @Test
  void goesThroughEveryStepOfALeader() throws IOException {
    try (var stage = new Stage(folder.resolve("stage"))) {
      var rehearsal = new LeaderRehearsal(stage);
      rehearsal.rareSteps();
      rehearsal.round();
    }
    assertThat(reached)
        .contains(
            "commit.prepared",
            "commit.released",
            "commit.decided",
            "raft.handing-over",
            "cut.marked",
            "build.verified",
            "switch.armed",
            "switch.swapped");
  }

  @Test
  void takesOverBesideACrowdAndFetchesRows() throws IOException {
    Counter fetches = Metrics.counter("anabranch.store.fetches");
    try (var stage = new Stage(folder.resolve("stage"))) {
      var rehearsal = new LeaderRehearsal(stage);
      var registry = new SimpleMeterRegistry();
      Metrics.addRegistry(registry);
      try {
        rehearsal.takeOver();
        assertThat(fetches.count()).isPositive();
      } finally {
        Metrics.removeRegistry(registry);
      }
    }
    assertThat(reached).contains("raft.handing-over");
  }

  @Test
  void goesThroughEveryStepOfAFirstBranch() throws IOException {
    try (var stage = new Stage(folder.resolve("stage"))) {
      new BranchRehearsal(stage).round();
    }
    assertThat(reached).contains("seed.adopted", "cut.marked", "store.joined", "feed.applied");
  }

  @Test
  void leavesNoFilesAndTripsNoFailpoint() {
    try (var warmUp = new WarmUp(folder.resolve("stage"), new SystemScheduler())) {
      warmUp.link();
      warmUp.rehearseFirstBranch();
    }
    assertThat(reached).isEmpty();
    assertThat(folder).isEmptyDirectory();
  }
}
