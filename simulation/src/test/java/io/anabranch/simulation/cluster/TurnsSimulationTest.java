package io.anabranch.simulation.cluster;

import static io.anabranch.net.NodeKind.BRANCH_SHARD;
import static io.anabranch.net.NodeKind.PRODUCTION_SHARD;

import io.anabranch.api.Endpoint;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.base.budget.Commits;
import io.anabranch.base.budget.Priority;
import io.anabranch.base.budget.Turns;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.net.NodeKind;
import io.anabranch.raft.RaftGroup;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Beside writes, the steps that all of a node's shards take at the same moment wait in the node's
 * line. Other steps fill that line here, as those of many more shards would.
 */
class TurnsSimulationTest {
  private static final int SEEDS = 2;
  private static final String BRANCH = "work";

  /** They fill a line for 3 s, which is within the patience of every step. */
  private static final int OTHER_STEPS = 15;

  @Test
  void stepsOfBranchesAndSwitchesWaitForTheirTurnAndWritesDoNot() {
    Seeds.runInForks(SEEDS, WithFullLines.class);
  }

  private static final class WithFullLines implements Consumer<World> {
    @Override
    public void accept(World world) {
      new Scenario().playIn(world);
    }
  }

  private static final class Scenario {
    private World world;
    private Cluster cluster;
    private Client client;
    private SimulatedProcess director;
    private int writes;

    void playIn(World world) {
      this.world = world;
      try (var opened = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        cluster = opened;
        world.run(
            Duration.ofMinutes(5),
            process -> {
              director = process;
              client = new Client(world, cluster, process);
              play();
            });
      }
    }

    private void play() {
      production("CREATE TABLE beats (id int PRIMARY KEY)");
      production("CREATE TABLE notes (id int PRIMARY KEY, body text)");
      production("INSERT INTO notes SELECT i, repeat('x', 400) FROM generate_series(1, 600) i");
      director.launch("writer", this::write);
      director.sleep(Duration.ofSeconds(2));

      waits(BRANCH_SHARD, null, "seed.copied", this::createBranch);
      client.finish(client.call(Endpoint.DROP, BRANCH));
      director.sleep(Duration.ofSeconds(2));
      waits(PRODUCTION_SHARD, null, "seed.checkpointed", this::createBranch);
      waits(PRODUCTION_SHARD, null, "switch.begun", () -> createTable("first"));
      waits(BRANCH_SHARD, null, "feed.at-event", () -> createTable("second"));
      waits(
          BRANCH_SHARD,
          "switch.armed",
          "switch.swapping",
          () -> edit("CREATE INDEX by_body ON notes (body)"));
      waits(PRODUCTION_SHARD, "build.started", "build.ingested", this::merge);
      edit("DROP INDEX by_body");
      waits(PRODUCTION_SHARD, "store.sweep", "store.swept", this::mergeAndOutlastVersions);

      waits(PRODUCTION_SHARD, null, "raft.handing-over", this::handOverProduction);

      List<Boolean> early =
          play(PRODUCTION_SHARD, "switch.armed", "switch.swapped", () -> createTable("third"));
      world.check(!early.contains(false), "production's swap waits for no turn", early);

      edit("CREATE INDEX by_body ON notes (body)");
      mergeAndOutlastVersions();
      edit("DROP INDEX by_body");
      waits(PRODUCTION_SHARD, "switch.armed", "store.sweep-flushed", this::merge);
    }

    private void waits(NodeKind kind, String from, String step, Runnable action) {
      List<Boolean> early = play(kind, from, step, action);
      world.check(!early.contains(true), "a step waits for its turn", kind, step, early);
    }

    /**
     * Fills the lines at a failpoint, or for null at once. Returns, for each time that the step was
     * reached, whether that was ahead of the line.
     */
    private List<Boolean> play(NodeKind kind, String from, String step, Runnable action) {
      var early = new ArrayList<Boolean>();
      Map<Machine, CompletableFuture<?>> lines = new HashMap<>();
      for (Machine machine : machines(kind)) {
        Runnable fill = () -> lines.computeIfAbsent(machine, _ -> fill(machine));
        machine.onFailpoint((_, reached) -> {
          if (reached.equals(from)) {
            fill.run();
          } else if (reached.equals(step) && lines.containsKey(machine)) {
            early.add(!lines.get(machine).isDone());
          }
        });
        if (from == null) {
          machine.process().launch("fill", fill);
        }
      }
      action.run();
      director.sleep(Duration.ofSeconds(6));
      world.check(!early.isEmpty(), "the step is reached", kind, step);
      return early;
    }

    /** A build's priority changes as it goes, so it may be in any of the lines. */
    private CompletableFuture<?> fill(Machine machine) {
      return CompletableFuture.anyOf(
          Stream.of(Priority.values())
              .map(line -> fill(machine, line))
              .toArray(CompletableFuture<?>[]::new));
    }

    /** Returns when the last of the other steps has its turn. */
    private CompletableFuture<Void> fill(Machine machine, Priority line) {
      var last = new CompletableFuture<Void>();
      Turns turns = machine.process().budget().turns();
      int writesBefore = writes;
      for (int i = 0; i < OTHER_STEPS; i++) {
        turns.take(() -> line, Duration.ofMinutes(1), CompletableFuture<Void>::new);
      }
      turns.take(
          () -> line,
          Duration.ofMinutes(1),
          () -> {
            world.check(
                writes > writesBefore + OTHER_STEPS, "writes pass the line", writes - writesBefore);
            last.complete(null);
            return last;
          });
      return last;
    }

    /** The branch nodes hear of the writes, as they do on a machine of production's. */
    private void write() {
      while (true) {
        production("INSERT INTO beats VALUES (%d)".formatted(writes++));
        machines(BRANCH_SHARD)
            .forEach(machine ->
                machine
                    .process()
                    .launch(
                        "hear",
                        () -> machine.process().budget().wrote(new Commits(1, 0, 0, true, true))));
        director.sleep(Duration.ofMillis(100));
      }
    }

    private List<Machine> machines(NodeKind kind) {
      return cluster.machines().stream().filter(machine -> machine.kind == kind).toList();
    }

    private void createBranch() {
      client.finish(client.call(Endpoint.CREATE, BRANCH, new Messages.CreateBranch(false, null)));
    }

    private void handOverProduction() {
      director.sleep(Duration.ofSeconds(1));
      for (Machine machine : machines(PRODUCTION_SHARD)) {
        machine.process().launch("hand-over", () -> machine.groups().forEach(RaftGroup::handOver));
      }
    }

    private void createTable(String name) {
      production("CREATE TABLE %s (id int PRIMARY KEY)".formatted(name));
    }

    private void edit(String statement) {
      client.insist(BRANCH, sql -> sql.run(statement));
    }

    /** A sweep waits for the versions that the moments before the swap have left. */
    private void mergeAndOutlastVersions() {
      merge();
      director.sleep(Duration.ofSeconds(10));
    }

    private void merge() {
      client.call(Endpoint.MERGE_REQUEST, BRANCH, Messages.RequestMerge.CHECKED);
      client.call(Endpoint.MERGE_APPROVE, BRANCH, new Messages.Approve(null));
      MergeStatus status = client.call(Endpoint.MERGE_APPLY, BRANCH, new Messages.Apply(false, 0L));
      while (!status.settled()) {
        status = client.call(Endpoint.MERGE_WAIT, BRANCH);
      }
    }

    private void production(String statement) {
      client.insist(Ledger.PRODUCTION, sql -> sql.run(statement));
    }
  }
}
