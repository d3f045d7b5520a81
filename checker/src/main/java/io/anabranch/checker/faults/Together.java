package io.anabranch.checker.faults;

import io.anabranch.checker.workload.Cycles.Course;
import java.util.ArrayList;
import java.util.List;

/** Faults at the steps of commits, swaps and purges, most of them on two nodes at once. */
final class Together {
  private static final Role GATEWAY = new Role(Side.PRODUCTION, Role.Part.GATEWAY);
  private static final Role LEADER = new Role(Side.PRODUCTION, Role.Part.LEADER);
  private static final Role CATALOG = new Role(Side.CONTROL, Role.Part.LEADER);
  private static final Role MIRROR = new Role(Side.BRANCH, Role.Part.LEADER);

  private final List<Scenario> all = new ArrayList<>();

  private Together() {
    for (String point :
        List.of(
            "commit.preparing",
            "commit.prepared",
            "commit.voted",
            "commit.deferred",
            "commit.released")) {
      at(point, Side.PRODUCTION, GATEWAY);
    }
    at("switch.armed", Side.PRODUCTION, CATALOG);
    at("switch.swapping", Side.PRODUCTION, GATEWAY);
    at("catalog.switch.armed", Side.CONTROL, LEADER);
    at("catalog.switch.decided", Side.CONTROL, MIRROR);
    at("store.purge-written", Side.PRODUCTION, MIRROR);
    at("switch.swapping", Side.BRANCH, CATALOG);
    for (Role other : List.of(GATEWAY, CATALOG, MIRROR)) {
      add(
          "isolate " + LEADER + " and kill " + other,
          stage -> {
            Machine second = stage.cluster().find(other, stage.random());
            stage.network().isolate(stage.strike(LEADER));
            stage.strike(second).kill();
            stage.linger();
            stage.network().heal();
          });
    }
  }

  static List<Scenario> all() {
    return new Together().all;
  }

  private void at(String point, Side side, Role other) {
    var aim = new Aim(point, side, Course.ANY);
    add(
        "crash at " + aim + ", and kill " + other,
        stage ->
            stage.aim(
                aim,
                machine -> {
                  Machine second = stage.cluster().find(other, stage.random());
                  machine.kill();
                  stage.strike(second).kill();
                  stage.linger();
                }));
    add(
        "power loss on everything at " + aim,
        stage -> stage.aim(aim, _ -> Scenarios.losePower(stage.strike(stage.cluster().all()))));
  }

  private void add(String name, Scenario.Script script) {
    all.add(new Scenario(name, script));
  }
}
