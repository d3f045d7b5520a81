package io.anabranch.checker.faults;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Span;
import io.anabranch.checker.workload.Patience;
import io.anabranch.checker.workload.Tool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs the command {@code restart}, and acts as the service manager that it calls. */
final class RollingRestarts {
  /** Time enough for the command to start, and to touch a node if it wrongly would. */
  private static final int OUTAGE_MILLIS = 6000;

  private RollingRestarts() {}

  static List<Scenario> all() {
    return List.of(
        new Scenario(
            "restart production replicas in turn",
            stage -> roll(stage, Scenarios.shuffled(stage, Side.PRODUCTION), 0)),
        new Scenario(
            "restart branch and control replicas in turn",
            stage -> {
              var nodes = new ArrayList<>(stage.cluster().replicas(Side.BRANCH));
              nodes.addAll(stage.cluster().replicas(Side.CONTROL));
              roll(stage, nodes, 0);
            }),
        new Scenario(
            "kill one of production, and restart the others in turn",
            stage -> {
              List<Machine> replicas = Scenarios.shuffled(stage, Side.PRODUCTION);
              stage.strike(replicas.getFirst()).kill();
              roll(stage, replicas.subList(1, replicas.size()), OUTAGE_MILLIS);
            }));
  }

  /** Nodes that are dead at the start stay so for {@code outageMillis}. */
  private static void roll(Stage stage, List<Machine> nodes, int outageMillis) throws IOException {
    Path requests = Files.createDirectories(stage.cluster().restartRequests());
    var command =
        new ArrayList<>(List.of("restart", "--with", "touch '" + requests + "'/$NODE_ID"));
    nodes.forEach(node -> command.add(node.toString()));
    long start = Span.now();
    CompletableFuture<Tool.Answer> answer =
        CompletableFuture.supplyAsync(
            () -> stage.tool().run(command.toArray(String[]::new)),
            Thread.ofPlatform().daemon()::start);
    var left = new ArrayList<>(nodes);
    while (!answer.isDone()) {
      for (Machine node : nodes) {
        if (Files.deleteIfExists(requests.resolve(node.toString()))) {
          stage.note(new Event.Restarted(node.toString(), downInProduction(stage, node)));
          stage.strike(node).stopCleanly();
          node.start();
          left.remove(node);
        }
      }
      if (Span.since(start).millis() > outageMillis) {
        stage.cluster().all().forEach(Machine::start);
      }
      Patience.sleep(20);
    }
    if (!answer.join().ok() || !left.isEmpty()) {
      throw new IllegalStateException("restart left out " + left + ", and gave " + answer.join());
    }
  }

  private static List<String> downInProduction(Stage stage, Machine leaving) {
    return stage.cluster().replicas(Side.PRODUCTION).stream()
        .filter(other -> !other.equals(leaving) && !stage.cluster().isUp(other))
        .map(Machine::toString)
        .toList();
  }
}
