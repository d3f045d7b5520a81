package io.anabranch.simulation.cluster;

import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Lists exchange their keys and are replaced, and their items follow by the actions of foreign
 * keys. Joined writes at both levels of isolation copy each list's name to its items, while the
 * schema keeps swapping and machines fail.
 */
class JoinedWritesSimulationTest {
  private static final int SEEDS = 8;
  private static final Duration FAULTS_LAST = Duration.ofSeconds(8);
  private static final int SWAPS = 4;

  @Test
  void noItemGetsAnotherListOrItsName() {
    Seeds.runInForks(SEEDS, Scenario.class, "exchanged", "copied");
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        world.run(
            Duration.ofMinutes(3),
            director -> {
              var client = new Client(world, cluster, director);
              var faults =
                  new Faults(world, cluster, world.pick(List.of(Exposure.HANDOVERS, Exposure.ALL)));
              var boards = new Boards(world, client, director);
              List<CompletableFuture<?>> users =
                  Stream.<CompletableFuture<?>>generate(boards::startUser).limit(4).toList();
              director.launch("faults", () -> faults.run(director, FAULTS_LAST));
              for (int swap = 0; swap < SWAPS; swap++) {
                director.sleep(world.between(Duration.ofMillis(200), Duration.ofSeconds(1)));
                client.merge(
                    "swap" + swap,
                    "ALTER TABLE %s ADD IF NOT EXISTS c%d int"
                        .formatted(world.pick(List.of("lists", "items")), swap));
              }
              faults.stop();
              boards.stopping = true;
              users.forEach(director::await);
              client.insist(Ledger.PRODUCTION, boards::audit);
            });
      }
    }
  }

  private static final class Boards {
    private static final String OF_LIST = "(l.board, l.place) = (i.board, i.place)";
    private static final Set<String> LOST_RACES =
        Set.of("40001", "40P01", "23503", "23505", "72000");

    private final World world;
    private final Client client;
    private final Scheduler director;
    private int names;
    private boolean stopping;

    Boards(World world, Client client, Scheduler director) {
      this.world = world;
      this.client = client;
      this.director = director;
      client.insist(
          Ledger.PRODUCTION,
          sql ->
              sql.run(
                  """
                  CREATE TABLE IF NOT EXISTS lists (board int, place int, name int, PRIMARY KEY (board, place));
                  CREATE TABLE IF NOT EXISTS items (
                    board int, place int, n int, up int, list int, copied int, PRIMARY KEY (board, place, n),
                    FOREIGN KEY (board, place) REFERENCES lists ON UPDATE CASCADE ON DELETE CASCADE,
                    FOREIGN KEY (board, place, up) REFERENCES items ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED)
                  """));
    }

    CompletableFuture<?> startUser() {
      return director
          .spawn("user", () -> client.insist(Ledger.PRODUCTION, this::keepWriting))
          .whenComplete((_, failure) -> {
            if (failure != null) {
              world.fail(Futures.cause(failure));
            }
          });
    }

    boolean audit(SqlConnection sql) {
      List<List<String>> wrong =
          sql.run(
              "SELECT * FROM items i LEFT JOIN lists l ON %s WHERE l.name IS DISTINCT FROM i.list OR i.copied <> i.list"
                  .formatted(OF_LIST));
      world.check(wrong.isEmpty(), "an item has its own list, and no other's name", wrong);
      return true;
    }

    private boolean keepWriting(SqlConnection sql) {
      while (!stopping) {
        try {
          sql.run(world.chance(0.3) ? "BEGIN ISOLATION LEVEL REPEATABLE READ" : "BEGIN");
          String done = write(sql, world.random().nextInt(3), world.random().nextInt(2));
          sql.scheduler().sleep(world.between(Duration.ofMillis(1), Duration.ofMillis(80)));
          sql.run("COMMIT");
          world.count(done);
          audit(sql);
        } catch (SqlConnection.Failure e) {
          if (!LOST_RACES.contains(e.state)) {
            throw e;
          }
          sql.run("ROLLBACK");
        }
      }
      return true;
    }

    private String write(SqlConnection sql, int board, int place) {
      String move = "UPDATE lists SET place = %d WHERE board = " + board + " AND place = %d;";
      return switch (world.random().nextInt(4)) {
        case 0 -> {
          sql.run(move.formatted(9, 0) + move.formatted(0, 1) + move.formatted(1, 9));
          yield "exchanged";
        }
        case 1 -> {
          sql.run(
              """
              DELETE FROM lists USING (VALUES (%1$d)) v (b) WHERE board = b AND place = %2$d;
              INSERT INTO lists VALUES (%1$d, %2$d, %3$d);
              INSERT INTO items VALUES (%1$d, %2$d, 1, NULL, %3$d), (%1$d, %2$d, 2, 1, %3$d)
              """
                  .formatted(board, place, ++names));
          yield "replaced";
        }
        default -> {
          sql.run("UPDATE items i SET copied = l.name FROM lists l WHERE " + OF_LIST);
          yield "copied";
        }
      };
    }
  }
}
