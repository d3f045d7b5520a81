package io.anabranch.simulation.cluster;

import io.anabranch.api.Endpoint;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The last branch is dropped while the feed has a merge's swap in hand. */
class DroppedMirrorSimulationTest {
  private enum Stage {
    BEFORE,
    MERGING,
    MERGED,
    DROPPED
  }

  @Test
  void theFeedLeavesTheSwapOfAMirrorThatIsGone() {
    Seeds.runInForks(1, Scenario.class, "held");
  }

  private static final class Scenario implements Consumer<World> {
    private static final String BRANCH = Developer.CHANGED;

    @Override
    public void accept(World world) {
      var stage = new AtomicReference<>(Stage.BEFORE);
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        for (Machine each : cluster.machines()) {
          each.onFailpoint((machine, step) -> {
            world.check(!step.equals("feed.broken"), "the feed meets no bug", machine.id);
            Stage at = stage.get();
            while (step.equals("feed.at-event")
                && (at == Stage.MERGING || at == Stage.MERGED)
                && stage.get() == at) {
              world.count(at == Stage.MERGED ? "held" : "delayed");
              machine.process().sleep(Duration.ofMillis(500));
            }
          });
        }
        world.run(
            Duration.ofMinutes(2),
            director -> {
              var client = new Client(world, cluster, director);
              var archives = new Archives(world, client);
              var create = new Messages.CreateBranch(false, null);
              client.finish(client.call(Endpoint.CREATE, BRANCH, create));
              client.insist(BRANCH, sql -> sql.run("CREATE INDEX ON letters (n)"));
              client.call(Endpoint.MERGE_REQUEST, BRANCH, new Messages.RequestMerge(true, false));
              client.call(Endpoint.MERGE_APPROVE, BRANCH, new Messages.Approve(null));
              stage.set(Stage.MERGING);
              client.call(Endpoint.MERGE_APPLY, BRANCH, new Messages.Apply(false, null));
              client.callUntil(
                  Endpoint.MERGE_WAIT,
                  BRANCH,
                  Messages.Empty.EMPTY,
                  merge -> merge.state() == MergeStatus.State.MERGED);
              stage.set(Stage.MERGED);
              director.sleep(Duration.ofSeconds(2));
              client.finish(client.call(Endpoint.DROP, BRANCH));
              stage.set(Stage.DROPPED);
              director.sleep(Duration.ofSeconds(2));
              client.finish(client.call(Endpoint.CREATE, BRANCH, create));
              archives.audit();
            });
      }
    }
  }
}
