package io.anabranch.simulation.cluster;

import io.anabranch.api.ApiException;
import io.anabranch.api.Endpoint;
import io.anabranch.api.Messages;
import io.anabranch.api.MoveList;
import io.anabranch.base.Scheduler;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.shard.HeldReplicas;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Replicas of both clusters move during a branch's whole life, under writes and faults. */
class MoveSimulationTest {
  private static final Duration FAULTS_LAST = Duration.ofSeconds(20);
  private static final int PLANS = 4;

  @Test
  void keepsEveryPromiseWhileNodesAreDrainedAddedAndLost() {
    Seeds.runInForks(
        Math.max(3, Runtime.getRuntime().availableProcessors()),
        Scenario.class,
        "move",
        "healed with 3",
        "healed with 5");
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      int replicas = world.seed() % 3 == 0 ? 5 : 3;
      try (var cluster =
          Cluster.moving(world, new LogRetention(1 << 30, Duration.ofDays(1)), replicas)) {
        world.run(Duration.ofMinutes(5), director -> play(world, cluster, director, replicas));
      }
    }
  }

  private static void play(World world, Cluster cluster, SimulatedProcess director, int replicas) {
    var client = new Client(world, cluster, director);
    var ledger = new Ledger(world);
    var application = new Application(world, client, ledger, director, Exposure.ALL);
    var developer = new Developer(world, client, ledger, application, director);
    var faults = new Faults(world, cluster, Exposure.ALL);
    developer.createTables();
    application.start();
    director.launch("faults", () -> faults.run(director, FAULTS_LAST));
    var moved =
        director.spawn(
            "operator",
            () -> {
              for (int plan = 0; plan < PLANS; plan++) {
                director.sleep(world.between(Duration.ofMillis(100), Duration.ofSeconds(5)));
                apply(
                    world,
                    client,
                    director,
                    file(cluster, replicas, List.of(world.pick(cluster.shardNodes()))));
              }
              return apply(world, client, director, file(cluster, replicas, List.of()));
            });
    developer.work();
    director.await(moved);
    faults.stop();
    awaitMoves(client, director);
    director.sleep(Duration.ofSeconds(10));

    Machine lost =
        world.pick(cluster.shardNodes().stream().filter(node -> holds(node, 0)).toList());
    lost.destroy();
    List<Machine> others =
        cluster.shardNodes().stream()
            .filter(node -> node.kind == lost.kind && !node.id.equals(lost.id))
            .toList();
    while (!others.stream()
        .allMatch(node ->
            IntStream.range(0, cluster.shardCount()).allMatch(shard -> holds(node, shard)))) {
      director.sleep(Duration.ofSeconds(1));
    }
    awaitMoves(client, director);
    world.count("healed with " + replicas);
    application.stop();
    // Every shard has all its replicas again, and so can spare a minority.
    director.sleep(Duration.ofSeconds(5));
    others.subList(0, replicas / 2).forEach(Machine::destroy);
    developer.audit();
  }

  private static boolean holds(Machine node, int shard) {
    return Files.exists(node.folder().resolve(HeldReplicas.folderName(shard)));
  }

  static MoveList apply(World world, Client client, Scheduler director, String file) {
    while (true) {
      try {
        MoveList planned = client.call(Endpoint.CONFIG_APPLY, "", new MoveList.Apply(file));
        planned.moves().forEach(_ -> world.count("move"));
        return planned;
      } catch (ApiException e) {
        if (!e.getMessage().contains("start the added nodes first")) {
          throw e;
        }
        director.sleep(Duration.ofMillis(500));
      }
    }
  }

  private static void awaitMoves(Client client, SimulatedProcess director) {
    while (!client.call(Endpoint.MOVES, "", Messages.Empty.EMPTY).moves().isEmpty()) {
      director.sleep(Duration.ofMillis(500));
    }
  }

  static String file(Cluster cluster, int replicas, List<Machine> without) {
    var text =
        new StringBuilder(
            "version = 1\nshards = %d\nreplicas = %d\n".formatted(cluster.shardCount(), replicas));
    int port = 2000;
    for (Machine node : cluster.machines()) {
      port += 3;
      String role =
          switch (node.kind) {
            case PRODUCTION_SHARD -> "cluster = 'production'\nrole = 'shard'";
            case BRANCH_SHARD -> "cluster = 'branch'\nrole = 'shard'";
            case PRODUCTION_GATEWAY ->
                "cluster = 'production'\nrole = 'gateway'\nclient_port = " + (port + 2);
            case BRANCH_GATEWAY ->
                "cluster = 'branch'\nrole = 'gateway'\nclient_port = " + (port + 2);
            case CATALOG -> "cluster = 'control'\nrole = 'catalog'\nclient_port = " + (port + 2);
          };
      if (!without.contains(node)) {
        text.append(
            "[[node]]\nid = '%s'\nzone = '%s'\nhost = '127.0.0.1'\nport = %d\n%s\n"
                .formatted(node.id.name(), node.id.name(), port, role));
      }
    }
    return text.toString();
  }
}
