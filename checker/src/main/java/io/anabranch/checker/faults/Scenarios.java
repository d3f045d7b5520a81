package io.anabranch.checker.faults;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Span;
import io.anabranch.checker.workload.Cycles.Course;
import io.anabranch.checker.workload.Patience;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Every fault of the long suite. */
public final class Scenarios {
  private static final Aim SEED_COPIED = new Aim("seed.copied", Side.BRANCH, Course.SEEDED);
  private static final Aim DISARMING = new Aim("switch.disarming", Side.PRODUCTION, Course.DIRECT);

  /** Steps just after which something must be on disk, or must be safe to lose. */
  private static final String DURABLE_STEPS =
      "seed.(copied|staged|adopted)|store.(imported|sweep)|build.(range-done|ingested|verified)|switch.(ready|armed|decided|swapped)|commit.(prepared|decided)|cut.marked";

  private static final String SEED_FILES = "**/role/**.sst";
  private static final int LEADER_RETURN_MILLIS = 10_000;

  /** A node warms up before it leads. */
  private static final int LATEST_RETURN_MILLIS = 120_000;

  private final List<Scenario> all = new ArrayList<>();

  private Scenarios() {
    addProcessFaults();
    addNetworkFaults();
    addDiskFaults();
    addLogFaults();
    all.addAll(SecondFaults.all());
    for (Aim aim : Aim.all()) {
      add("crash at " + aim, stage -> stage.aim(aim, Machine::kill));
      add("freeze at " + aim, stage -> stage.aim(aim, machine -> freeze(stage, machine)));
    }
    add("crash at " + DISARMING, stage -> abandonSwap(stage, Machine::kill));
    add("freeze at " + DISARMING, stage -> abandonSwap(stage, machine -> freeze(stage, machine)));
    all.addAll(MoveFaults.all());
  }

  /** Returns the scenarios whose whole name matches the regular expression. */
  public static List<Scenario> matching(String pattern) {
    return Scenario.matching(new Scenarios().all, pattern);
  }

  private void addProcessFaults() {
    onEach(
        Role.all(),
        "kill",
        (stage, machine) -> {
          machine.kill();
          stage.linger();
        });
    onEach(
        Role.all(),
        "pause",
        (stage, machine) -> {
          machine.pause();
          stage.linger();
          machine.resume();
        });
    onEach(Role.all(), "restart", (_, machine) -> machine.stopCleanly());
    add(
        "kill everything",
        stage -> stage.strike(stage.cluster().all()).parallelStream().forEach(Machine::kill));
    add(
        "restart everything",
        stage ->
            stage.strike(stage.cluster().all()).parallelStream().forEach(Machine::stopCleanly));
    add(
        "kill the command line",
        stage -> {
          stage.begin();
          for (int i = 0; i < 8; i++) {
            Patience.sleep(stage.random().nextInt(200, 1500));
            Patience.until("a command to kill", stage.tool()::killRunning);
          }
        });
    add("restart production leader, until it leads again", Scenarios::restartAndReturn);
    add("overload with many writers", stage -> stage.note(stage.extraLoad().manyWriters()));
    add("overload with huge rows", stage -> stage.note(stage.extraLoad().hugeRows()));
    add(
        "overload with open transactions",
        stage -> stage.note(stage.extraLoad().openTransactions()));
    for (Side side : Side.values()) {
      add(
          "kill two of " + side,
          stage -> {
            stage.strike(shuffled(stage, side).subList(0, 2)).forEach(Machine::kill);
            stage.linger();
          });
    }
  }

  private void addNetworkFaults() {
    partition(Role.all(), "isolate", Network::isolate);
    partition(Role.withDisks(), "lose packets from", Network::mute);
    partition(Role.withDisks(), "lose packets to", Network::deafen);
    partition(Role.withDisks(), "block connections from", Network::blockOutgoing);
    partition(Role.withDisks(), "block connections to", Network::blockIncoming);
    onEach(
        Role.withDisks(),
        "cut one link of",
        (stage, machine) -> {
          stage
              .network()
              .separate(
                  machine,
                  shuffled(stage, machine.side()).stream()
                      .filter(other -> !other.equals(machine))
                      .findFirst()
                      .orElseThrow());
          stage.linger();
          stage.network().heal();
        });
    onEach(
        List.of(
            new Role(Side.PRODUCTION, Role.Part.LEADER), new Role(Side.BRANCH, Role.Part.LEADER)),
        "cut the gateway's link to",
        (stage, machine) -> {
          Role gateway = new Role(machine.side(), Role.Part.GATEWAY);
          stage.network().separate(machine, stage.cluster().find(gateway, stage.random()));
          stage.linger();
          stage.network().heal();
        });
  }

