package io.anabranch.checker.faults;

import io.anabranch.checker.workload.Cycles;
import io.anabranch.checker.workload.Tool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Drains a node onto a new one and back, with a fault at one step of the way. */
final class MoveFaults {
  private MoveFaults() {}

  static List<Scenario> all() {
    var all = new ArrayList<Scenario>();
    for (String step : List.of("opened", "adding", "promoting", "removing", "deleting")) {
      all.addAll(at(step, Side.PRODUCTION, Side.PRODUCTION));
      all.addAll(at(step, Side.BRANCH, Side.BRANCH));
    }
    all.addAll(at("posting", Side.CONTROL, Side.PRODUCTION));
    all.addAll(at("settled", Side.CONTROL, Side.PRODUCTION));
    return all;
  }

  private static List<Scenario> at(String step, Side struck, Side moved) {
    var aim = new Aim("move." + step, struck, Cycles.Course.ANY);
    return List.of(
        new Scenario("crash at " + aim, stage -> drain(stage, moved, aim, Machine::kill)),
        new Scenario(
            "freeze at " + aim,
            stage -> drain(stage, moved, aim, machine -> Scenarios.freeze(stage, machine))));
  }

  private static void drain(Stage stage, Side side, Aim aim, Stage.Harm harm) throws IOException {
    Machine leaving = Scenarios.shuffled(stage, side).getFirst();
    Machine spare = stage.cluster().addSpare(side);
    String drained = stage.cluster().fileWithout(leaving).toString();
    stage.aim(aim, () -> run(stage, "config", "apply", drained, "--no-wait"), harm);
    stage.cluster().recover();
    run(stage, "config", "apply", drained);
    run(stage, "config", "apply", stage.cluster().fileWithout(spare).toString());
    stage.cluster().removeSpare(spare);
  }

  private static void run(Stage stage, String... command) {
    Tool.Answer answer = stage.tool().run(command);
    if (!answer.ok()) {
      throw new IllegalStateException(List.of(command) + " gave " + answer);
    }
  }
}
