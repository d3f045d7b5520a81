package io.anabranch.simulation.cluster;

import io.anabranch.api.Endpoint;
import io.anabranch.api.Messages;
import io.anabranch.base.Bytes;
import io.anabranch.base.Scheduler;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Table;
import io.anabranch.net.NodeKind;
import io.anabranch.raft.RaftGroup;
import io.anabranch.shard.role.Database;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * Random writes, DDL, drops and faults, while a first branch's tables are still arriving. The
 * branch must end with the rows of a model, and each of its replicas with the same.
 */
class EarlyWorkSimulationTest {
  private static final int SEEDS = 4;

  @Test
  void everyReplicaEndsWithTheRowsThatWereWritten() {
    Seeds.runInForks(SEEDS, Scenario.class, "step while copying", "fault");
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      world.priceEveryPieceAs(50_000);
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        world.run(Duration.ofMinutes(20), director -> new History(world, cluster, director).play());
      }
    }
  }

  private static final class History {
    private static final String BRANCH = Developer.CHANGED;
    private static final int STEPS = 40;

    /** Production deletes no id below this, so the branch's delete of one always finds its row. */
    private static final int LASTING = 150;

    private final World world;
    private final Cluster cluster;
    private final Scheduler director;
    private final Client client;

    /** By table and id, the n of each own row, or nothing for one that was deleted. */
    private final Map<String, Map<Integer, Optional<Integer>>> own = new HashMap<>();

    private long copyingUntil;
    private boolean diskLost;

    History(World world, Cluster cluster, Scheduler director) {
      this.world = world;
      this.cluster = cluster;
      this.director = director;
      client = new Client(world, cluster, director);
    }

    void play() {
      cluster.machines().forEach(machine -> machine.onFailpoint(this::slowDown));
      var archives = new Archives(world, client);
      create();
      for (int step = 0; step < STEPS; step++) {
        if (world.nanos() < copyingUntil) {
          world.count("step while copying");
        }
        take(archives, world.pick(Archives.TABLES), step);
        director.sleep(world.between(Duration.ofMillis(1), Duration.ofMillis(300)));
      }
      cluster.machines().forEach(machine -> machine.onFailpoint((_, _) -> {}));
      Archives.TABLES.forEach(this::compareWithTheModel);
      for (int shard = 0; shard < cluster.shardCount(); shard++) {
        compareReplicas(shard);
      }
    }

    private void slowDown(Machine machine, String step) {
      if (step.equals("seed.part-begun")) {
        Duration delay = world.between(Duration.ofMillis(500), Duration.ofSeconds(5));
        copyingUntil = Math.max(copyingUntil, world.nanos() + delay.toNanos());
        machine.process().sleep(delay);
      }
    }

    private void create() {
      own.clear();
      client.finish(client.call(Endpoint.CREATE, BRANCH, new Messages.CreateBranch(false, null)));
    }

    /** Each statement can be repeated, since a fault may hide its outcome. */
    private void take(Archives archives, String table, int step) {
      int id = world.random().nextInt(Archives.ROWS);
      var written = own.computeIfAbsent(table, _ -> new HashMap<>());
      switch (world.random().nextInt(14)) {
        case 0, 1 ->
            archives.run("UPDATE %s SET n = %d WHERE id %% 9 = %d".formatted(table, step, id % 9));
        case 2 -> archives.run("DELETE FROM %s WHERE id = %d".formatted(table, LASTING + id / 4));
        case 3, 4 -> {
          onBranch(
              "INSERT INTO %s (id, n) VALUES (%d, %d) ON CONFLICT (id) DO UPDATE SET n = excluded.n"
                  .formatted(table, id, -step));
          written.put(id, Optional.of(-step));
        }
        case 5 -> {
          onBranch("DELETE FROM %s WHERE id = %d".formatted(table, id % LASTING));
          written.put(id % LASTING, Optional.empty());
        }
        case 6, 7 -> {
          onBranch("ALTER TABLE %s ADD COLUMN IF NOT EXISTS tax int".formatted(table));
          onBranch("UPDATE %s SET tax = 5, n = 0 WHERE id = %d".formatted(table, id % LASTING));
          written.merge(id % LASTING, Optional.of(0), (old, _) -> old.map(_ -> 0));
        }
        case 8 ->
            onBranch(
                world
                    .pick(
                        List.of(
                            "CREATE INDEX IF NOT EXISTS @_n ON @ (n)",
                            "DROP INDEX IF EXISTS @_n",
                            "ALTER TABLE @ DROP COLUMN IF EXISTS tax",
                            "ALTER TABLE @ ALTER n TYPE numeric"))
                    .replace("@", table));
        case 9 -> {
          client.finish(client.call(Endpoint.DROP, BRANCH));
          create();
        }
        default -> strike();
      }
    }

    private void onBranch(String text) {
      client.insist(BRANCH, sql -> sql.run(text));
    }

    private void strike() {
      Machine victim = world.pick(cluster.shardNodes());
      if (!victim.process().alive()) {
        return;
      }
      world.count("fault");
      switch (world.random().nextInt(5)) {
        case 0 -> victim.groups().forEach(RaftGroup::handOver);
        case 1 ->
            cluster.network.cut(
                (from, to) -> from.equals(victim.id) != to.equals(victim.id),
                world.between(Duration.ofSeconds(1), Duration.ofSeconds(20)));
        case 2 -> victim.stopCleanly();
        default -> {
          if (!diskLost && world.chance(0.2)) {
            diskLost = true;
            victim.loseDisk();
          } else {
            victim.process().crash();
          }
        }
      }
    }

    private void compareWithTheModel(String table) {
      Map<Integer, Integer> expected = read(Ledger.PRODUCTION, table);
      own.getOrDefault(table, Map.of())
          .forEach((id, n) -> expected.compute(id, (_, _) -> n.orElse(null)));
      client.callUntil(Endpoint.WAIT, BRANCH, new Messages.WaitFor(null), Messages.Waited::reached);
      Map<Integer, Integer> shown = read(BRANCH, table);
      world.check(shown.equals(expected), "own writes lie over production", table, shown, expected);
    }

    private Map<Integer, Integer> read(String database, String table) {
      Map<Integer, Integer> rows = new TreeMap<>();
      client
          .insist(database, sql -> sql.run("SELECT id, n FROM " + table))
          .forEach(row -> rows.put(Integer.valueOf(row.get(0)), Integer.valueOf(row.get(1))));
      return rows;
    }

    /** Followers may still be copying or building, so they have until the run's time is up. */
    private void compareReplicas(int shard) {
      while (true) {
        List<Optional<List<Bytes>>> held =
            cluster.machines().stream()
                .filter(machine -> machine.kind == NodeKind.BRANCH_SHARD)
                .map(machine -> machine.replica(shard).flatMap(this::rowsOf))
                .toList();
        if (held.getFirst().isPresent() && held.stream().distinct().count() == 1) {
          return;
        }
        director.sleep(Duration.ofSeconds(2));
      }
    }

    private Optional<List<Bytes>> rowsOf(Machine.Replica replica) {
      var rows = CompletableFuture.supplyAsync(() -> scan(replica), replica.host().loop());
      director.sleep(Duration.ofSeconds(1));
      return rows.getNow(Optional.empty());
    }

    private static Optional<List<Bytes>> scan(Machine.Replica replica) {
      if (replica.role().unfinishedWork() > 0 || replica.role().databases().size() != 1) {
        return Optional.empty();
      }
      List<Bytes> rows = new ArrayList<>();
      Database branch = replica.role().databases().values().iterator().next();
      for (Table table : branch.schema().tables()) {
        try (RowCursor cursor =
            branch.table(table.id(), replica.host().store()).scan(KeyRange.ALL, false)) {
          while (cursor.next()) {
            rows.add(cursor.value());
          }
        }
      }
      return Optional.of(rows);
    }
  }
}