  private void addDiskFaults() {
    onEach(Role.withDisks(), "power loss on", (_, machine) -> losePower(List.of(machine)));
    add("power loss on everything", stage -> losePower(stage.strike(stage.cluster().all())));
    for (Aim aim : Aim.all()) {
      if (aim.point().matches(DURABLE_STEPS)) {
        add(
            "power loss on everything at " + aim,
            stage -> stage.aim(aim, _ -> losePower(stage.strike(stage.cluster().all()))));
      }
    }
    onEach(
        Role.withDisks(),
        "empty disk on",
        (_, machine) -> {
          machine.kill();
          machine.disk().erase();
        });
    onEach(Role.withDisks(), "replace", Scenarios::replace);
    onEach(
        Role.withDisks(),
        "old disk on",
        (stage, machine) -> {
          keepCopy(stage, machine);
          stage.linger();
          machine.kill();
          machine.disk().restoreCopy();
        });
    onEach(
        Role.withDisks(),
        "slow disk on",
        (stage, machine) -> {
          Process tracer = machine.slowSyncs(stage.random().nextInt(50, 1500));
          Patience.sleep(2000);
          stage.linger();
          tracer.destroy();
          tracer.onExit().join();
        });
    onEach(
        Role.withDisks(),
        "full disk on",
        (stage, machine) -> {
          machine.mayDie(true);
          machine.disk().fill();
          stage.trimLog();
          stage.linger();
          machine.disk().free();
        });
    onEach(
        Role.withDisks(),
        "damaged log on",
        (stage, machine) -> {
          machine.kill();
          machine.disk().damage("**.segment", stage.random());
        });
    onEach(
        Role.withDisks().stream().filter(role -> role.side() != Side.CONTROL).toList(),
        "damaged tables on",
        (stage, machine) -> {
          machine.kill();
          machine.disk().damage("**/store-*/*.sst", stage.random());
        });
    onEach(
        Role.withDisks().stream().filter(role -> role.side() != Side.CONTROL).toList(),
        "one bad block on",
        (_, machine) -> {
          machine.stopCleanly();
          machine.disk().damageLargest("**/store-*/*.sst");
        });
    for (Side side : Side.values()) {
      add(
          "power loss on all of " + side,
          stage -> losePower(stage.strike(stage.cluster().replicas(side))));
      add(
          "old disk, with the other holder cut off, in " + side,
          stage -> forget(stage, side, Disk::restoreCopy));
      add(
          "empty disk, with the other holder cut off, in " + side,
          stage ->
              forget(
                  stage,
                  side,
                  disk -> {
                    disk.restoreCopy();
                    disk.erase();
                  }));
    }
    for (Aim aim :
        List.of(
            new Aim("seed.checkpointed", Side.PRODUCTION, Course.SEEDED),
            new Aim("transfer.file-copied", Side.BRANCH, Course.SEEDED),
            SEED_COPIED)) {
      add(
          "damaged snapshot at " + aim,
          stage -> spoil(stage, aim, disk -> disk.damage(SEED_FILES, stage.random())));
      add(
          "one bad block at " + aim,
          stage -> spoil(stage, aim, disk -> disk.damageLargest(SEED_FILES)));
    }
  }

  private interface Damage {
    /** Returns how many files it damaged. */
    int to(Disk disk) throws IOException;
  }

  private static void spoil(Stage stage, Aim aim, Damage damage) throws IOException {
    stage.aim(
        aim,
        machine -> {
          machine.pause();
          System.out.println("  damaged files: " + damage.to(machine.disk()));
          machine.resume();
        });
  }

  private void addLogFaults() {
    for (Aim aim :
        List.of(
            new Aim("seed.begun", Side.BRANCH, Course.SEEDED),
            SEED_COPIED,
            new Aim("build.loaded", Side.PRODUCTION, Course.DIRECT),
            new Aim("catalog.switch.decided", Side.CONTROL, Course.DIRECT))) {
      add("log trimmed at " + aim, stage -> stage.aim(aim, _ -> stage.trimLog()));
    }
    add(
        "log trimmed while the branch cluster is paused",
        stage -> {
          List<Machine> mirrors = stage.strike(stage.cluster().replicas(Side.BRANCH));
          mirrors.forEach(Machine::pause);
          stage.trimLog();
          stage.linger();
          mirrors.forEach(Machine::resume);
        });
    add(
        "log trimmed while the branch cluster is down",
        stage -> {
          stage.strike(stage.cluster().replicas(Side.BRANCH)).forEach(Machine::kill);
          stage.trimLog();
          stage.linger();
        });
    add(
        "log trimmed while the clusters are apart",
        stage -> {
          for (Machine mirror : stage.strike(stage.cluster().replicas(Side.BRANCH))) {
            stage
                .cluster()
                .replicas(Side.PRODUCTION)
                .forEach(source -> stage.network().separate(mirror, source));
          }
          stage.trimLog();
          stage.linger();
          stage.network().heal();
        });
  }

