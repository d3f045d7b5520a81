package io.anabranch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.checker.check.Findings;
import io.anabranch.checker.check.Rule;
import io.anabranch.checker.check.Verdict;
import io.anabranch.checker.faults.FaultRun;
import io.anabranch.checker.faults.Lane;
import io.anabranch.checker.faults.Scenarios;
import io.anabranch.checker.history.Event;
import io.anabranch.checker.workload.Priority;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Plays a few faults that need no privileges on a real cluster, and checks the history. Then it
 * plants a bug for each rule in that history, to show that the rule can fail.
 */
class ShortFaultSuiteTest {
  private static final List<String> FAULTS =
      List.of(
          "kill production leader",
          "crash at commit.decided in production",
          "crash at switch.armed in production",
          "freeze at catalog.switch.armed in control",
          "crash at catalog.switch.decided in control",
          "pause branch leader",
          "old disk on production leader",
          "empty disk on branch leader",
          "kill production gateway",
          "crash at seed.copied in branch",
          "log trimmed while the branch cluster is down",
          "kill everything");
  private static List<Event> history;
  private static Findings unplanted;

  @BeforeAll
  static void playFaults() throws Exception {
    Path folder = Files.createTempDirectory(Path.of("target"), "faults-");
    var lane = new Lane(List.of(Lane.Kind.PLAIN), 0, 1);
    history =
        new FaultRun(Path.of("..", "anabranch"), folder, lane, false, Priority.LOWER)
            .play(
                lane.turns(
                    FAULTS.stream().map(name -> Scenarios.matching(name).getFirst()).toList()),
                Instant.MAX);
    unplanted = Verdict.of(history, true).findings();
  }

  @Test
  void everyRuleHolds() {
    Verdict verdict = Verdict.of(history, false);
    assertThat(verdict.passed()).as("%s", verdict).isTrue();
    assertThat(history).filteredOn(Event.Fault.class::isInstance).hasSameSizeAs(FAULTS);
  }

  @Execution(ExecutionMode.CONCURRENT)
  @ParameterizedTest
  @EnumSource
  void aPlantedBugIsFound(Rule rule) {
    List<Event> planted = new PlantedBugs(history).breaking(rule);
    assertThat(Verdict.of(planted, true).findings().count(rule))
        .isGreaterThan(unplanted.count(rule));
  }
}
