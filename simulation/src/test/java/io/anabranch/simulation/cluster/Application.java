package io.anabranch.simulation.cluster;

import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.simulation.World;
import io.anabranch.simulation.cluster.Ledger.Outcome;
import io.anabranch.simulation.cluster.Ledger.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Production's clients, who keep writing whatever the developers do. */
final class Application {
  /** The promise is 300 ms of waiting. The write's own round trips come on top. */
  private static final Duration LONGEST_WRITE = Duration.ofMillis(330);

  private static final List<String> OVERTAKEN =
      List.of("its primary key changed", "were rewritten after");

  private static final int CROWD = 4;
  private static final Duration CROWD_PERIOD = Duration.ofSeconds(2);

  private final World world;
  private final Client client;
  private final Ledger ledger;
  private final Scheduler director;
  private final Exposure exposure;
  private final boolean productionIsSpared;
  private final Duration longestPause;
  private final List<CompletableFuture<?>> users = new ArrayList<>();
  private final Publisher publisher;
  private CompletableFuture<Void> nextTransfer = new CompletableFuture<>();
  private int connections;
  private boolean merged;
  private boolean stopping;

  Application(World world, Client client, Ledger ledger, Scheduler director, Exposure exposure) {
    this.world = world;
    this.client = client;
    this.ledger = ledger;
    this.director = director;
    this.exposure = exposure;
    publisher = new Publisher(world, exposure);
    productionIsSpared = exposure == Exposure.NONE;
    longestPause = world.pick(List.of(Duration.ofMillis(100), Duration.ofMillis(500)));
  }

  void start() {
    user(this::transfer);
    user(this::transfer);
    user(connection -> note(connection, Ledger.PRODUCTION));
    user(this::noteAfterTransfer);
    user(this::watchSchema);
    if (world.chance(0.4)) {
      int hot = anyAccount();
      for (int i = 0; i < CROWD; i++) {
        user(connection -> crowdInto(connection, hot), 10, Duration.ofMillis(3));
      }
    }
    var auditor = new Auditor(world, ledger, exposure);
    // Two auditors raise the stamps under each other. With none, stamps never rise.
    for (int left = world.pick(List.of(0, 0, 1, 2)); left > 0; left--) {
      user(connection -> auditor.audit(connection.sql));
    }
    if (world.chance(0.15)) {
      var wanderer = new Wanderer(world, client);
      for (int i = 0; i < 3; i++) {
        user(connection -> wanderer.chase(connection.sql), 60, Duration.ofMillis(50));
      }
    }
    if (world.chance(0.5)) {
      user(
          connection -> publisher.publish(connection.sql),
          Integer.MAX_VALUE,
          world.pick(List.of(Duration.ofMillis(500), Duration.ofSeconds(3))));
      user(
          connection -> publisher.proofread(connection.sql),
          Integer.MAX_VALUE,
          Duration.ofMillis(500));
    }
    if (world.chance(0.5)) {
      user(this::writeMisfit);
    } else if (world.chance(0.7)) {
      user(connection -> takeSeat(connection, 0));
      user(connection -> takeSeat(connection, 1));
    }
  }

  Publisher publisher() {
    return publisher;
  }

  /** Returns whether a swap failed a transaction for one of the documented reasons. */
  static boolean isOvertaken(SqlConnection.Failure failure) {
    return OVERTAKEN.stream().anyMatch(failure.getMessage()::contains);
  }

  void stop() {
    stopping = true;
    users.forEach(director::await);
  }

  /** From now on every statement must see the new schema. */
  void merged() {
    merged = true;
  }

  /** One connection, which ends at its first error. */
  final class Connection {
    final int number = ++connections;
    final SqlConnection sql;
    final boolean takesOwnLock = world.chance(0.3);
    boolean sawNewSchema;

    Connection(SqlConnection sql) {
      this.sql = sql;
    }

    void idle(Duration most) {
      sql.scheduler().sleep(world.between(Duration.ofMillis(2), most));
    }
  }

  private void user(Consumer<Connection> step) {
    user(step, Integer.MAX_VALUE, longestPause);
  }

  private void user(Consumer<Connection> step, int steps, Duration pause) {
    users.add(
        director
            .spawn(
                "user",
                () ->
                    client.insist(
                        Ledger.PRODUCTION,
                        sql -> {
                          var connection = new Connection(sql);
                          for (int done = 0; done < steps && !stopping; done++) {
                            step.accept(connection);
                            connection.idle(pause);
                          }
                          return true;
                        }))
            .whenComplete((_, failure) -> {
              if (failure != null) {
                world.fail(Futures.cause(failure));
              }
            }));
  }

