package io.anabranch.checker.faults;

import io.anabranch.checker.workload.Cycles.Course;
import java.util.List;
import java.util.stream.Stream;

/** Faults at the steps that only a large commit reaches. */
final class LargeCommits {
  private LargeCommits() {}

  static List<Scenario> all() {
    return Stream.of("commit.staged", "commit.draining")
        .map(point -> new Aim(point, Side.PRODUCTION, Course.ANY))
        .flatMap(aim ->
            Stream.of(
                new Scenario("crash at " + aim, stage -> stage.aim(aim, Machine::kill)),
                new Scenario(
                    "freeze at " + aim,
                    stage -> stage.aim(aim, machine -> Scenarios.freeze(stage, machine))),
                new Scenario(
                    "power loss on everything at " + aim,
                    stage ->
                        stage.aim(
                            aim, _ -> Scenarios.losePower(stage.strike(stage.cluster().all()))))))
        .toList();
  }
}
