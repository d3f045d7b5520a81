package io.anabranch.simulation.cluster;

import io.anabranch.api.ApiException;
import io.anabranch.api.Endpoint;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.base.Scheduler;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * A merge adds a foreign key, another copies its tables, a third drops it and is reverted, while
 * clients race to make orphans and machines fail.
 */
class KeySimulationTest {
  private static final int SEEDS_PER_CORE = 1;
  private static final Duration FAULTS_LAST = Duration.ofSeconds(15);

  @Test
  void noOrphanIsCommittedUnderAValidKey() {
    Seeds.runInForks(
        SEEDS_PER_CORE * Runtime.getRuntime().availableProcessors(),
        Scenario.class,
        "23503",
        "blocked merge",
        "blocked revert");
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      try (var cluster =
          Cluster.sometimesBuildingAhead(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        world.run(
            Duration.ofMinutes(3),
            director -> {
              var client = new Client(world, cluster, director);
              var families = new Families(world, client, director);
              var faults = new Faults(world, cluster, world.pick(List.of(Exposure.values())));
              var owner = new Owner(world, client, director, families);
              families.create();
              owner.prepare();
              families.start();
              director.launch("faults", () -> faults.run(director, FAULTS_LAST));
              owner.work();
              faults.stop();
              families.stop();
            });
      }
    }
  }

  /**
   * The clients grow more careful each time that they block the key, so that it only just gets
   * through.
   */
  private record Owner(World world, Client client, Scheduler director, Families families) {
    void prepare() {
      branch(
          "adds",
          "ALTER TABLE children DROP CONSTRAINT IF EXISTS link, ADD CONSTRAINT link FOREIGN KEY (k, parent) REFERENCES parents (k, code)"
              + world.pick(
                  List.of(
                      "",
                      " ON DELETE RESTRICT",
                      " ON DELETE CASCADE",
                      " ON DELETE SET NULL (parent)"))
              + world.pick(List.of("", " ON UPDATE CASCADE"))
              + world.pick(List.of("", " INITIALLY DEFERRED")));
    }

    void work() {
      request("adds");
      double share = 0.4;
      do {
        families.mend(share);
        share /= 2;
      } while (!apply("adds"));
      families.keyCame();

      branch(
          "copies",
          "ALTER TABLE %s ADD IF NOT EXISTS twice int GENERATED ALWAYS AS (id * 2) STORED"
              .formatted(world.pick(List.of("parents", "children"))));
      merge("copies");
      director.sleep(world.between(Duration.ofMillis(500), Duration.ofSeconds(3)));

      branch("drops", "ALTER TABLE children DROP CONSTRAINT IF EXISTS link");
      families.keyMayGo();
      merge("drops");
      share = 0.4;
      do {
        families.mend(share);
        share /= 2;
      } while (!revert("drops"));
      families.keyCame();
      director.sleep(Duration.ofSeconds(1));
    }

    private void branch(String name, String ddl) {
      client.finish(client.call(Endpoint.CREATE, name, new Messages.CreateBranch(false, null)));
      client.insist(name, sql -> sql.run(ddl));
    }

    private void request(String name) {
      client.call(Endpoint.MERGE_REQUEST, name, new Messages.RequestMerge(true, false));
      client.call(Endpoint.MERGE_APPROVE, name, new Messages.Approve(null));
    }

    private void merge(String name) {
      request(name);
      world.check(apply(name), "no row blocks a merge that brings no key", name);
    }

    private boolean apply(String name) {
      client.call(Endpoint.MERGE_APPLY, name, new Messages.Apply(false, null));
      MergeStatus merge =
          client.callUntil(Endpoint.MERGE_WAIT, name, Messages.Empty.EMPTY, MergeStatus::settled);
      if (merge.state() != MergeStatus.State.MERGED) {
        world.check(merge.state() == MergeStatus.State.BLOCKED, "only rows block a merge", merge);
        world.count("blocked merge");
      }
      return merge.state() == MergeStatus.State.MERGED;
    }

    private boolean revert(String name) {
      try {
        client.finish(client.call(Endpoint.MERGE_REVERT, name, new Messages.Revert(null, false)));
        return true;
      } catch (ApiException e) {
        world.check(!e.problem().misfits().isEmpty(), "only rows block a revert", e.problem());
        world.count("blocked revert");
        return false;
      }
    }
  }
}