  /** Two accounts or three, so that a commit has one other shard to ask about, or several. */
  private Map<Integer, Integer> amounts(int payer) {
    int payees = world.chance(0.4) ? 2 : 1;
    int amount = 1 + world.random().nextInt(100);
    var amounts = new TreeMap<>(Map.of(payer, -amount * payees));
    while (amounts.size() <= payees) {
      amounts.putIfAbsent(anyAccount(), amount);
    }
    return amounts;
  }

  /** Several clients start at one moment, so that they queue for the account. */
  private void crowdInto(Connection connection, int hot) {
    long period = CROWD_PERIOD.toNanos();
    connection.sql.scheduler().sleep(Duration.ofNanos(period - world.nanos() % period));
    transfer(connection, hot);
    transfer(connection, hot);
  }

  private void transfer(Connection connection) {
    transfer(connection, anyAccount());
  }

  private void transfer(Connection connection, int payer) {
    Transfer transfer = ledger.begin(connection.number, Ledger.PRODUCTION, amounts(payer));
    transfer.outcome = Outcome.FAILED;
    try {
      connection.sql.run("BEGIN");
      if (connection.takesOwnLock) {
        var taken =
            connection.sql.run("SELECT pg_try_advisory_xact_lock(%d)".formatted(connection.number));
        world.check(
            taken.equals(List.of(List.of("t"))), "an acknowledged commit holds no lock", taken);
      }
      transfer.amounts.forEach((account, change) -> {
        connection.sql.run(
            "UPDATE accounts SET balance = balance + %d WHERE id = %d".formatted(change, account));
        if (world.chance(0.15)) {
          ledger.readUnderLock(connection.sql, transfer, account, anyAccount());
        }
        connection.sql.run(insert(transfer, account));
        if (world.chance(0.05)) {
          connection.idle(Duration.ofSeconds(1));
        }
      });

      commit(connection, transfer, "COMMIT");
    } catch (SqlConnection.Failure e) {
      world.check(
          exposure == Exposure.ALL || isOvertaken(e),
          "a transaction outlives handovers, and swaps that keep its keys and values",
          e);
      connection.sql.run("ROLLBACK");
      throw e;
    }
    world.count(transfer.positions.size() > 1 ? "cross-shard commit" : "transaction");
    if (transfer.positions.size() > 2) {
      world.count("commit on three shards");
    }
    if (world.chance(0.5)) {
      note(connection, Ledger.PRODUCTION);
    }
  }

  /** Writes without a pause, on one connection, so that a cut falls between two of its commits. */
  void burst() {
    user(connection -> note(connection, Ledger.PRODUCTION), 15, Duration.ofMillis(3));
  }

  /** Writes the moment that a transfer is acknowledged, when it is likeliest to overtake that. */
  private void noteAfterTransfer(Connection connection) {
    Scheduler scheduler = connection.sql.scheduler();
    scheduler.await(nextTransfer.acceptEither(scheduler.after(longestPause), _ -> {}));
    note(connection, Ledger.PRODUCTION);
  }

  void noteOnBranch(String branch) {
    client.attempt(branch, sql -> note(new Connection(sql), branch));
  }

  /** A single statement that waits for no lock, so only a branch or a merge could hold it up. */
  private Transfer note(Connection connection, String database) {
    int account = anyAccount();
    Transfer transfer = ledger.begin(connection.number, database, Map.of(account, 0));
    boolean timed = productionIsSpared && database.equals(Ledger.PRODUCTION);
    long start = world.nanos();
    try {
      commit(connection, transfer, insert(transfer, account));
    } catch (SqlConnection.Failure e) {
      world.check(!timed, "a branch or a merge fails no valid write", transfer, e);
      throw e;
    }
    world.check(
        !timed || transfer.acknowledgedAt - start <= LONGEST_WRITE.toNanos(),
        "a branch or a merge blocks no write for over 300 ms",
        transfer,
        Duration.ofNanos(transfer.acknowledgedAt - start));
    return transfer;
  }

  private static String insert(Transfer transfer, int account) {
    return "INSERT INTO entries (account, transfer, amount) VALUES (%d, %d, %d)"
        .formatted(account, transfer.id, transfer.amounts.get(account));
  }

