package io.anabranch.checker.faults;

import io.anabranch.checker.workload.Cycles.Course;
import io.anabranch.checker.workload.Patience;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Faults that strike while a first branch answers, and its large tables are still to come. */
final class ArrivingTables {
  private static final int LONGEST_RUN_UP_MILLIS = 500;

  private ArrivingTables() {}

  static List<Scenario> all() {
    var all = new ArrayList<Scenario>();
    for (String point :
        List.of("seed.part-begun", "seed.part-copied", "store.arriving", "seed.part-arrived")) {
      var aim = new Aim(point, Side.BRANCH, Course.SEEDED);
      blows()
          .forEach((name, blow) ->
              all.add(
                  new Scenario(
                      name + " at " + aim,
                      stage -> stage.aim(aim, receiver -> blow.strike(stage, receiver)))));
    }
    var copying = new Aim("seed.part-begun", Side.BRANCH, Course.SEEDED);
    blows()
        .forEach((name, blow) ->
            all.add(
                new Scenario(
                    name + " after " + copying,
                    stage -> {
                      Optional<Machine> receiver = stage.await(copying);
                      if (receiver.isPresent()) {
                        Patience.sleep(stage.random().nextInt(LONGEST_RUN_UP_MILLIS));
                        blow.strike(stage, receiver.get());
                      }
                    })));
    return all;
  }

  private static Map<String, Scenarios.Blow> blows() {
    Map<String, Scenarios.Blow> blows = new LinkedHashMap<>();
    blows.put("kill the receiver", (_, receiver) -> receiver.kill());
    blows.put(
        "kill the receiver's worker",
        (_, receiver) -> System.out.println("  had a worker: " + receiver.killWorker()));
    blows.put("empty disk on the receiver", UnevenReplicas::wipe);
    blows.put(
        "kill every lender",
        (stage, _) ->
            stage.strike(stage.cluster().replicas(Side.PRODUCTION)).forEach(Machine::kill));
    blows.put(
        "power loss on all of branch",
        (stage, _) -> Scenarios.losePower(stage.strike(stage.cluster().replicas(Side.BRANCH))));
    return blows;
  }
}
