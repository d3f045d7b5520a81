package io.anabranch.simulation.cluster;

import com.google.common.collect.Sets;
import io.anabranch.api.Endpoint;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.base.Folders;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.World;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A branch is read, written, altered and merged while its large tables come slowly. Receivers and
 * lenders crash or lose their disks at each step.
 */
class ArrivingTablesSimulationTest {
  private static final int SEEDS = 6;
  private static final Set<String> STEPS =
      Set.of(
          "seed.part-begun",
          "seed.part-copied",
          "store.arriving",
          "seed.part-arrived",
          "seed.second-lender",
          "seed.lender-replaced");

  @Test
  void aBranchIsRightWhicheverTablesHaveCome() {
    Seeds.runInForks(SEEDS, Scenario.class, "seed.part-arrived", "merge");
  }

  @Test
  void aBranchIsRightThoughItsLendersAreLostInMidCopy() {
    Seeds.runInForks(4, LostLenders.class, "seed.part-arrived", "seed.lender-replaced", "merge");
  }

  @Test
  void aLenderThatFallsSilentBeforeTheHeadCostsOnlyTime() {
    Seeds.runInForks(2, SilentLender.class, "silenced");
  }

  @Test
  void aLongBuildAtASwapDoesNotCostTheMirrorWhenTheLenderIsLost() {
    Seeds.runInForks(2, LongBuild.class, "seed.lender-replaced", "long build");
  }

  @Test
  void aMergeSaysThatItsBranchWaitsForTheCopy() {
    Seeds.runInForks(2, MergeAheadOfTheCopy.class);
  }

  @Test
  void statementsThatWaitForATableOutlastACopyThatIsGivenUp() {
    Seeds.runInForks(2, CopyGivenUp.class);
  }

  @Test
  void tablesThatHaveArrivedOutlastACopyThatIsGivenUp() {
    Seeds.runInForks(2, SomeTablesGivenUp.class);
  }

  @Test
  void aCrashKeepsToTheLenderThatTookOver() {
    Seeds.runInForks(1, CrashAfterANewLender.class);
  }

