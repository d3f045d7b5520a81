package io.anabranch.simulation.cluster;

import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.net.NodeKind;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * Clients commit an order and then its payment, on two shards and through any gateways, while
 * gateways freeze, restart and lose touch, and queries reach their shards at different times.
 */
class CommitOrderSimulationTest {
  private static final Duration FAULTS_LAST = Duration.ofSeconds(6);

  @Test
  void noQuerySeesAPaymentWithoutItsOrder() {
    Seeds.runInForks(Runtime.getRuntime().availableProcessors() / 2, Scenario.class, "read");
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        world.run(Duration.ofMinutes(3), director -> new Shop(world, cluster, director).play());
      }
    }
  }

  private static final class Shop {
    private static final int CUSTOMERS = 3;

    /** The keys of two rows on different shards. */
    private record Customer(String order, String payment) {}

    private final World world;
    private final Cluster cluster;
    private final Scheduler director;
    private final Client client;
    private final List<Machine> gateways;
    private final List<Customer> customers = new ArrayList<>();
    private final List<CompletableFuture<?>> users = new ArrayList<>();
    private int reads;
    private boolean stopping;

    Shop(World world, Cluster cluster, Scheduler director) {
      this.world = world;
      this.cluster = cluster;
      this.director = director;
      this.client = new Client(world, cluster, director);
      this.gateways = machines(NodeKind.PRODUCTION_GATEWAY);
    }

    void play() {
      fill();
      if (world.seed() % 3 == 0) {
        partGateways(Duration.ofMinutes(3));
      }
      customers.forEach(customer -> keepDoing(() -> buy(customer)));
      keepDoing(() -> client.insist(Ledger.PRODUCTION, this::read));
      keepDoing(() -> client.insist(Ledger.PRODUCTION, this::read));
      for (long end = world.nanos() + FAULTS_LAST.toNanos(); world.nanos() < end; ) {
        upset();
        director.sleep(world.between(Duration.ofMillis(10), Duration.ofMillis(100)));
      }
      // Queries must get through while the writers go on.
      for (int enough = reads + 10; reads < enough; ) {
        director.sleep(Duration.ofMillis(50));
      }
      stopping = true;
      users.forEach(director::await);
    }

    private void fill() {
      client.insist(
          Ledger.PRODUCTION,
          sql -> {
            sql.run("CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY, n int)");
            return sql.run("INSERT INTO t SELECT generate_series(1, 30), 0 ON CONFLICT DO NOTHING");
          });
      for (int i = 0; i < CUSTOMERS; i++) {
        customers.add(new Customer(key(i % 2, i), key(1 - i % 2, i)));
      }
    }

    private String key(int shard, int rank) {
      String query = "SELECT id FROM t WHERE anabranch_shard_of(id) = " + shard + " ORDER BY id";
      return client.insist(Ledger.PRODUCTION, sql -> sql.run(query)).get(rank).getFirst();
    }

    private void keepDoing(Runnable work) {
      users.add(
          director
              .spawn(
                  "user",
                  () -> {
                    while (!stopping) {
                      work.run();
                    }
                    return true;
                  })
              .whenComplete((_, failure) -> {
                if (failure != null) {
                  world.fail(Futures.cause(failure));
                }
              }));
    }

    private void buy(Customer customer) {
      long number = world.nanos() / 1000;
      for (String key : List.of(customer.order(), customer.payment())) {
        String update = "UPDATE t SET n = greatest(n, %d) WHERE id = %s".formatted(number, key);
        client.insist(Ledger.PRODUCTION, sql -> sql.run(update));
      }
    }

    private boolean read(SqlConnection sql) {
      Customer customer = world.pick(customers);
      String one = "SELECT n FROM t WHERE id = ";
      List<String> seen;
      try {
        seen =
            switch (world.random().nextInt(3)) {
              case 0 ->
                  sql.run(
                          "SELECT (%1$s%2$s), (%1$s%3$s)"
                              .formatted(one, customer.order(), customer.payment()))
                      .getFirst();
              case 1 ->
                  sql.run(
                          "SELECT max(n) FILTER (WHERE id = %s), max(n) FILTER (WHERE id = %s) FROM t"
                              .formatted(customer.order(), customer.payment()))
                      .getFirst();
              default -> {
                sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
                String order = sql.run(one + customer.order()).getFirst().getFirst();
                String payment = sql.run(one + customer.payment()).getFirst().getFirst();
                sql.run("COMMIT");
                yield List.of(order, payment);
              }
            };
      } catch (SqlConnection.Failure e) {
        sql.run("ROLLBACK");
        throw e;
      }
      world.check(
          Long.parseLong(seen.getFirst()) >= Long.parseLong(seen.getLast()),
          "a query sees no payment without its order",
          seen);
      world.count("read");
      reads++;
      return true;
    }

    private void upset() {
      Machine gateway = world.pick(gateways);
      Machine node = world.pick(machines(NodeKind.PRODUCTION_SHARD));
      Duration length = world.between(Duration.ofMillis(20), Duration.ofMillis(200));
      switch (world.random().nextInt(30)) {
        case 0 -> gateway.process().crash();
        case 1 -> node.groups().forEach(group -> group.handOver());
        case 2, 3, 4 -> gateway.process().pause(length);
        case 5, 6, 7, 8 -> partGateways(length.multipliedBy(3));
        default ->
            cluster.network.delay(
                (from, to) -> from.equals(gateway.id) && to.equals(node.id), length);
      }
    }

    private void partGateways(Duration length) {
      var ids = gateways.stream().map(gateway -> gateway.id).toList();
      cluster.network.cut((from, to) -> ids.contains(from) && ids.contains(to), length);
    }

    private List<Machine> machines(NodeKind kind) {
      return cluster.machines().stream().filter(machine -> machine.kind == kind).toList();
    }
  }
}
