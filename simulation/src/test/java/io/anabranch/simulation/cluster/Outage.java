package io.anabranch.simulation.cluster;

import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.net.NodeKind;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftStatus;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A healthy cluster with a few hot rows, in which one thing goes wrong while writes are timed. */
final class Outage {
  private static final int ACCOUNTS = 12;
  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(2);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(100);

  final World world;
  final Cluster cluster;
  final Scheduler director;

  /** The gateway that a fault may strike. */
  final Machine exposed;

  private final Machine spared;

  private final Client client;
  private final List<CompletableFuture<?>> writers = new ArrayList<>();
  private boolean stopping;

  private Outage(World world, Cluster cluster, Scheduler director) {
    this.world = world;
    this.cluster = cluster;
    this.director = director;
    client = new Client(world, cluster, director);
    exposed = machines(NodeKind.PRODUCTION_GATEWAY).getFirst();
    spared = machines(NodeKind.PRODUCTION_GATEWAY).getLast();
  }

  static Consumer<World> of(Consumer<Outage> script) {
    return world -> {
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        world.run(
            Duration.ofMinutes(1),
            director -> {
              var outage = new Outage(world, cluster, director);
              outage.createAccounts();
              script.accept(outage);
              outage.stopClients();
              outage.awaitClients();
            });
      }
    };
  }

  List<Machine> machines(NodeKind kind) {
    return cluster.machines().stream().filter(machine -> machine.kind == kind).toList();
  }

  /** Returns a machine that leads a production shard. */
  Machine leader() {
    return world.pick(
        machines(NodeKind.PRODUCTION_SHARD).stream()
            .filter(machine -> machine.process().alive())
            .filter(machine ->
                machine.groups().stream()
                    .map(RaftGroup::status)
                    .anyMatch(status -> status.role() == RaftStatus.Role.LEADER))
            .toList());
  }

  void sleepUpTo(Duration most) {
    director.sleep(Duration.ofNanos(world.random().nextLong(most.toNanos())));
  }

  /** Starts clients of single writes and transfers, none of whose statements may take longer. */
  void timeWrites(Duration limit) {
    List.of(exposed, exposed, spared, spared).forEach(gateway -> timeWrites(gateway, limit));
  }

  private void timeWrites(Machine gateway, Duration limit) {
    write(
        gateway,
        sql -> {
          List<String> updates = updates(1 + world.random().nextInt(3));
          if (updates.size() > 1) {
            sql.run("BEGIN");
            updates.add("COMMIT");
          }
          for (String statement : updates) {
            long start = world.nanos();
            try {
              sql.run(statement);
            } finally {
              requireWithin(limit, start, statement);
            }
          }
        });
  }

  /** Starts a client whose transactions often idle for long enough to be saved. */
  void holdLocks(Machine gateway) {
    write(
        gateway,
        sql -> {
          sql.run("BEGIN");
          updates(1 + world.random().nextInt(3)).forEach(sql::run);
          sql.scheduler().sleep(world.between(SHORTEST_PAUSE, Duration.ofMillis(600)));
          sql.run(world.chance(0.5) ? "COMMIT" : "ROLLBACK");
        });
  }

  /** Lets the clients finish what they are doing, and start nothing more. */
  void stopClients() {
    stopping = true;
  }

  void awaitClients() {
    writers.forEach(director::await);
  }

  void requireEveryRowFreeWithin(Duration limit) {
    long start = world.nanos();
    while (client
        .attemptOn(spared, sql -> sql.run("UPDATE accounts SET balance = balance + 1"))
        .isEmpty()) {
      world.count("write of every row repeated");
    }
    requireWithin(limit, start, "a write of every row");
  }

  private void requireWithin(Duration limit, long startNanos, String what) {
    Duration taken = Duration.ofNanos(world.nanos() - startNanos);
    world.check(taken.compareTo(limit) <= 0, "no write is held for over " + limit, what, taken);
  }

  private void createAccounts() {
    client.insist(
        Ledger.PRODUCTION,
        sql -> sql.run("CREATE TABLE IF NOT EXISTS accounts (id int PRIMARY KEY, balance int)"));
    String rows =
        IntStream.range(0, ACCOUNTS)
            .mapToObj(id -> "(" + id + ", 0)")
            .collect(Collectors.joining(", "));
    client.insist(
        Ledger.PRODUCTION,
        sql -> sql.run("INSERT INTO accounts VALUES " + rows + " ON CONFLICT DO NOTHING"));
  }

  /** They are in key order, so that none deadlocks. */
  private List<String> updates(int count) {
    return world
        .random()
        .ints(0, ACCOUNTS)
        .distinct()
        .limit(count)
        .sorted()
        .mapToObj(id -> "UPDATE accounts SET balance = balance + 1 WHERE id = " + id)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private void write(Machine gateway, Consumer<SqlConnection> transaction) {
    writers.add(
        director
            .spawn(
                "writer",
                () -> {
                  while (!stopping) {
                    client.attemptOn(gateway, sql -> runOrRollBack(sql, transaction));
                    director.sleep(world.between(SHORTEST_PAUSE, LONGEST_PAUSE));
                  }
                  return true;
                })
            .whenComplete((_, failure) -> {
              if (failure != null) {
                world.fail(Futures.cause(failure));
              }
            }));
  }

  private static boolean runOrRollBack(SqlConnection sql, Consumer<SqlConnection> transaction) {
    try {
      transaction.accept(sql);
      return true;
    } catch (SqlConnection.Failure e) {
      sql.run("ROLLBACK");
      throw e;
    }
  }
}
