package io.anabranch.checker.faults;

import io.anabranch.checker.history.Span;
import io.anabranch.checker.workload.Cycles.Course;
import io.anabranch.checker.workload.Patience;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Faults that strike while one replica has finished what another has not. */
final class UnevenReplicas {
  private static final Aim BUILDING = new Aim("build.loaded", Side.PRODUCTION, Course.DIRECT);
  private static final Aim BUILDING_EDIT = new Aim("build.loaded", Side.BRANCH, Course.ANY);

  /** How long the others get to go on without a replica whose work is frozen. */
  private static final int HEAD_START_MILLIS = 20_000;

  private final List<Scenario> all = new ArrayList<>();

  private UnevenReplicas() {
    addSwapFaults();
    addEditFaults();
  }

  static List<Scenario> all() {
    return new UnevenReplicas().all;
  }

  private void addSwapFaults() {
    afterSwap("kill production leader", (stage, unbuilt) -> kill(stage, other(stage, unbuilt)));
    afterSwap("kill the unbuilt replica", UnevenReplicas::kill);
    afterSwap(
        "empty disk on a built replica", (stage, unbuilt) -> wipe(stage, other(stage, unbuilt)));
    afterSwap(
        "kill both built replicas",
        (stage, unbuilt) -> {
          stage.strike(others(stage, unbuilt)).forEach(Machine::kill);
          stage.linger();
          stage.cluster().all().forEach(Machine::start);
          stage.linger();
        });
    afterSwap(
        "isolate production leader",
        (stage, unbuilt) -> {
          stage.network().isolate(stage.strike(other(stage, unbuilt)));
          stage.linger();
          stage.network().heal();
        });
    afterSwap(
        "power loss on everything",
        (stage, _) -> Scenarios.losePower(stage.strike(stage.cluster().all())));
    afterSwap("log trimmed", (stage, _) -> stage.trimLog());
    for (String point : List.of("switch.armed", "switch.decided", "switch.swapping")) {
      var step = new Aim(point, Side.PRODUCTION, Course.DIRECT);
      add(
          "crash at " + step + ", with one replica unbuilt",
          stage -> stage.aim(BUILDING, _ -> stage.aim(step, machine -> kill(stage, machine))));
    }
  }

  private void addEditFaults() {
    add(
        "empty disk at " + BUILDING_EDIT,
        stage -> stage.aim(BUILDING_EDIT, builder -> wipe(stage, builder)));
    add(
        "kill another replica at " + BUILDING_EDIT,
        stage ->
            stage.aim(
                BUILDING_EDIT,
                builder -> {
                  stage.linger();
                  kill(stage, other(stage, builder));
                }));
    add(
        "power loss on all of branch at " + BUILDING_EDIT,
        stage ->
            stage.aim(
                BUILDING_EDIT,
                _ -> {
                  stage.linger();
                  Scenarios.losePower(stage.strike(stage.cluster().replicas(Side.BRANCH)));
                }));
  }

  /** Freezes one replica's build, lets the merge swap without it, and then strikes. */
  private void afterSwap(String name, Scenarios.Blow blow) {
    add(
        name + " after a swap without one replica",
        stage ->
            stage.aim(
                BUILDING,
                unbuilt -> {
                  int swaps = stage.cycles().swaps();
                  stage.cycles().favour(Course.DIRECT);
                  allowHeadStart(
                      "swapped without " + unbuilt, () -> stage.cycles().swaps() > swaps);
                  stage.cycles().favour(Course.ANY);
                  blow.strike(stage, unbuilt);
                }));
  }

  /** Says whether the state that the fault aims at was reached. The fault is played either way. */
  private static void allowHeadStart(String state, BooleanSupplier reached) {
    long start = Span.now();
    Patience.until(
        state, () -> reached.getAsBoolean() || Span.since(start).millis() > HEAD_START_MILLIS);
    System.out.println("  " + state + ": " + reached.getAsBoolean());
  }

  private static void kill(Stage stage, Machine machine) {
    stage.strike(machine).kill();
    stage.linger();
  }

  /** The empty machine comes back at once, so that it meets the others as they are. */
  private static void wipe(Stage stage, Machine machine) {
    stage.strike(machine).kill();
    machine.disk().erase();
    machine.start();
    stage.linger();
  }

  /** Picks another replica, and a leader if there is one. */
  private static Machine other(Stage stage, Machine machine) {
    return Collections.max(others(stage, machine), Comparator.comparing(stage.cluster()::leads));
  }

  private static List<Machine> others(Stage stage, Machine machine) {
    return Scenarios.shuffled(stage, machine.side()).stream()
        .filter(other -> !other.equals(machine))
        .toList();
  }

  private void add(String name, Scenario.Script script) {
    all.add(new Scenario(name, script));
  }
}
