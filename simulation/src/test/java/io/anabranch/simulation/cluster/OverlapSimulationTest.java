package io.anabranch.simulation.cluster;

import io.anabranch.api.Endpoint;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.api.Verification;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Old and new code write one table together across a merge with an overlap, its lapse, and its
 * revert or finish, while machines fail and replicas move. No statement may fail but by a fault,
 * and each row must be what its writer expects.
 */
class OverlapSimulationTest {
  private static final int SEEDS = 12;
  private static final int ROUNDS = 3;
  private static final int ROWS_EACH = 6;
  private static final Duration FAULTS_LAST = Duration.ofSeconds(30);

  @Test
  void oldAndNewCodeWriteTogether() {
    Seeds.runInForks(SEEDS, Scenario.class, "reverted", "finished", "lapsed", "move", "refilled");
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      var retention = new LogRetention(1 << 30, Duration.ofDays(1));
      boolean moves = world.seed() % 4 == 1;
      try (var cluster =
          moves
              ? Cluster.moving(world, retention, 3)
              : Cluster.sometimesBuildingAhead(world, retention)) {
        world.run(Duration.ofMinutes(20), director -> play(world, cluster, director, moves));
      }
    }

    private static void play(
        World world, Cluster cluster, SimulatedProcess director, boolean moves) {
      var client = new Client(world, cluster, director);
      List<Deploy> deploys = new ArrayList<>();
      for (int round = 0; round < ROUNDS; round++) {
        deploys.add(new Deploy(world, client, director, round));
      }
      deploys.forEach(Deploy::prepare);
      var faults = new Faults(world, cluster, world.chance(0.2) ? Exposure.NONE : Exposure.ALL);
      director.launch("faults", () -> faults.run(director, FAULTS_LAST));
      CompletableFuture<Boolean> moving =
          director.spawn(
              "operator",
              () -> {
                if (moves) {
                  director.sleep(world.between(Duration.ofSeconds(1), Duration.ofSeconds(10)));
                  var without = List.of(world.pick(cluster.shardNodes()));
                  MoveSimulationTest.apply(
                      world, client, director, MoveSimulationTest.file(cluster, 3, without));
                }
                return true;
              });
      deploys.forEach(Deploy::run);
      director.await(moving);
      faults.stop();
      deploys.forEach(Deploy::verifyBranch);
    }
  }

  /** What one version of the code calls things. Only the new one knows of cents. */
  private record Names(String table, String id, String dollars, boolean knowsCents) {}

  private record Row(int dollars, long cents) {}

  /** One table, and one merge of it. */
  private static final class Deploy {
    private final World world;
    private final Client client;
    private final SimulatedProcess director;
    private final String branch;
    private final Names old;
    private final Names next;
    private final boolean reverts;
    private final Map<Integer, Row> expected = new TreeMap<>();
    private final List<Names> running = new ArrayList<>();
    private boolean swapped;

    Deploy(World world, Client client, SimulatedProcess director, int round) {
      this.world = world;
      this.client = client;
      this.director = director;
      branch = "deploy" + round;
      old = new Names("bills" + round, "id", "dollars", false);
      next =
          new Names(
              world.pick(List.of(old.table(), "invoices" + round)),
              world.pick(List.of("id", "number")),
              world.pick(List.of("dollars", "amount")),
              true);
      reverts = world.chance(0.5);
    }

    void prepare() {
      production(
          "CREATE TABLE IF NOT EXISTS %s (id int PRIMARY KEY, dollars int NOT NULL, touched int)"
              .formatted(old.table()));
    }

    void run() {
      client.finish(client.call(Endpoint.CREATE, branch, new Messages.CreateBranch(false, null)));
      CompletableFuture<Boolean> oldCode = start(old, 0);
      edit();
      Long keep = reverts ? null : world.pick(List.of(0L, 1L, 3600L));
      client.call(
          Endpoint.MERGE_REQUEST, branch, new Messages.RequestMerge(true, false).overlapping());
      client.call(Endpoint.MERGE_APPROVE, branch, new Messages.Approve(null));
      client.call(Endpoint.MERGE_APPLY, branch, new Messages.Apply(false, keep));
      MergeStatus merge =
          client.callUntil(Endpoint.MERGE_WAIT, branch, Messages.Empty.EMPTY, MergeStatus::settled);
      world.check(
          merge.state() == MergeStatus.State.MERGED && merge.overlapping(), "it overlaps", merge);
      swapped = true;

      CompletableFuture<Boolean> newCode = start(next, 1);
      if (Long.valueOf(1).equals(keep)) {
        merge =
            client.callUntil(
                Endpoint.MERGE_WAIT,
                branch,
                Messages.Empty.EMPTY,
                now -> now.revertibleUntil() == null);
        world.check(merge.overlapping(), "an overlap outlives the chance to revert", merge);
        world.count("lapsed");
      }
      pause();
      if (reverts) {
        stop(next, newCode);
        audit(next);
        swapped = false;
        client.finish(client.call(Endpoint.MERGE_REVERT, branch, new Messages.Revert(null, false)));
        world.count("reverted");
        pause();
        stop(old, oldCode);
        audit(old);
      } else {
        stop(old, oldCode);
        client.finish(client.call(Endpoint.MERGE_FINISH, branch, new Messages.Finish(null, true)));
        world.count("finished");
        pause();
        stop(next, newCode);
        audit(next);
        requireOverlapOver();
      }
    }

    /** An attempt that was interrupted may have taken effect. */
    private void edit() {
      String alter = "ALTER TABLE " + old.table();
      String ddl =
          alter
              + " ADD cents bigint"
              + world.pick(List.of("", " NOT NULL", " NOT NULL DEFAULT 0"))
              + " USING dollars * 100"
              + (next.id().equals(old.id()) ? "" : "; " + alter + " RENAME id TO number")
              + (next.dollars().equals(old.dollars())
                  ? ""
                  : "; " + alter + " RENAME dollars TO amount")
              + (next.table().equals(old.table())
                  ? ""
                  : "; " + alter + " RENAME TO " + next.table());
      try {
        client.insist(branch, sql -> sql.run(ddl));
      } catch (SqlConnection.Failure e) {
        world.check(List.of("42P01", "42701").contains(e.state), "only a repeat fails", e);
      }
    }

    private CompletableFuture<Boolean> start(Names code, int writer) {
      running.add(code);
      return director.spawn(
          "code",
          () -> {
            while (running.contains(code)) {
              write(code, writer * ROWS_EACH + world.random().nextInt(ROWS_EACH));
              director.sleep(world.between(Duration.ofMillis(5), Duration.ofMillis(200)));
            }
            return true;
          });
    }

    private void stop(Names code, CompletableFuture<Boolean> writer) {
      running.remove(code);
      director.await(writer);
    }

    /** Each transaction may be repeated, and a late copy of one cannot commit. */
    private void write(Names code, int id) {
      int dollars = world.random().nextInt(1000);
      // Such a value is the client's own, and would block a revert.
      long cents = code.knowsCents() && !reverts ? world.random().nextInt() : dollars * 100L;
      String columns = code.id() + ", " + code.dollars() + (code.knowsCents() ? ", cents" : "");
      String values = id + ", " + dollars + (code.knowsCents() ? ", " + cents : "");
      String insert = "INSERT INTO %s (%s) ".formatted(code.table(), columns);
      String where = " WHERE %s.%s = %d".formatted(code.table(), code.id(), id);
      String delete = "DELETE FROM " + code.table() + where + "; ";
      String set =
          " SET " + code.dollars() + " = %s" + (code.knowsCents() ? ", cents = " + cents : "");
      String update = "UPDATE " + code.table();
      List<String> ways =
          new ArrayList<>(
              List.of(
                  delete + insert + "VALUES (" + values + ")",
                  delete + insert + "SELECT " + values,
                  delete + "COPY %s (%s) FROM STDIN (FORMAT csv)".formatted(code.table(), columns),
                  insert
                      + "VALUES ("
                      + values
                      + ") ON CONFLICT ("
                      + code.id()
                      + ") DO UPDATE"
                      + set.formatted("excluded." + code.dollars())));
      if (expected.containsKey(id)) {
        ways.add(update + set.formatted(dollars) + where);
        ways.add(update + set.formatted("v.d") + " FROM (VALUES (" + dollars + ")) v (d)" + where);
        ways.add(
            "%s%s%s; %1$s SET %s = %d WHERE %4$s = %d"
                .formatted(
                    update,
                    set.formatted(dollars) + ", " + code.id() + " = -" + (id + 1),
                    where,
                    code.id(),
                    id,
                    -id - 1));
      }
      String way = world.pick(ways);
      boolean touches = world.chance(0.3);
      Duration open = world.between(Duration.ofMillis(1), Duration.ofMillis(100));
      client.insist(
          Ledger.PRODUCTION,
          sql -> {
            try {
              sql.run("BEGIN");
              for (String part : way.split("; ", -1)) {
                var _ =
                    part.startsWith("COPY")
                        ? sql.copy(part, values.replace(" ", "") + "\n")
                        : sql.query(part);
              }
              sql.scheduler().sleep(open);
              if (touches) {
                sql.run(update + " SET touched = 1" + where);
              }
              return sql.run("COMMIT");
            } finally {
              sql.close();
            }
          });
      expected.put(id, new Row(dollars, cents));
      if (swapped && !code.knowsCents() && !reverts) {
        List<List<String>> found = production("SELECT cents FROM " + code.table() + where);
        world.check(
            found.equals(List.of(List.of("" + cents))), "old code's row is filled", way, found);
        world.count("refilled");
      }
    }

    /** Old code may still be writing its own rows, which must then only agree with themselves. */
    private void audit(Names code) {
      List<List<String>> rows =
          production(
              "SELECT %s, %s, %s FROM %s ORDER BY 1"
                  .formatted(
                      code.id(),
                      code.dollars(),
                      code.knowsCents() ? "cents" : code.dollars() + " * 100",
                      code.table()));
      if (running.isEmpty()) {
        List<List<String>> wanted =
            expected.entrySet().stream()
                .map(row ->
                    Stream.of(row.getKey(), row.getValue().dollars(), row.getValue().cents())
                        .map(String::valueOf)
                        .toList())
                .toList();
        world.check(rows.equals(wanted), "each row is as it was written", rows, wanted);
      } else {
        world.check(
            rows.stream()
                .allMatch(row -> Long.parseLong(row.get(1)) * 100 == Long.parseLong(row.get(2))),
            "each row is filled",
            rows);
      }
    }

    private void requireOverlapOver() {
      production("UPDATE %s SET %s = -1".formatted(next.table(), next.dollars()));
      List<List<String>> refilled =
          production("SELECT * FROM %s WHERE cents = -100".formatted(next.table()));
      world.check(refilled.isEmpty(), "a finish ends the fills", refilled);
      boolean answers = true;
      try {
        production("SELECT id, dollars FROM " + old.table());
      } catch (SqlConnection.Failure e) {
        answers = !List.of("42P01", "42703").contains(e.state);
      }
      world.check(
          answers == next.equals(new Names(old.table(), "id", "dollars", true)),
          "a finish ends the old names",
          next);
    }

    void verifyBranch() {
      var positions =
          client.insist(Ledger.PRODUCTION, sql -> Ledger.positions(sql, "anabranch_positions"));
      client.callUntil(
          Endpoint.WAIT,
          branch,
          new Messages.WaitFor(List.copyOf(positions.values())),
          Messages.Waited::reached);
      Verification verification =
          client.callUntil(Endpoint.VERIFY, branch, Messages.Empty.EMPTY, Verification::finished);
      world.check(verification.equal(), "a branch verifies against production", verification);
    }

    private void pause() {
      director.sleep(world.between(Duration.ofMillis(300), Duration.ofSeconds(3)));
    }

    private List<List<String>> production(String statement) {
      return client.insist(Ledger.PRODUCTION, sql -> sql.run(statement));
    }
  }
}
