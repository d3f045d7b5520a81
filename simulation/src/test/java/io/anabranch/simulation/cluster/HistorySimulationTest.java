package io.anabranch.simulation.cluster;

import io.anabranch.api.ApiException;
import io.anabranch.api.Diff;
import io.anabranch.api.Endpoint;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.api.Problem;
import io.anabranch.base.SqlState;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import io.anabranch.simulation.cluster.Migrations.Seen;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Developers run overlapping stacks of migrations on their branches, and rebase, merge, undo and
 * revert them, while replicas move and machines fail at every step. At each instant, production
 * must list a migration exactly if it has run there once, and have no row that a test wrote.
 */
class HistorySimulationTest {
  private static final Duration FAULTS_LAST = Duration.ofSeconds(30);
  private static final int DEVELOPERS = 3;
  private static final int BRANCHES_EACH = 3;

  /** An automatic rebase may bring a migration between the tool's look and its statement. */
  private static final Set<String> OVERTAKEN =
      Set.of(
          SqlState.DUPLICATE_COLUMN.code(),
          SqlState.UNDEFINED_COLUMN.code(),
          SqlState.UNIQUE_VIOLATION.code(),
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.code());

  @Test
  void productionListsAMigrationExactlyIfItHasItsEffects() {
    Seeds.runInForks(
        Math.max(16, Runtime.getRuntime().availableProcessors()),
        Scenario.class,
        "merged",
        "needs a new branch",
        "rebased",
        "rolled back",
        "reverted",
        "paused",
        "past",
        "move");
  }

  @Test
  void soItDoesIfThoseAreSeedRows() {
    Seeds.runInForks(
        Math.max(16, Runtime.getRuntime().availableProcessors()),
        WithSeeds.class,
        "merged seeds",
        "reverted seeds",
        "seeds in a new table",
        "needs a new branch",
        "rebased",
        "reset",
        "paused",
        "past",
        "move");
  }

  private static final class WithSeeds extends Scenario {
    @Override
    boolean withSeeds() {
      return true;
    }
  }

  private static class Scenario implements Consumer<World> {
    boolean withSeeds() {
      return false;
    }

    @Override
    public void accept(World world) {
      var retention = new LogRetention(world.chance(0.2) ? 8 << 10 : 1 << 30, Duration.ofDays(1));
      boolean moves = world.seed() % 4 == 1;
      try (var cluster =
          moves
              ? Cluster.moving(world, retention, 3)
              : Cluster.sometimesBuildingAhead(world, retention)) {
        world.run(
            Duration.ofMinutes(10),
            director -> new Team(world, cluster, director, withSeeds()).play(moves));
      }
    }
  }

  private static final class Team {
    private final World world;
    private final Cluster cluster;
    private final SimulatedProcess director;
    private final Client client;
    private final Migrations migrations;

    /** The branches whose last merge carried seed rows. */
    private final Set<String> withSeeds = new HashSet<>();

    private boolean over;

    Team(World world, Cluster cluster, SimulatedProcess director, boolean withSeeds) {
      this.world = world;
      this.cluster = cluster;
      this.director = director;
      client = new Client(world, cluster, director);
      migrations = new Migrations(world.pick(List.of(Migrations.Tool.values())), withSeeds);
    }

    void play(boolean moves) {
      migrations.setUp().forEach(setUp -> client.insist(Ledger.PRODUCTION, sql -> sql.run(setUp)));
      var faults = new Faults(world, cluster, world.chance(0.2) ? Exposure.NONE : Exposure.ALL);
      director.launch("faults", () -> faults.run(director, FAULTS_LAST));
      director.launch("writer", () -> repeat(this::write));
      director.sleep(Duration.ofSeconds(2));
      director.launch("historian", this::lookBack);
      director.launch("auditor", () -> repeat(this::audit));
      List<CompletableFuture<Boolean>> work =
          IntStream.range(0, DEVELOPERS + (moves ? 1 : 0))
              .mapToObj(n ->
                  director.spawn(
                      "person", () -> n < DEVELOPERS ? develop("dev" + n) : drainANode()))
              .toList();
      work.forEach(director::await);
      faults.stop();

      create("last");
      IntStream.range(0, Migrations.COUNT).forEach(n -> migrate("last", n));
      boolean pending = look(Ledger.PRODUCTION).listed().size() < Migrations.COUNT;
      world.check(!pending || merge("last"), "a new branch merges what is pending");
      over = true;
      List<Integer> all = IntStream.range(0, Migrations.COUNT).boxed().toList();
      for (String database : List.of(Ledger.PRODUCTION, "last")) {
        Seen seen = look(database);
        world.check(seen.equals(new Seen(all, all)), "all have run once", database, seen);
      }
    }

