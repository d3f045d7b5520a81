package io.anabranch.checker.faults;

import io.anabranch.checker.workload.Cycles.Course;
import io.anabranch.checker.workload.Patience;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Faults that strike while a first branch answers, and its large tables are still to come. */
final class ArrivingTables {
  private static final int LONGEST_RUN_UP_MILLIS = 500;

  /** A shard's tables then take over 10 s, for which the copy seeks help. */
  private static final int NARROW_MEGABITS = 200;

  private static final int LONGEST_SLOW_RUN_UP_MILLIS = 4000;

  private ArrivingTables() {}

  static List<Scenario> all(int shards) {
    var all = new ArrayList<Scenario>();
    for (String point :
        List.of("seed.part-begun", "seed.part-copied", "store.arriving", "seed.part-arrived")) {
      all.addAll(at(point));
    }
    all.addAll(after("seed.part-begun", LONGEST_RUN_UP_MILLIS));
    Stream.of(
            after("seed.second-lender", LONGEST_SLOW_RUN_UP_MILLIS),
            at("seed.parts-met"),
            at("seed.parts-mixed"))
        .flatMap(List::stream)
        .forEach(fault -> all.add(onNarrowLinks(fault, 3)));
    // Only a node that has finished another shard's copy overtakes.
    if (shards > 1) {
      after("seed.overtaking", LONGEST_RUN_UP_MILLIS)
          .forEach(fault -> all.add(onNarrowLinks(fault, 1)));
    }
    return all;
  }

  private static List<Scenario> at(String point) {
    var aim = new Aim(point, Side.BRANCH, Course.SEEDED);
    return blows().entrySet().stream()
        .map(blow ->
            new Scenario(
                blow.getKey() + " at " + aim,
                stage -> stage.aim(aim, receiver -> blow.getValue().strike(stage, receiver))))
        .toList();
  }

  private static List<Scenario> after(String point, int longestMillis) {
    var aim = new Aim(point, Side.BRANCH, Course.SEEDED);
    return blows().entrySet().stream()
        .map(blow ->
            new Scenario(
                blow.getKey() + " after " + aim,
                stage -> {
                  Optional<Machine> receiver = stage.await(aim);
                  if (receiver.isPresent()) {
                    Patience.sleep(stage.random().nextInt(longestMillis));
                    blow.getValue().strike(stage, receiver.get());
                  }
                }))
        .toList();
  }

  /** Plays a fault while so many of the branch cluster's replicas receive slowly. */
  private static Scenario onNarrowLinks(Scenario fault, int replicas) {
    return new Scenario(
        fault.name() + ", on narrow links",
        stage -> {
          List<Machine> slow = stage.cluster().replicas(Side.BRANCH).subList(0, replicas);
          slow.forEach(machine -> stage.network().narrow(machine, NARROW_MEGABITS));
          try {
            fault.script().play(stage);
          } finally {
            slow.forEach(stage.network()::widen);
          }
        });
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