  private void commit(Connection connection, Transfer transfer, String statement) {
    transfer.outcome = Outcome.UNKNOWN;
    transfer.commitSentAt = world.nanos();
    try {
      connection.sql.run(statement);
    } catch (SqlConnection.Failure e) {
      transfer.outcome =
          e.state.equals(SqlState.STATEMENT_COMPLETION_UNKNOWN.code())
              ? Outcome.UNKNOWN
              : Outcome.FAILED;
      throw e;
    }
    transfer.outcome = Outcome.COMMITTED;
    transfer.acknowledgedAt = world.nanos();
    if (transfer.amounts.size() > 1) {
      nextTransfer.complete(null);
      nextTransfer = new CompletableFuture<>();
    }
    if (world.chance(0.3)) {
      // Asking for positions waits for them, and the next statement must do without that too.
      return;
    }
    Map<Integer, Long> later =
        transfer.database.equals(Ledger.PRODUCTION) && world.chance(0.2)
            ? Ledger.positions(connection.sql, "anabranch_positions")
            : Map.of();
    transfer.positions.putAll(Ledger.positions(connection.sql, "anabranch_last_commit"));
    later.forEach((shard, position) ->
        world.check(
            transfer.positions.getOrDefault(shard, 0L) <= position,
            "production's positions cover every acknowledged commit",
            transfer,
            later));
  }

  /** The merge adds a column to each table, so the width of a row tells which schema gave it. */
  private void watchSchema(Connection connection) {
    boolean mustBeNew = merged || connection.sawNewSchema;
    boolean entries = world.chance(0.5);
    String query =
        entries
            ? "SELECT * FROM entries WHERE account = %d LIMIT 3"
            : "SELECT * FROM accounts WHERE id = %d";
    for (List<String> row : connection.sql.run(query.formatted(anyAccount()))) {
      boolean isNew = row.size() > 3;
      world.check(
          isNew || !mustBeNew, "no table or shard shows the old schema after the new", query, row);
      world.check(
          !isNew || !entries || Long.parseLong(row.get(3)) == 2 * Long.parseLong(row.get(2)),
          "a swapped row is translated",
          row);
      connection.sawNewSchema |= isNew;
    }
  }

  /** Races the switch with a row that only the old schema allows. One of the two must lose. */
  private void writeMisfit(Connection connection) {
    try {
      connection.sql.run("UPDATE labels SET size = 1 WHERE size > 1");
      connection.idle(Duration.ofSeconds(2));
      long start = world.nanos();
      int id = anyAccount();
      connection.sql.run("UPDATE labels SET size = 100000 WHERE id = " + id);
      world.check(
          !productionIsSpared || world.nanos() - start <= LONGEST_WRITE.toNanos(),
          "a switch blocks no misfit for over 300 ms");
      world.count("misfit");
      connection.idle(Duration.ofMillis(300));
      var rows = connection.sql.run("SELECT * FROM labels WHERE id = " + id);
      world.check(
          rows.equals(List.of(List.of(Integer.toString(id), "100000"))),
          "no swap happens while a row does not fit",
          rows);
      connection.sql.run("UPDATE labels SET size = 1 WHERE size > 1");
    } catch (SqlConnection.Failure e) {
      if (!e.state.equals(SqlState.NUMERIC_VALUE_OUT_OF_RANGE.code())) {
        world.check(!productionIsSpared, "a branch or a merge fails no valid write", e);
        throw e;
      }
      world.check(
          connection.sql.run("SELECT * FROM labels").getFirst().size() == 3,
          "only the new schema refuses a misfit");
    }
  }

  /** Two users write values that each fit a new unique index, but not together. */
  private void takeSeat(Connection connection, int seat) {
    String update = "UPDATE seats SET holder = %s WHERE flight = 2 AND seat = " + seat;
    try {
      connection.sql.run(update.formatted("NULL"));
      connection.idle(Duration.ofMillis(300));
      connection.sql.run(update.formatted(1));
      connection.idle(Duration.ofMillis(300));
      var rows = connection.sql.run("SELECT * FROM seats WHERE flight = 2");
      world.check(
          rows.size() == 2 && rows.stream().anyMatch(row -> row.size() == 3 || row.get(2) == null),
          "no swap happens while rows collide",
          rows);
      connection.sql.run(update.formatted("NULL"));
    } catch (SqlConnection.Failure e) {
      if (!e.state.equals(SqlState.UNIQUE_VIOLATION.code())) {
        world.check(!productionIsSpared, "a branch or a merge fails no valid write", e);
        throw e;
      }
      world.count("refused duplicate");
      world.check(
          connection.sql.run("SELECT * FROM seats").getFirst().size() == 4,
          "only the new schema refuses a duplicate");
    }
  }

  private int anyAccount() {
    return world.random().nextInt(Ledger.ACCOUNTS);
  }
}
