package io.anabranch.checker.faults;

import io.anabranch.checker.workload.Cycles.Course;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Faults at the steps of a revert's switch. */
final class Reverts {
  private Reverts() {}

  static List<Scenario> all() {
    var all = new ArrayList<Scenario>();
    for (Aim aim :
        List.of(
            new Aim("switch.begun", Side.PRODUCTION, Course.ANY),
            new Aim("switch.armed", Side.PRODUCTION, Course.ANY),
            new Aim("switch.swapping", Side.PRODUCTION, Course.ANY),
            new Aim("catalog.switch.armed", Side.CONTROL, Course.ANY),
            new Aim("catalog.switch.decided", Side.CONTROL, Course.ANY))) {
      all.add(
          new Scenario("crash in a revert at " + aim, stage -> strike(stage, aim, Machine::kill)));
      all.add(
          new Scenario(
              "power loss on everything in a revert at " + aim,
              stage ->
                  strike(
                      stage, aim, _ -> Scenarios.losePower(stage.strike(stage.cluster().all())))));
    }
    return all;
  }

  private static void strike(Stage stage, Aim aim, Stage.Harm harm) throws IOException {
    stage.orderMerges().awaitRevert();
    stage.aim(aim, harm);
  }
}