  private static final class CrashAfterANewLender implements Consumer<World> {
    @Override
    public void accept(World world) {
      Set<String> held = new HashSet<>(Set.of("seed.part-begun"));
      List<String> steps = new ArrayList<>();
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        for (Machine each : cluster.machines()) {
          each.onFailpoint((machine, step) -> {
            steps.add(step);
            while (held.contains(step)) {
              machine.process().sleep(Duration.ofSeconds(1));
            }
          });
        }
        world.run(
            Duration.ofMinutes(3),
            director -> {
              var client = new Client(world, cluster, director);
              var archives = new Archives(world, client);
              createBranch(client);
              crashAll(cluster, NodeKind.PRODUCTION_SHARD);
              held.add("seed.part-copied");
              held.remove("seed.part-begun");
              while (Collections.frequency(steps, "seed.part-copied") < cluster.shardCount()) {
                director.sleep(Duration.ofMillis(100));
              }
              world.check(steps.contains("seed.lender-replaced"), "the lender has changed");
              crashAll(cluster, NodeKind.BRANCH_SHARD);
              steps.clear();
              held.clear();
              archives.audit();
              world.check(!steps.contains("seed.checkpointed"), "no other checkpoint is made");
            });
      }
    }
  }

  @Test
  void aCheckpointThatIsLeftLeavesNoPieces() {
    Seeds.runInForks(1, TwoNewLenders.class);
  }

  private static final class TwoNewLenders implements Consumer<World> {
    @Override
    public void accept(World world) {
      var crashes = new AtomicInteger();
      var lasting = new AtomicBoolean(true);
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        for (Machine each : cluster.machines()) {
          each.onFailpoint((machine, step) -> {
            int before = crashes.get();
            String held = before == 0 ? "seed.part-begun" : "seed.part-copied";
            while (step.equals(held) && lasting.get() && crashes.get() == before) {
              machine.process().sleep(Duration.ofSeconds(1));
            }
          });
        }
        world.run(
            Duration.ofMinutes(2),
            director -> {
              var client = new Client(world, cluster, director);
              var archives = new Archives(world, client);
              createBranch(client);
              director.sleep(Duration.ofSeconds(5));
              Set<Path> left = Set.of();
              for (int lender = 0; lender < 2; lender++) {
                left = laterCheckpoints(cluster);
                crashAll(cluster, NodeKind.PRODUCTION_SHARD);
                crashes.incrementAndGet();
                while (Sets.difference(laterCheckpoints(cluster), left).size()
                    < cluster.shardCount()) {
                  director.sleep(Duration.ofMillis(100));
                }
                director.sleep(Duration.ofSeconds(5));
              }
              Set<Path> kept = Sets.intersection(laterCheckpoints(cluster), left);
              world.check(kept.isEmpty(), "a checkpoint that was left is deleted", kept);
              lasting.set(false);
              archives.audit();
            });
      }
    }
  }

  @Test
  void aSecondLenderLeavesNoPieces() {
    Seeds.runInForks(1, SlowSecondLender.class);
  }

  /** The lender falls silent at the first large table, and all others once one has joined. */
  private static final class SlowSecondLender implements Consumer<World> {
    @Override
    public void accept(World world) {
      var lender = new AtomicReference<NodeId>();
      var silenced = new AtomicBoolean();
      var tried = new AtomicBoolean();
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        for (Machine each : cluster.machines()) {
          each.onFailpoint((machine, step) -> {
            if (step.equals("seed.checkpointed")) {
              lender.compareAndSet(null, machine.id);
            } else if (step.equals("seed.part-begun") && !silenced.getAndSet(true)) {
              cluster.network.delay(
                  (from, to) -> from.equals(lender.get()) && to.name().startsWith("b"),
                  Duration.ofSeconds(10));
            } else if (step.equals("seed.second-lender") && !tried.getAndSet(true)) {
              cluster.network.delay(
                  (from, to) -> from.name().startsWith("p") && to.name().startsWith("b"),
                  Duration.ofSeconds(4));
            }
          });
        }
        world.run(
            Duration.ofMinutes(2),
            director -> {
              var client = new Client(world, cluster, director);
              var archives = new Archives(world, client);
              client.call(
                  Endpoint.CREATE, Developer.CHANGED, new Messages.CreateBranch(false, null));
              while (!tried.get() || laterCheckpoints(cluster).isEmpty()) {
                director.sleep(Duration.ofMillis(100));
              }
              Set<Path> rivals = laterCheckpoints(cluster);
              archives.audit();
              director.sleep(Duration.ofSeconds(3));
              Set<Path> kept = Sets.intersection(laterCheckpoints(cluster), rivals);
              world.check(kept.isEmpty(), "what a second lender sent is deleted", kept);
            });
      }
    }
  }

  /** Names each checkpoint of which a branch replica has a piece, but for its seed's first. */
  private static Set<Path> laterCheckpoints(Cluster cluster) {
    return cluster.machines().stream()
        .flatMap(machine -> within(machine.folder()))
        .flatMap(replica -> within(replica.resolve("role/seeds")))
        .filter(folder -> folder.toString().endsWith(".parts"))
        .flatMap(ArrivingTablesSimulationTest::within)
        .filter(Files::isDirectory)
        .map(piece -> piece.resolveSibling(checkpointOf(piece)))
        .filter(checkpoint -> !checkpoint.endsWith(checkpointOf(checkpoint.getParent())))
        .collect(Collectors.toSet());
  }

  private static String checkpointOf(Path folder) {
    return FeedRequests.Checkpoint.idOfWhole(
        folder.getFileName().toString().replaceAll("\\.part(s|ial)$", ""));
  }

  private static Stream<Path> within(Path folder) {
    return Files.isDirectory(folder) ? Folders.list(folder).stream() : Stream.empty();
  }

  private static void crashAll(Cluster cluster, NodeKind kind) {
    cluster.machines().stream()
        .filter(machine -> machine.kind == kind)
        .forEach(machine -> machine.process().crash());
  }

  @Test
  void aReplicaThatStallsAtASwapGetsThatTableFirst() {
    Seeds.runInForks(1, StalledAtASwap.class);
  }

  private static final class StalledAtASwap implements Consumer<World> {
    private static final Duration PART = Duration.ofSeconds(60);
    private static final int MORE_TABLES = 8;

    @Override
    public void accept(World world) {
      var leaderLost = new AtomicBoolean();
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        var receiver = new AtomicReference<Machine>();
        for (Machine each : cluster.machines()) {
          each.onFailpoint((machine, step) -> {
            if (step.equals("seed.staged")) {
              receiver.compareAndSet(null, machine);
            } else if (step.equals("seed.part-begun") && leaderLost.get()) {
              machine.process().sleep(PART);
            }
            while (step.equals("seed.filling") && !leaderLost.get()) {
              machine.process().sleep(Duration.ofSeconds(1));
            }
          });
        }
        world.run(
            Duration.ofMinutes(30),
            director -> {
              var client = new Client(world, cluster, director);
              var archives = new Archives(world, client);
              for (int i = 0; i <= MORE_TABLES; i++) {
                archives.run("CREATE TABLE t%d (id int PRIMARY KEY, words text)".formatted(i));
                archives.run("INSERT INTO t%d SELECT id, words FROM scans".formatted(i));
              }
              archives.run("INSERT INTO t0 SELECT id + 1000, words FROM letters");
              archives.run("INSERT INTO t0 SELECT id + 2000, words FROM receipts");
              createBranch(client);
              client.insist(
                  Developer.CHANGED, sql -> sql.run("CREATE UNIQUE INDEX ON t0 (id, words)"));
              receiver.get().destroy();
              leaderLost.set(true);
              long since = world.nanos();
              client.insist(Developer.CHANGED, sql -> sql.run("SELECT count(*) FROM t0"));
              Duration waited = Duration.ofNanos(world.nanos() - since);
              world.check(
                  waited.compareTo(PART.multipliedBy(MORE_TABLES / 2)) < 0,
                  "the shard does not wait for the smaller tables",
                  waited);
            });
      }
    }
  }

  /**
   * The next lender lacks a late table in even seeds, and in odd ones the mirror is off the log.
   */
  private static final class SomeTablesGivenUp implements Consumer<World> {
    private static final String BRANCH = Developer.CHANGED;

    @Override
    public void accept(World world) {
      boolean offTheLog = world.seed() % 2 == 1;
      Set<String> held = new HashSet<>(Set.of("seed.part-begun"));
      var begun = new AtomicInteger();
      var retention = new LogRetention(offTheLog ? 64 << 10 : 1 << 30, Duration.ofDays(1));
      try (var cluster = new Cluster(world, retention)) {
        for (Machine each : cluster.machines()) {
          each.onFailpoint((machine, step) -> {
            if (step.equals("seed.begun")) {
              begun.incrementAndGet();
            }
            while (held.contains(step)) {
              machine.process().sleep(Duration.ofSeconds(1));
            }
          });
        }
        world.run(
            Duration.ofMinutes(5),
            director -> {
              var client = new Client(world, cluster, director);
              var archives = new Archives(world, client);
              archives.run("CREATE TABLE tags (id int PRIMARY KEY, n int)");
              archives.run("INSERT INTO tags SELECT i, 1 FROM generate_series(1, 10) i");
              director.sleep(Duration.ofSeconds(5));
              createBranch(client);
              client.insist(BRANCH, sql -> sql.run("UPDATE tags SET n = 2 WHERE id = 1"));
              begun.set(0);
              held.add("transfer.file-copied");
              if (offTheLog) {
                cluster.network.cut(
                    (from, to) -> from.name().startsWith("p") && to.name().startsWith("b"),
                    Duration.ofSeconds(60));
                for (int round = 0; round < 20; round++) {
                  archives.change();
                  director.sleep(Duration.ofSeconds(1));
                }
              } else {
                client.finish(
                    client.call(Endpoint.CREATE, "drop", new Messages.CreateBranch(false, null)));
                client.insist("drop", sql -> sql.run("DROP TABLE letters"));
                merge(client, "drop");
                director.sleep(Duration.ofSeconds(5));
                crashAll(cluster, NodeKind.PRODUCTION_SHARD);
                held.remove("seed.part-begun");
              }
              while (begun.get() < cluster.shardCount()) {
                director.sleep(Duration.ofMillis(100));
              }
              var late =
                  director.spawn(
                      "waiter",
                      () ->
                          CopyGivenUp.outcome(
                              client, sql -> sql.run("UPDATE receipts SET n = n WHERE id = 0")));
              director.sleep(Duration.ofSeconds(30));
              String state =
                  CopyGivenUp.outcome(client, sql -> sql.run("UPDATE tags SET n = n + 1"));
              world.check(state.isEmpty(), "a table that had arrived takes writes", state);
              var sum = client.insist(BRANCH, sql -> sql.run("SELECT sum(n) FROM tags"));
              world.check(sum.equals(List.of(List.of("21"))), "it has all its rows", sum);
              world.check(!late.isDone(), "a table that had not is waited for");
              held.clear();
              world.check(director.await(late).isEmpty(), "that comes with the next copy");
              archives.audit(List.of("scans"));
            });
      }
    }
  }

  /** A copy is given up while statements wait. In odd seeds the next copy comes late. */
  private static final class CopyGivenUp implements Consumer<World> {
    private static final List<Function<SqlConnection, Object>> WAITERS =
        List.of(
            sql -> sql.run("UPDATE receipts SET n = n + 1 WHERE id = 0"),
            sql -> sql.run("INSERT INTO receipts VALUES (1000, 1)"),
            sql -> sql.run("INSERT INTO receipts SELECT i, 1 FROM generate_series(2001, 2010) i"),
            sql -> sql.run("BEGIN; UPDATE receipts SET n = n + 1 WHERE id = 1; COMMIT"),
            sql -> sql.copy("COPY receipts (id, n) FROM STDIN", "3000\t1\n3001\t1\n"),
            sql -> sql.run("SELECT n FROM receipts WHERE id = 2"));
    private static final String SUM_OF_WRITES = "15";

    @Override
    public void accept(World world) {
      Set<String> held = new HashSet<>(Set.of("seed.part-begun"));
      List<Long> givenUpAt = new ArrayList<>();
      boolean inTime = world.seed() % 2 == 0;
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        for (Machine each : cluster.machines()) {
          each.onFailpoint((machine, step) -> {
            if (step.equals("seed.given-up")) {
              givenUpAt.add(world.nanos());
            }
            while (held.contains(step)) {
              machine.process().sleep(Duration.ofSeconds(1));
            }
          });
        }
        world.run(
            Duration.ofMinutes(3),
            director -> {
              var client = new Client(world, cluster, director);
              var archives = new Archives(world, client);
              archives.run("CREATE TABLE tags (id int PRIMARY KEY)");
              createBranch(client);
              SqlConnection open =
                  client.insist(
                      Developer.CHANGED,
                      sql -> {
                        sql.run("BEGIN; INSERT INTO tags VALUES (1)");
                        return sql;
                      });
              var waiting =
                  WAITERS.stream()
                      .map(work ->
                          director.spawn(
                              "waiter",
                              () -> {
                                String state = outcome(client, work);
                                world.check(
                                    state.isEmpty(),
                                    "it succeeds with the next copy",
                                    WAITERS.indexOf(work),
                                    state);
                                return state;
                              }))
                      .toList();
              // The next lender's checkpoint lacks a table that is still to come.
              client.finish(
                  client.call(Endpoint.CREATE, "drop", new Messages.CreateBranch(false, null)));
              client.insist("drop", sql -> sql.run("DROP TABLE letters"));
              merge(client, "drop");
              director.sleep(Duration.ofSeconds(5));
              crashAll(cluster, NodeKind.PRODUCTION_SHARD);
              held.add("transfer.file-copied");
              held.remove("seed.part-begun");
              while (givenUpAt.size() < cluster.shardCount()) {
                director.sleep(Duration.ofMillis(100));
              }
              director.sleep(Duration.ofSeconds(2));
              String state = outcome(client, _ -> open.run("COMMIT"));
              world.check(state.isEmpty(), "a transaction on a table that has come commits", state);
              if (!inTime) {
                director.sleep(Duration.ofSeconds(30));
              }
              held.clear();
              waiting.forEach(director::await);
              var sum =
                  client.insist(Developer.CHANGED, sql -> sql.run("SELECT sum(n) FROM receipts"));
              world.check(
                  sum.equals(List.of(List.of(SUM_OF_WRITES))), "each write applies once", sum);
              var tags = client.insist(Developer.CHANGED, sql -> sql.run("SELECT id FROM tags"));
              world.check(tags.equals(List.of(List.of("1"))), "its row outlasts the copy", tags);
            });
      }
    }

    /** Returns the error's SQLSTATE, or an empty text. */
    private static String outcome(Client client, Function<SqlConnection, Object> work) {
      return client.insist(
          Developer.CHANGED,
          sql -> {
            try {
              var _ = work.apply(sql);
              return "";
            } catch (SqlConnection.Failure e) {
              return e.state;
            }
          });
    }
  }

  private static final class MergeAheadOfTheCopy implements Consumer<World> {
    @Override
    public void accept(World world) {
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        var held = new AtomicBoolean(true);
        for (Machine each : cluster.machines()) {
          each.onFailpoint((machine, step) -> {
            while (step.equals("seed.part-begun") && held.get()) {
              machine.process().sleep(Duration.ofSeconds(1));
            }
          });
        }
        world.run(
            Duration.ofMinutes(2),
            director -> {
              var client = new Client(world, cluster, director);
              var archives = new Archives(world, client);
              archives.run("CREATE TABLE tags (id int PRIMARY KEY, n int)");
              archives.run("INSERT INTO tags SELECT i, i FROM generate_series(1, 30) i");
              createBranch(client);
              // The mirror waits at the swap for a dropped table, and a held branch for all tables.
              String edit =
                  world.seed() % 2 == 0
                      ? "DROP TABLE letters"
                      : "ALTER TABLE tags ALTER n TYPE bigint USING n / 2";
              client.insist(Developer.CHANGED, sql -> sql.run(edit));
              merge(client, Developer.CHANGED);
              MergeStatus merge = follow(client, now -> now.settled() || now.stalled() != null);
              world.check(
                  merge.state() == MergeStatus.State.MERGED
                      && "production's tables are still arriving".equals(merge.stalled()),
                  "the merge names what its branch waits for",
                  merge);
              held.set(false);
              merge = follow(client, MergeStatus::settled);
              world.check(merge.stalled() == null, "the branch then follows", merge);
              archives.audit(List.of("tags", "receipts"));
            });
      }
    }

    private static MergeStatus follow(Client client, Predicate<MergeStatus> until) {
      return client.callUntil(Endpoint.MERGE_WAIT, Developer.CHANGED, Messages.Empty.EMPTY, until);
    }
  }

  private static final class SilentLender implements Consumer<World> {
    @Override
    public void accept(World world) {
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        var lender = new AtomicReference<Machine>();
        var silenced = new AtomicBoolean();
        for (Machine each : cluster.machines()) {
          each.onFailpoint((machine, step) -> {
            if (step.equals("seed.checkpointed")) {
              lender.set(machine);
            } else if (step.equals("seed.begun") && !silenced.getAndSet(true)) {
              NodeId silent = lender.get().id;
              cluster.network.delay(
                  (from, to) -> from.equals(silent) && to.name().startsWith("b"),
                  Duration.ofSeconds(10));
              world.count("silenced");
            }
          });
        }
        world.run(
            Duration.ofMinutes(2),
            director -> {
              var client = new Client(world, cluster, director);
              var archives = new Archives(world, client);
              createBranch(client);
              archives.audit();
            });
      }
    }
  }

  /** The next checkpoint lies past a swap, at which the feed stands for minutes. */
  private static final class LongBuild implements Consumer<World> {
    @Override
    public void accept(World world) {
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        Set<String> held = new HashSet<>();
        for (Machine each : cluster.machines()) {
          each.onFailpoint((machine, step) -> {
            world.check(!step.equals("seed.given-up"), "a sound mirror is kept", machine.id);
            if (step.equals("seed.lender-replaced")) {
              world.count(step);
            }
            while (machine.kind == NodeKind.BRANCH_SHARD && held.contains(step)) {
              world.count(step.equals("build.started") ? "long build" : step);
              machine.process().sleep(Duration.ofSeconds(1));
            }
          });
        }
        world.run(
            Duration.ofMinutes(5),
            director -> {
              var client = new Client(world, cluster, director);
              var archives = new Archives(world, client);
              held.add("seed.part-begun");
              createBranch(client);
              archives.run("CREATE TABLE tags (id int PRIMARY KEY, n int)");
              archives.run("INSERT INTO tags SELECT i, i FROM generate_series(1, 300) i");
              client.finish(
                  client.call(Endpoint.CREATE, "index", new Messages.CreateBranch(false, null)));
              held.add("build.started");
              client.insist("index", sql -> sql.run("CREATE INDEX ON tags (n)"));
              merge(client, "index");
              director.sleep(Duration.ofSeconds(10));
              crashAll(cluster, NodeKind.PRODUCTION_SHARD);
              held.remove("seed.part-begun");
              director.sleep(Duration.ofSeconds(150));
              held.clear();
              archives.audit();
            });
      }
    }
  }

  private static void merge(Client client, String branch) {
    client.call(Endpoint.MERGE_REQUEST, branch, new Messages.RequestMerge(true, false));
    client.call(Endpoint.MERGE_APPROVE, branch, new Messages.Approve(null));
    client.call(Endpoint.MERGE_APPLY, branch, new Messages.Apply(false));
  }

  private static void createBranch(Client client) {
    client.finish(
        client.call(Endpoint.CREATE, Developer.CHANGED, new Messages.CreateBranch(false, null)));
  }

  private static final class LostLenders implements Consumer<World> {
    @Override
    public void accept(World world) {
      Scenario.play(world, /* losesLenders= */ true);
    }
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      play(world, /* losesLenders= */ false);
    }

    static void play(World world, boolean losesLenders) {
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        world.run(
            Duration.ofMinutes(5),
            director -> {
              var client = new Client(world, cluster, director);
              var ledger = new Ledger(world);
              var application = new Application(world, client, ledger, director, Exposure.ALL);
              var developer = new Developer(world, client, ledger, application, director);
              var mishaps = new Mishaps(world, cluster, losesLenders);
              developer.createTables();
              var archives = new Archives(world, client);
              application.start();
              developer.workThrough(() -> {
                archives.change();
                mishaps.strike(mishaps.receiver);
                archives.change();
              });
              archives.change();
              application.stop();
              developer.audit();
              archives.audit();
            });
      }
    }
  }

  private static final class Mishaps {
    private final World world;
    private final Cluster cluster;
    private Machine receiver;
    private int left;
    private boolean diskLost;

    /**
     * How often all lenders may yet crash, besides by chance, until a copy has replaced its own.
     */
    private int lenderLosses;

    Mishaps(World world, Cluster cluster, boolean losesLenders) {
      lenderLosses = losesLenders ? 8 : 0;
      this.world = world;
      this.cluster = cluster;
      left = world.random().nextInt(4);
      cluster.machines().forEach(machine -> machine.onFailpoint(this::atStep));
    }

    private void atStep(Machine machine, String step) {
      if (step.equals("seed.staged") && receiver == null) {
        receiver = machine;
      } else if (step.equals("seed.given-up")) {
        world.count(step);
      } else if (STEPS.contains(step)) {
        world.count(step);
        if (step.equals("seed.part-begun")) {
          machine.process().sleep(world.between(Duration.ofMillis(100), Duration.ofSeconds(3)));
        }
        if (step.equals("seed.lender-replaced")) {
          lenderLosses = 0;
        } else if (lenderLosses > 0
            && (step.equals("seed.part-begun") || step.equals("seed.second-lender"))) {
          lenderLosses--;
          crashAll(cluster, NodeKind.PRODUCTION_SHARD);
        }
        if (left > 0 && world.chance(0.15)) {
          left--;
          strike(machine);
        }
      }
    }

    void strike(Machine victim) {
      boolean lenders = world.chance(0.5);
      if (lenders) {
        crashAll(cluster, NodeKind.PRODUCTION_SHARD);
      }
      if (!diskLost && world.chance(0.25)) {
        diskLost = true;
        victim.loseDisk();
      } else if (!lenders || world.chance(0.3)) {
        victim.process().crash();
      }
    }
  }
}
