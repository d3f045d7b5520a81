package io.anabranch.checker.faults;

import io.anabranch.checker.workload.Patience;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A disk's fault or an operator's step that comes while another replica is away. */
final class SecondFaults {
  private static final int ELECTIONS_MILLIS = 12_000;

  private SecondFaults() {}

  static List<Scenario> all() {
    var all = new ArrayList<Scenario>();
    for (Side side : Side.values()) {
      all.add(
          new Scenario(
              "damaged log after a clean stop, with the other holder cut off, in " + side,
              stage -> damageStoppedLog(stage, side)));
      all.add(
          new Scenario(
              "accept data loss, and the missing replica returns, in " + side,
              stage -> override(stage, side)));
    }
    all.add(new Scenario("the branch cluster's folder on production", SecondFaults::mixUp));
    return all;
  }

  /** A clean stop vouches for a log that then loses writes which only one other replica has. */
  private static void damageStoppedLog(Stage stage, Side side) throws IOException {
    List<Machine> replicas = stage.strike(Scenarios.shuffled(stage, side));
    Machine damaged = replicas.get(0);
    stage.network().isolate(replicas.get(1));
    Patience.sleep(5000);
    damaged.stopCleanly();
    damaged.disk().damage("**.segment", stage.random());
    stage.network().heal();
    stage.network().isolate(replicas.get(2));
    damaged.start();
    Patience.sleep(ELECTIONS_MILLIS);
    stage.network().heal();
  }

  /**
   * The two that remain hold every acknowledged write, so the override loses none. The third then
   * comes back with a history that may end otherwise.
   */
  private static void override(Stage stage, Side side) {
    List<Machine> replicas = stage.strike(Scenarios.shuffled(stage, side));
    replicas.get(0).kill();
    stage.linger();
    Machine crashed = replicas.get(1);
    crashed.kill();
    crashed.startWith(
        IntStream.range(0, side == Side.CONTROL ? 1 : stage.cluster().shards())
            .boxed()
            .flatMap(shard -> Stream.of("--accept-data-loss", shard.toString()))
            .toList());
    Patience.until("the return of " + crashed, () -> stage.cluster().isUp(crashed));
    stage.linger();
  }

  /** A replica is started on a copy of another node's volume, and later on its own again. */
  private static void mixUp(Stage stage) throws IOException {
    Machine confused = stage.strike(Scenarios.shuffled(stage, Side.PRODUCTION).getFirst());
    Machine owner = stage.strike(Scenarios.shuffled(stage, Side.BRANCH).getFirst());
    confused.kill();
    confused.disk().keepCopy();
    confused.disk().erase();
    owner.kill();
    Programs.run("cp", "-a", owner.disk().data(), confused.disk().data());
    owner.start();
    confused.start();
    Patience.sleep(ELECTIONS_MILLIS);
    confused.kill();
    confused.disk().restoreCopy();
  }
}
