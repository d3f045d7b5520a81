package io.anabranch.simulation.cluster;

import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Clients that write to a table through a merge and its revert, and what they were told. They never
 * write the columns that the merge drops or rewrites, so those must end as they began.
 */
final class Parcels {
  private static final int FIRST_ROWS = 8;

  /** The promise is 300 ms of waiting. The write's own round trips come on top. */
  private static final Duration LONGEST_WRITE = Duration.ofMillis(330);

  private final World world;
  private final Client client;
  private final Scheduler director;
  private final boolean spared;
  private final List<CompletableFuture<?>> users = new ArrayList<>();
  private final int[] sent = new int[FIRST_ROWS];
  private final int[] acknowledged = new int[FIRST_ROWS];
  private final Set<Integer> inserted = new TreeSet<>();
  private int nextId = FIRST_ROWS;
  private boolean reverted;
  private boolean stopping;

  Parcels(World world, Client client, Scheduler director, Exposure exposure) {
    this.world = world;
    this.client = client;
    this.director = director;
    this.spared = exposure == Exposure.NONE;
  }

  void create() {
    client.insist(
        Ledger.PRODUCTION,
        sql ->
            sql.run(
                """
                CREATE TABLE IF NOT EXISTS parcels (depot int, id int, scans int NOT NULL, weight int, price int, note text NOT NULL DEFAULT 'none', PRIMARY KEY (depot, id));
                CREATE INDEX IF NOT EXISTS by_note ON parcels (note);
                CREATE TABLE IF NOT EXISTS stamps (id int PRIMARY KEY)\
                """));
    String rows =
        IntStream.range(0, FIRST_ROWS)
            .mapToObj("(%1$d, %1$d, 0, 0, %1$d, 'note %1$d')"::formatted)
            .collect(Collectors.joining(", "));
    client.insist(
        Ledger.PRODUCTION,
        sql ->
            sql.run(
                "INSERT INTO parcels VALUES %s ON CONFLICT DO NOTHING; INSERT INTO stamps VALUES (1), (2), (3) ON CONFLICT DO NOTHING"
                    .formatted(rows)));
  }

  void start() {
    user(this::insert);
    user(sql -> scan(sql, 2 + world.random().nextInt(FIRST_ROWS - 2)));
    user(this::move);
    if (world.chance(0.7)) {
      user(sql -> race(sql, "weight", "5000000000", "0"));
    }
    if (world.chance(0.7)) {
      user(sql -> race(sql, "colour", "1", "NULL"));
    }
  }

  /** From now on every statement must see the old schema. */
  void reverted() {
    reverted = true;
  }

  void stop() {
    stopping = true;
    users.forEach(director::await);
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
                            idle(sql, Duration.ofMillis(200));
                          }
                          return true;
                        }))
            .whenComplete((_, failure) -> {
              if (failure != null) {
                world.fail(Futures.cause(failure));
              }
            }));
  }

  private void idle(SqlConnection sql, Duration most) {
    sql.scheduler().sleep(world.between(Duration.ofMillis(2), most));
  }

  private void insert(SqlConnection sql) {
    int id = nextId++;
    long start = world.nanos();
    try {
      sql.run("INSERT INTO parcels (depot, id, scans) VALUES (%d, %1$d, 0)".formatted(id));
    } catch (SqlConnection.Failure e) {
      world.check(!spared, "a revert fails no valid write", e);
      throw e;
    }
    inserted.add(id);
    world.check(
        !spared || world.nanos() - start <= LONGEST_WRITE.toNanos(),
        "a revert blocks no write for over 300 ms");
    if (reverted) {
      List<List<String>> rows =
          sql.run("SELECT * FROM parcels WHERE depot = %d AND id = %1$d".formatted(id));
      world.check(
          rows.getFirst().getLast().equals("none"),
          "no shard shows the merged schema after the revert",
          rows);
    }
  }

  private void scan(SqlConnection sql, int id) {
    sent[id]++;
    var rows =
        sql.run("UPDATE parcels SET scans = scans + 1 WHERE id = %d RETURNING id".formatted(id));
    acknowledged[id] += rows.size();
  }

  /** The transaction may stay open across a swap, and takes its row to another shard. */
  private void move(SqlConnection sql) {
    sent[1]++;
    try {
      sql.run("BEGIN");
      sql.run("UPDATE parcels SET depot = depot + 1, scans = scans + 1 WHERE id = 1");
      idle(sql, Duration.ofMillis(300));
      sql.run("COMMIT");
    } catch (SqlConnection.Failure e) {
      sql.run("ROLLBACK");
      throw e;
    }
    acknowledged[1]++;
    world.count("moved parcel");
  }

  /** Races the revert with a value that only the merged schema holds. One of the two must lose. */
  private void race(SqlConnection sql, String column, String value, String harmless) {
    String update = "UPDATE parcels SET " + column + " = %s WHERE depot = 0 AND id = 0";
    try {
      sql.run(update.formatted(harmless));
      idle(sql, Duration.ofSeconds(2));
      sql.run(update.formatted(value));
    } catch (SqlConnection.Failure e) {
      if (Set.of(SqlState.NUMERIC_VALUE_OUT_OF_RANGE.code(), SqlState.UNDEFINED_COLUMN.code())
          .contains(e.state)) {
        return;
      }
      world.check(!spared, "a revert fails no valid write", e);
      throw e;
    }
    idle(sql, Duration.ofMillis(300));
    var rows = sql.run("SELECT " + column + " FROM parcels WHERE depot = 0 AND id = 0");
    world.check(
        rows.equals(List.of(List.of(value))), "no revert happens while a row blocks it", rows);
    sql.run(update.formatted(harmless));
  }

  /** Checks a database that is at rest and has the old schema. */
  void audit(String database) {
    var rows =
        client.insist(
            database, sql -> sql.run("SELECT id, scans, price, note FROM parcels ORDER BY id"));
    Set<Integer> found = new TreeSet<>();
    for (List<String> row : rows) {
      int id = Integer.parseInt(row.get(0));
      int scans = Integer.parseInt(row.get(1));
      world.check(found.add(id) && id < nextId, "a row appears once", database, row);
      world.check(
          id < FIRST_ROWS
              ? Integer.toString(id).equals(row.get(2)) && row.get(3).equals("note " + id)
              : row.get(2) == null && row.get(3).equals("none"),
          "dropped and rewritten values come back",
          database,
          row);
      world.check(
          id >= FIRST_ROWS || (acknowledged[id] <= scans && scans <= sent[id]),
          "an acknowledged update is never lost",
          database,
          row);
    }
    world.check(
        found.containsAll(inserted) && IntStream.range(0, FIRST_ROWS).allMatch(found::contains),
        "an acknowledged row is never lost",
        database,
        found);
    var indexed =
        client.insist(
            database, sql -> sql.run("SELECT id FROM parcels WHERE note IN ('none', 'note 1')"));
    world.check(
        indexed.size() == rows.size() - FIRST_ROWS + 1,
        "an index agrees with its table",
        database,
        indexed);
    var stamps = client.insist(database, sql -> sql.run("SELECT id FROM stamps"));
    world.check(stamps.size() == 3, "a dropped table comes back", database, stamps);
  }
}