    private void repeat(Consumer<SqlConnection> step) {
      while (!over) {
        client.attempt(
            Ledger.PRODUCTION,
            sql -> {
              step.accept(sql);
              return true;
            });
        director.sleep(world.between(Duration.ofMillis(5), Duration.ofMillis(200)));
      }
    }

    private void write(SqlConnection sql) {
      sql.run(
          "UPDATE t%d SET n = coalesce(n, 0) + 1 WHERE id = %d"
              .formatted(world.random().nextInt(Migrations.TABLES), world.random().nextInt(2, 21)));
      if (migrations.withSeeds()) {
        sql.run("INSERT INTO plans (n) VALUES (0), (0)");
        sql.run("DELETE FROM plans WHERE mark IS NULL AND id % 2 = " + world.random().nextInt(2));
      }
    }

    private void audit(SqlConnection sql) {
      Seen seen = migrations.look(sql);
      world.check(seen.listed().equals(seen.run()), "production lists what it has run", seen);
      world.check(
          seen.run().stream().distinct().count() == seen.run().size(), "none runs twice", seen);
      List<List<String>> tests = sql.run("SELECT id FROM t0 WHERE id < 0");
      world.check(tests.isEmpty(), "a test's row stays on its branch", tests);
      if (migrations.withSeeds()) {
        auditSeeds(sql);
      }
    }

    private void auditSeeds(SqlConnection sql) {
      List<List<String>> tests = sql.run("SELECT * FROM plans WHERE n < 0");
      world.check(tests.isEmpty(), "what a test does to seed rows stays on its branch", tests);
      int n =
          world.pick(
              IntStream.range(0, Migrations.COUNT)
                  .filter(migrations::createsTable)
                  .boxed()
                  .toList());
      try {
        List<String> found = sql.run(Migrations.seedsOf(n)).getFirst();
        world.check(
            found.equals(Migrations.seedsExpected()), "a table comes with its seed rows", n, found);
        world.count("seeds in a new table");
      } catch (SqlConnection.Failure e) {
        if (!e.state.equals(SqlState.UNDEFINED_TABLE.code())) {
          throw e;
        }
      }
    }

    /** The feed brings a live branch the seed rows of other merges, as it does any rows. */
    private List<Integer> withoutSeeds(List<Integer> all) {
      return migrations.withSeeds()
          ? all.stream().filter(n -> n >= 0 && !migrations.seeds(n)).toList()
          : all;
    }

    /** A paused branch, and one of the past, must not stand between a schema and its history. */
    private void lookBack() {
      for (int n = 0; n < 6 && !over; n++) {
        String branch = "still" + n;
        String at =
            world.chance(0.5) ? Instant.ofEpochMilli(director.epochMillis()).toString() : null;
        pause();
        var request = new Messages.CreateBranch(at == null, null, at);
        if (succeeds(() -> client.finish(client.call(Endpoint.CREATE, branch, request)))) {
          // Nobody can compare a table whose values a later merge destroyed.
          if (at == null || client.call(Endpoint.BRANCH, branch).missing() == null) {
            Seen seen = look(branch);
            world.check(seen.listed().equals(seen.run()), "a branch lists what it has", at, seen);
            world.count(at == null ? "paused" : "past");
          } else {
            world.count("past without a table");
          }
          succeeds(() -> client.finish(client.call(Endpoint.DROP, branch)));
        }
      }
    }

    private boolean drainANode() {
      for (List<Machine> without :
          List.of(List.of(world.pick(cluster.shardNodes())), List.<Machine>of())) {
        pause();
        MoveSimulationTest.apply(
            world, client, director, MoveSimulationTest.file(cluster, 3, without));
      }
      return true;
    }

    private boolean develop(String developer) {
      for (int round = 0; round < BRANCHES_EACH; round++) {
        String branch = developer + "-" + round;
        create(branch);
        Seen base = look(branch);
        world.check(
            withoutSeeds(base.listed()).equals(withoutSeeds(base.run())),
            "a branch lists what it has",
            branch,
            base);
        do {
          pause();
          edit(branch);
          if (world.chance(0.3)
              && succeeds(() -> client.finish(client.call(Endpoint.REBASE, branch)))) {
            world.count("rebased");
            edit(branch);
          }
          pause();
          if (merge(branch) && world.chance(0.3)) {
            boolean seeded = withSeeds.contains(branch);
            pause();
            if (succeeds(
                () ->
                    client.finish(
                        client.call(Endpoint.MERGE_REVERT, branch, Messages.Revert.PLAIN)))) {
              world.count("reverted");
              if (seeded) {
                world.count("reverted seeds");
              }
            }
          }
        } while (world.chance(0.3));
      }
      return true;
    }

