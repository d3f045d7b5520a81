package io.anabranch.checker.faults;

import io.anabranch.checker.history.Span;
import io.anabranch.checker.workload.Cycles.Course;
import io.anabranch.checker.workload.Patience;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Faults that strike while one replica has finished what another has not. */
final class UnevenReplicas {
  private static final Aim BUILDING = new Aim("build.loaded", Side.PRODUCTION, Course.DIRECT);
  private static final Aim BUILDING_EDIT = new Aim("build.loaded", Side.BRANCH, Course.ANY);
  private static final Aim FILLING = new Aim("seed.filling", Side.BRANCH, Course.SEEDED);
  private static final Aim COPIED = new Aim("seed.copied", Side.BRANCH, Course.SEEDED);

  /** How long the others get to go on without a replica whose work is frozen. */
  private static final int HEAD_START_MILLIS = 20_000;

  private static final int SLOW_MILLIS = 12_000;

  private final List<Scenario> all = new ArrayList<>();

  private UnevenReplicas() {
    addSwapFaults();
    addEditFaults();
    addSeedFaults();
    addHandoverFaults();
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
        "isolate production leader", (stage, unbuilt) -> isolate(stage, other(stage, unbuilt)));
    afterSwap(
        "power loss on everything",
        (stage, _) -> Scenarios.losePower(stage.strike(stage.cluster().all())));
    afterSwap("log trimmed", (stage, _) -> stage.trimLog());
    for (String point :
        List.of("switch.armed", "switch.decided", "switch.swapping", "switch.stalled")) {
      var step = new Aim(point, Side.PRODUCTION, Course.DIRECT);
      add(
          "crash at " + step + ", with one replica unbuilt",
          stage -> stage.aim(BUILDING, _ -> stage.aim(step, machine -> kill(stage, machine))));
    }
  }

  private void addEditFaults() {
    for (String point : List.of("branch.built-here", "branch.built-on-majority")) {
      addAt(new Aim(point, Side.BRANCH, Course.ANY));
    }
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

  private void addSeedFaults() {
    for (String point : List.of("seed.filling", "seed.filled", "seed.securing")) {
      addAt(new Aim(point, Side.BRANCH, Course.SEEDED));
    }
    withOneSeed("kill", UnevenReplicas::kill);
    withOneSeed("empty disk on", UnevenReplicas::wipe);
    withOneSeed("isolate", UnevenReplicas::isolate);
    withOneSeed(
        "power loss on all of branch, with",
        (stage, _) -> Scenarios.losePower(stage.strike(stage.cluster().replicas(Side.BRANCH))));
    withOneSeed(
        "log trimmed, and empty disk on",
        (stage, seeded) -> {
          seeded.kill();
          stage.trimLog();
          wipe(stage, seeded);
        });
    withOneSeed(
        "kill all of production, and empty disk on",
        (stage, seeded) -> {
          // A lender that restarts has dropped its checkpoint, so nobody has the seed's rows.
          seeded.kill();
          stage.strike(stage.cluster().replicas(Side.PRODUCTION)).forEach(Machine::kill);
          wipe(stage, seeded);
        });
    withOneSeed("kill another replica than", (stage, seeded) -> kill(stage, other(stage, seeded)));
  }

  private void addHandoverFaults() {
    for (Side side : List.of(Side.PRODUCTION, Side.BRANCH)) {
      var leader = new Role(side, Role.Part.LEADER);
      inHandover(leader, "kill", UnevenReplicas::kill);
      inHandover(leader, "isolate", UnevenReplicas::isolate);
      inHandover(leader, "freeze", Scenarios::freeze);
      inHandover(
          leader,
          "kill a peer of",
          (stage, old) -> stage.strike(others(stage, old).getFirst()).kill());
      add("slow syncs for long on " + leader, stage -> slowSyncs(stage, stage.strike(leader)));
      add("short pauses for long on " + leader, stage -> stutter(stage, stage.strike(leader)));
    }
    var follower = new Role(Side.PRODUCTION, Role.Part.FOLLOWER);
    add("short pauses for long on " + follower, stage -> stutter(stage, stage.strike(follower)));
  }

  private void addAt(Aim aim) {
    add("crash at " + aim, stage -> stage.aim(aim, Machine::kill));
    add("empty disk at " + aim, stage -> stage.aim(aim, machine -> wipe(stage, machine)));
    add(
        "power loss on everything at " + aim,
        stage -> stage.aim(aim, _ -> Scenarios.losePower(stage.strike(stage.cluster().all()))));
  }

  /**
   * Keeps the others from filling in, lets a branch be used, and strikes the replica that serves.
   */
  private void withOneSeed(String name, Scenarios.Blow blow) {
    add(
        name + " the only seeded branch replica",
        whole ->
            whole.holdAll(
                FILLING,
                stage -> {
                  Optional<Machine> seeded = stage.await(COPIED);
                  int branches = stage.cycles().branches();
                  if (seeded.isPresent()) {
                    allowHeadStart("a branch is ready", () -> stage.cycles().branches() > branches);
                    stage.linger();
                    blow.strike(stage, seeded.get());
                  }
                }));
  }

  /** Stops a leader cleanly, and strikes once it has stopped taking writes. */
  private void inHandover(Role leader, String name, Scenarios.Blow blow) {
    var aim = new Aim("raft.handing-over", leader.side(), Course.ANY);
    add(
        name + " " + leader + " after it began a handover",
        stage -> {
          Machine stopping = stage.strike(leader);
          stage.aim(aim, stopping::askToStop, old -> blow.strike(stage, old));
          stopping.stopCleanly();
        });
  }

  private static void slowSyncs(Stage stage, Machine machine) {
    Process tracer = machine.slowSyncs(stage.random().nextInt(30, 200));
    Patience.sleep(SLOW_MILLIS);
    System.out.println("  still leads: " + (stage.cluster().leads(machine) ? "yes" : "no"));
    tracer.destroy();
    tracer.onExit().join();
  }

  /** No pause is long enough for an election. */
  private static void stutter(Stage stage, Machine machine) {
    for (long start = Span.now(); Span.since(start).millis() < SLOW_MILLIS; ) {
      machine.pause();
      Patience.sleep(stage.random().nextInt(30, 150));
      machine.resume();
      Patience.sleep(50);
    }
    System.out.println("  still leads: " + (stage.cluster().leads(machine) ? "yes" : "no"));
  }

  private static void isolate(Stage stage, Machine machine) {
    stage.network().isolate(stage.strike(machine));
    stage.linger();
    stage.network().heal();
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
  static void wipe(Stage stage, Machine machine) {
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
