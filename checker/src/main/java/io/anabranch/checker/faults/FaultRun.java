package io.anabranch.checker.faults;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import io.anabranch.checker.workload.Commands;
import io.anabranch.checker.workload.Patience;
import io.anabranch.checker.workload.Priority;
import io.anabranch.checker.workload.Tool;
import io.anabranch.checker.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;

/**
 * Starts a cluster in a new folder, and plays faults on it one after another under the workload.
 *
 * @param isolated whether each node gets its own network and file system, which needs root
 */
public record FaultRun(Path launcher, Path folder, Lane lane, boolean isolated, Priority priority) {
  /** After all nodes are up, the time for clients and nodes to connect again. */
  private static final int SETTLE_MILLIS = 2000;

  /**
   * Returns the history, which is also left in the folder with the nodes' logs. No fault begins
   * after {@code lastStart}.
   */
  public List<Event> play(List<Turn> turns, Instant lastStart) throws IOException, SQLException {
    Path file = Files.createDirectories(folder).resolve("history.jsonl");
    var tool = new Tool(launcher, folder, priority);
    try (var history = new History(file);
        var cluster =
            new Cluster(
                folder.toAbsolutePath(),
                lane,
                launcher,
                history,
                isolated ? new Network(lane.kind() == Lane.Kind.TLS) : null,
                priority)) {
      cluster.recover();
      new ExtraLoad(new Commands(tool, history).url(Event.PRODUCTION)).createTable();
      try (var workload =
          new Workload(
              new Tool(launcher, folder, priority),
              history,
              "check",
              lane.ownSeed(),
              lane.kind().load(),
              cluster.productionGateways())) {
        if (lane.kind() == Lane.Kind.TLS) {
          List<Machine> replicas = cluster.replicas(Side.PRODUCTION);
          history.add(cluster.network().overhear(replicas.get(0), replicas.get(1)));
        }
        for (Turn turn : turns) {
          Patience.sleep(turn.calmMillis());
          if (Instant.now().isAfter(lastStart)
              || workload.isBroken()
              || !play(
                  turn.scenario(), new Stage(cluster, workload, history, turn.random()), history)) {
            break;
          }
        }
      }
      new Commands(tool, history).finishMerges();
      history.add(Leftovers.await(cluster));
      cluster.all().forEach(Machine::start);
    }
    return History.read(file);
  }

  /** Returns whether the cluster recovered. */
  private static boolean play(Scenario scenario, Stage stage, History history) {
    System.out.println(Instant.now() + " " + scenario.name());
    try {
      scenario.script().play(stage);
      stage.cluster().recover();
      Patience.sleep(SETTLE_MILLIS);
      return true;
    } catch (IOException | RuntimeException e) {
      history.add(new Event.Breakdown(Span.now(), scenario.name() + ": " + e));
      return false;
    } finally {
      stage
          .fault(scenario.name())
          .ifPresentOrElse(
              history::add, () -> System.out.println("  missed: the failpoint was not reached"));
    }
  }
}