    private void edit(String branch) {
      Seen seen = onBranch(branch, migrations::look).orElse(null);
      if (seen == null) {
        return;
      }
      List<Integer> listed = seen.listed();
      if (!listed.isEmpty() && world.chance(0.25)) {
        int n = migrations.isLinear() ? listed.getLast() : world.pick(listed);
        if (!Migrations.rewrites(n) && !migrations.seeds(n)) {
          onBranch(
                  branch,
                  sql ->
                      migrations.look(sql).listed().contains(n)
                          && sql.run(migrations.down(n)) != null)
              .ifPresent(_ -> world.count("rolled back"));
        }
      } else {
        // Developers take their stacks from the first few that are pending, so that they overlap.
        IntStream.range(0, Migrations.COUNT)
            .filter(n -> !listed.contains(n))
            .filter(_ -> migrations.isLinear() || world.chance(0.4))
            .limit(world.random().nextInt(1, 4))
            .forEachOrdered(n -> migrate(branch, n));
      }
      if (world.chance(0.3)) {
        onBranch(branch, sql -> sql.run("INSERT INTO t0 (id) VALUES (-1) ON CONFLICT DO NOTHING"));
      }
      if (migrations.withSeeds() && world.chance(0.4)) {
        String test =
            world.pick(
                List.of(
                    "INSERT INTO plans (n) VALUES (-1)",
                    "UPDATE plans SET n = -1 WHERE mark >= 0",
                    "DELETE FROM plans WHERE mark >= 0 AND id % 2 = 0"));
        onBranch(branch, sql -> sql.run(test));
        if (world.chance(0.5)
            && succeeds(() ->
                client.finish(client.call(Endpoint.RESET, branch, new Messages.Reset(null))))) {
          world.count("reset");
        }
      }
    }

    /** Does as a tool does, which looks first, and again after a statement was interrupted. */
    private void migrate(String branch, int n) {
      onBranch(
          branch,
          sql -> {
            List<Integer> listed = migrations.look(sql).listed();
            boolean due = migrations.isLinear() ? listed.size() == n : !listed.contains(n);
            return due ? sql.run(migrations.up(n)) : List.of();
          });
    }

    private <T> Optional<T> onBranch(String branch, Function<SqlConnection, T> work) {
      try {
        return Optional.of(client.insist(branch, work));
      } catch (SqlConnection.Failure e) {
        boolean overtaken =
            OVERTAKEN.contains(e.state)
                || (migrations.isLinear() && e.state.equals(SqlState.DIVISION_BY_ZERO.code()))
                || (migrations.withSeeds() && e.state.equals(SqlState.DUPLICATE_TABLE.code()));
        if (!overtaken) {
          throw e;
        }
        world.count("tool failed with " + e.state);
        return Optional.empty();
      }
    }

    private boolean merge(String branch) {
      boolean applied =
          succeeds(() -> {
            client.call(Endpoint.MERGE_REQUEST, branch, new Messages.RequestMerge(true, false));
            client.call(Endpoint.MERGE_APPROVE, branch, new Messages.Approve(null));
            client.call(Endpoint.MERGE_APPLY, branch, new Messages.Apply(false, null));
          });
      if (!applied) {
        return false;
      }
      MergeStatus merge =
          client.callUntil(Endpoint.MERGE_WAIT, branch, Messages.Empty.EMPTY, MergeStatus::settled);
      world.check(merge.state() != MergeStatus.State.BLOCKED, "nothing blocks a merge", merge);
      world.count(merge.state() == MergeStatus.State.MERGED ? "merged" : "overtaken in the queue");
      withSeeds.remove(branch);
      if (merge.state() == MergeStatus.State.MERGED
          && merge.changes().stream().anyMatch(change -> change.object().startsWith(Diff.SEEDS))) {
        withSeeds.add(branch);
        world.count("merged seeds");
      }
      return merge.state() == MergeStatus.State.MERGED;
    }

    private boolean succeeds(Runnable command) {
      try {
        command.run();
        return true;
      } catch (ApiException e) {
        if (e.problem().kind() != Problem.Kind.REFUSED) {
          throw e;
        }
        world.count(e.getMessage().contains("on a new branch") ? "needs a new branch" : "refused");
        return false;
      }
    }

    private void create(String branch) {
      client.finish(client.call(Endpoint.CREATE, branch, new Messages.CreateBranch(false, null)));
    }

    private Seen look(String database) {
      return client.insist(database, migrations::look);
    }

    private void pause() {
      director.sleep(world.between(Duration.ofMillis(10), Duration.ofSeconds(2)));
    }
  }
}