  private static void restartAndReturn(Stage stage) {
    Machine machine = stage.strike(new Role(Side.PRODUCTION, Role.Part.LEADER));
    machine.stopCleanly();
    stage.cluster().recover();
    long back = Span.now();
    Patience.sleep(LEADER_RETURN_MILLIS);
    if (!stage.cluster().isPreferredLeader(machine)) {
      return;
    }
    Patience.until(
        "the return of " + machine,
        () -> stage.cluster().leads(machine) || Span.since(back).millis() > LATEST_RETURN_MILLIS);
    System.out.println(
        "  leads after " + Span.since(back).millis() + " ms: " + stage.cluster().leads(machine));
  }

  /** Stops just the thread at the failpoint or, as often, its whole process. */
  static void freeze(Stage stage, Machine machine) {
    if (stage.random().nextBoolean()) {
      machine.pause();
    }
    Patience.sleep(stage.random().nextInt(400, 5000));
    machine.resume();
  }

  /** Freezes the catalog with production's shards armed, until one of them gives the attempt up. */
  private static void abandonSwap(Stage stage, Stage.Harm harm) throws IOException {
    // Waiting for this first makes the next armed switch a merge, and not a branch's DDL.
    stage.await(new Aim("switch.ready", Side.PRODUCTION, Course.DIRECT));
    stage.aim(
        new Aim("catalog.switch.armed", Side.CONTROL, Course.DIRECT),
        _ -> stage.aim(DISARMING, harm));
  }

  /** Replaces a machine for good. Later the old one comes back, with all that it had. */
  private static void replace(Stage stage, Machine machine) throws IOException {
    machine.kill();
    Machine old = stage.cluster().replace(machine);
    stage.cluster().recover();
    old.mayDie(true);
    old.start();
    Patience.sleep(8000);
    stage.note(new Event.Returned(old.toString(), stage.cluster().isUp(old)));
    old.retire();
  }

  static void losePower(List<Machine> machines) {
    machines.parallelStream().forEach(Machine::pause);
    machines.parallelStream()
        .forEach(machine -> {
          machine.kill();
          machine.disk().losePower();
        });
  }

  /** Copies the disk of a running node or, as often, of one that stopped cleanly. */
  private static void keepCopy(Stage stage, Machine machine) {
    if (stage.random().nextBoolean()) {
      machine.stopCleanly();
    } else {
      machine.pause();
    }
    machine.disk().keepCopy();
    machine.resume();
    stage.cluster().recover();
  }

  /**
   * Two replicas acknowledge writes that the third never sees. Then one of the two forgets them and
   * the other is cut off, which leaves a majority that knows nothing of those writes.
   */
  private static void forget(Stage stage, Side side, Consumer<Disk> loss) {
    List<Machine> replicas = stage.strike(shuffled(stage, side));
    Machine forgetful = replicas.get(0);
    keepCopy(stage, forgetful);
    stage.network().isolate(replicas.get(1));
    Patience.sleep(5000);
    forgetful.kill();
    loss.accept(forgetful.disk());
    stage.network().heal();
    stage.network().isolate(replicas.get(2));
    forgetful.start();
    Patience.sleep(12_000);
    stage.network().heal();
  }

  static List<Machine> shuffled(Stage stage, Side side) {
    var replicas = new ArrayList<>(stage.cluster().replicas(side));
    Collections.shuffle(replicas, stage.random());
    return replicas;
  }

  interface Blow {
    void strike(Stage stage, Machine machine) throws IOException;
  }

  private void partition(List<Role> roles, String name, BiConsumer<Network, Machine> cut) {
    onEach(
        roles,
        name,
        (stage, machine) -> {
          cut.accept(stage.network(), machine);
          stage.linger();
          stage.network().heal();
        });
  }

  private void onEach(List<Role> roles, String name, Blow blow) {
    roles.forEach(role -> add(name + " " + role, stage -> blow.strike(stage, stage.strike(role))));
  }

  private void add(String name, Scenario.Script script) {
    all.add(new Scenario(name, script));
  }
}
