package io.anabranch.simulation.cluster;

import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Clients that write parents and children with so few ids that they keep meeting. */
final class Families {
  private static final String ORPHANS =
      "FROM children c WHERE parent IS NOT NULL AND NOT EXISTS (SELECT FROM parents WHERE k = c.k AND code = c.parent)";
  private static final int WRITERS = 5;

  /** Each takes a shard key, a parent and a child. None makes an orphan by itself. */
  private static final List<String> CAREFUL =
      List.of(
          "INSERT INTO parents VALUES (%1$d, %2$d, %2$d, 0) ON CONFLICT DO NOTHING",
          "INSERT INTO children SELECT k, %3$d, code FROM parents WHERE k = %1$d AND id = %2$d ON CONFLICT DO NOTHING",
          "UPDATE parents SET visits = visits + 1 WHERE k = %1$d AND id = %2$d",
          "DELETE FROM children WHERE k = %1$d AND id = %3$d");

  private static final List<String> CARELESS =
      List.of(
          "UPDATE parents SET visits = visits + 1 WHERE k = %1$d AND id = %2$d; INSERT INTO children VALUES (%1$d, %3$d, %2$d)",
          "UPDATE children SET parent = %2$d WHERE k = %1$d AND id = %3$d",
          "UPDATE children SET id = %2$d WHERE k = %1$d AND id = %3$d",
          "UPDATE children SET k = %1$d WHERE parent = %2$d AND id = %3$d",
          "UPDATE parents SET code = %3$d WHERE k = %1$d AND id = %2$d",
          "DELETE FROM parents WHERE k = %1$d AND id = %2$d",
          "DELETE FROM children WHERE k = %1$d AND parent = %2$d; DELETE FROM parents WHERE k = %1$d AND code = %2$d");

  private final World world;
  private final Client client;
  private final Scheduler director;
  private final List<CompletableFuture<?>> users = new ArrayList<>();
  private double carelessness;

  /** Odd for as long as production is known to have the key. */
  private int era;

  private boolean stopping;

  Families(World world, Client client, Scheduler director) {
    this.world = world;
    this.client = client;
    this.director = director;
  }

  void create() {
    String parentKey =
        world.pick(List.of("PRIMARY KEY (k, id), UNIQUE (k, code)", "PRIMARY KEY (k, code)"));
    String index = world.pick(List.of("k, parent", "parent, id", "id"));
    client.insist(
        Ledger.PRODUCTION,
        sql ->
            sql.run(
                """
                CREATE TABLE IF NOT EXISTS parents (k int, id int, code int, visits int, %s);
                CREATE TABLE IF NOT EXISTS children (k int, id int, parent int, PRIMARY KEY (k, id));
                CREATE INDEX IF NOT EXISTS of_children ON children (%s)
                """
                    .formatted(parentKey, index)));
  }

  void start() {
    for (int i = 0; i < WRITERS; i++) {
      user(this::write);
    }
    user(this::look);
  }

  /** Deletes the orphans, and has this share of the later statements risk making new ones. */
  void mend(double share) {
    carelessness = share;
    client.insist(Ledger.PRODUCTION, sql -> sql.run("DELETE " + ORPHANS));
  }

  void keyCame() {
    era++;
    carelessness = 0.5;
    audit();
  }

  void keyMayGo() {
    audit();
    era++;
  }

  void stop() {
    stopping = true;
    users.forEach(director::await);
    audit();
  }

  private void audit() {
    var orphans = client.insist(Ledger.PRODUCTION, sql -> sql.run("SELECT * " + ORPHANS));
    world.check(orphans.isEmpty(), "no orphan is committed under a valid key", orphans);
  }

  private void look(SqlConnection sql) {
    int before = era;
    if (before % 2 == 1) {
      var orphans = sql.run("SELECT * " + ORPHANS);
      world.check(
          orphans.isEmpty() || era != before, "no query sees an orphan under a valid key", orphans);
    }
  }

  private void write(SqlConnection sql) {
    try {
      if (world.chance(0.4)) {
        sql.run(statement());
        return;
      }
      sql.run("BEGIN");
      do {
        sql.run("SAVEPOINT s; " + statement() + (world.chance(0.1) ? "; ROLLBACK TO s" : ""));
        idle(sql, world.chance(0.1) ? 400 : 10);
      } while (world.chance(0.5));
      sql.run("COMMIT");
    } catch (SqlConnection.Failure e) {
      sql.run("ROLLBACK");
      world.count(e.state);
      if (!Set.of("23503", "23505").contains(e.state)) {
        throw e;
      }
    }
  }

  private String statement() {
    var random = world.random();
    return world
        .pick(world.chance(carelessness) ? CARELESS : CAREFUL)
        .formatted(random.nextInt(3), random.nextInt(3), random.nextInt(6));
  }

  private void user(Consumer<SqlConnection> step) {
    users.add(
        director
            .spawn(
                "user",
                () ->
                    client.insist(
                        Ledger.PRODUCTION,
                        sql -> {
                          while (!stopping) {
                            step.accept(sql);
                            idle(sql, 60);
                          }
                          return true;
                        }))
            .whenComplete((_, failure) -> {
              if (failure != null) {
                world.fail(Futures.cause(failure));
              }
            }));
  }

  private void idle(SqlConnection sql, int mostMillis) {
    sql.scheduler().sleep(world.between(Duration.ofMillis(1), Duration.ofMillis(mostMillis)));
  }
}
