package io.anabranch.simulation.cluster;

import io.anabranch.api.Endpoint;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
          "seed.lender-replaced");

  @Test
  void aBranchIsRightWhicheverTablesHaveCome() {
    Seeds.runInForks(SEEDS, Scenario.class, "seed.part-arrived", "seed.lender-replaced", "merge");
  }

  @Test
  void aRivalThatSendsEverythingDuringItsTrialBecomesTheSeed() {
    Seeds.runInForks(2, SilentLender.class, "seed.trial");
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

  /** In odd seeds the next copy comes too late. */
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
                                    state.equals(inTime ? "" : "57P03"),
                                    "it succeeds if the next copy comes in time",
                                    WAITERS.indexOf(work),
                                    state);
                                return Duration.ofNanos(world.nanos() - givenUpAt.getFirst());
                              }))
                      .toList();
              // The next lender's checkpoint lacks a table that is still to come.
              client.finish(
                  client.call(Endpoint.CREATE, "drop", new Messages.CreateBranch(false, null)));
              client.insist("drop", sql -> sql.run("DROP TABLE letters"));
              merge(client, "drop");
              director.sleep(Duration.ofSeconds(5));
              cluster.machines().stream()
                  .filter(machine -> machine.kind == NodeKind.PRODUCTION_SHARD)
                  .forEach(machine -> machine.process().crash());
              held.add("transfer.file-copied");
              held.remove("seed.part-begun");
              while (givenUpAt.size() < cluster.shardCount()) {
                director.sleep(Duration.ofMillis(100));
              }
              director.sleep(Duration.ofSeconds(2));
              String state = outcome(client, _ -> open.run("COMMIT"));
              world.check(state.equals("40001"), "an open transaction is to be run again", state);
              if (!inTime) {
                for (var waiter : waiting) {
                  Duration waited = director.await(waiter);
                  world.check(waited.toSeconds() >= 20, "57P03 comes only after 20 s", waited);
                }
              }
              held.clear();
              waiting.forEach(director::await);
              var sum =
                  client.insist(Developer.CHANGED, sql -> sql.run("SELECT sum(n) FROM receipts"));
              world.check(
                  sum.equals(List.of(List.of(inTime ? SUM_OF_WRITES : "0"))),
                  "a write applies once if it succeeded, and else not at all",
                  sum);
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
            } else if (step.equals("seed.trial")) {
              world.count(step);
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
              cluster.machines().stream()
                  .filter(machine -> machine.kind == NodeKind.PRODUCTION_SHARD)
                  .forEach(machine -> machine.process().crash());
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

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        world.run(
            Duration.ofMinutes(5),
            director -> {
              var client = new Client(world, cluster, director);
              var ledger = new Ledger(world);
              var application = new Application(world, client, ledger, director, Exposure.ALL);
              var developer = new Developer(world, client, ledger, application, director);
              var mishaps = new Mishaps(world, cluster);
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

  /** Tables that are large enough to come by themselves, and that no statement asks for. */
  private static final class Archives {
    private static final List<String> TABLES = List.of("letters", "receipts", "scans");
    private static final int ROWS = 200;

    private final World world;
    private final Client client;

    Archives(World world, Client client) {
      this.world = world;
      this.client = client;
      for (String table : TABLES) {
        run(
            "CREATE TABLE IF NOT EXISTS %s (id int PRIMARY KEY, n int, words text, UNIQUE (id, n))"
                .formatted(table));
        run(
            IntStream.range(0, ROWS)
                .mapToObj(id -> "(%d, 0, '%s')".formatted(id, words()))
                .collect(
                    Collectors.joining(
                        ", ", "INSERT INTO " + table + " VALUES ", " ON CONFLICT DO NOTHING")));
      }
    }

    private String words() {
      byte[] bytes = new byte[400];
      world.random().nextBytes(bytes);
      return Base64.getEncoder().encodeToString(bytes);
    }

    void change() {
      for (String table : TABLES) {
        run(
            "UPDATE %s SET n = n + 1 WHERE id %% 7 = %d"
                .formatted(table, world.random().nextInt(7)));
        run("DELETE FROM %s WHERE id %% 31 = %d".formatted(table, world.random().nextInt(31)));
      }
    }

    void audit() {
      audit(TABLES);
    }

    void audit(List<String> tables) {
      for (String table : tables) {
        String all = "SELECT * FROM " + table + " ORDER BY id";
        world.check(
            client
                .insist(Developer.CHANGED, sql -> sql.run(all))
                .equals(client.insist(Ledger.PRODUCTION, sql -> sql.run(all))),
            "a table that came late has every change",
            table);
      }
    }

    private void run(String text) {
      client.insist(Ledger.PRODUCTION, sql -> sql.run(text));
    }
  }

  private static final class Mishaps {
    private final World world;
    private final Cluster cluster;
    private Machine receiver;
    private int left;
    private boolean diskLost;

    Mishaps(World world, Cluster cluster) {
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
        if (left > 0 && world.chance(0.15)) {
          left--;
          strike(machine);
        }
      }
    }

    void strike(Machine victim) {
      boolean lenders = world.chance(0.5);
      if (lenders) {
        cluster.machines().stream()
            .filter(machine -> machine.kind == NodeKind.PRODUCTION_SHARD)
            .forEach(machine -> machine.process().crash());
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
