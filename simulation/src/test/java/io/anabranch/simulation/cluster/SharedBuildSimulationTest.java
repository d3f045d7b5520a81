package io.anabranch.simulation.cluster;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.anabranch.api.Endpoint;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.net.NodeKind;
import io.anabranch.raft.RaftGroup;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Replicas fetch parts of a merge's build from each other, and no fault there changes a row. */
class SharedBuildSimulationTest {
  private static final String BRANCH = "work";
  private static final int ROWS = 4000;

  /** What happens, mostly once the slow replica has fetched its first range. */
  private enum Fault {
    NONE,
    DAMAGED_FILES,
    OTHER_FILES,
    LENDER_CRASHES,
    LENDER_FREEZES,
    FETCHER_CRASHES
  }

  @Test
  void aSlowReplicaBuildsLessAndFaultsCostOnlyTime() {
    Seeds.runInForks(Fault.values().length, Scenario.class, "refused file");
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        world.run(Duration.ofMinutes(5), process -> new Merge(world, cluster, process).play());
      }
    }
  }

  private static final class Merge {
    private final World world;
    private final SimulatedProcess director;
    private final Client client;
    private final List<Machine> machines;
    private final Machine slow;
    private final Fault fault;
    private final Multiset<String> stepsOfSlow = HashMultiset.create();
    private boolean merged;
    private int written;

    Merge(World world, Cluster cluster, SimulatedProcess director) {
      this.world = world;
      this.director = director;
      client = new Client(world, cluster, director);
      machines =
          cluster.machines().stream().filter(it -> it.kind == NodeKind.PRODUCTION_SHARD).toList();
      slow = world.pick(machines);
      fault = Fault.values()[Math.floorMod(world.seed(), Fault.values().length)];
    }

    void play() {
      run(Ledger.PRODUCTION, "CREATE TABLE notes (id int PRIMARY KEY, n int, body text)");
      run(
          Ledger.PRODUCTION,
          "INSERT INTO notes SELECT i, 0, md5(i::text) FROM generate_series(1, %d) i"
              .formatted(ROWS));
      client.finish(client.call(Endpoint.CREATE, BRANCH, new Messages.CreateBranch(false, null)));
      run(BRANCH, "ALTER TABLE notes ADD total int GENERATED ALWAYS AS (id + n) STORED");
      run(BRANCH, "CREATE UNIQUE INDEX ON notes (body, id)");
      machines.forEach(machine -> machine.onFailpoint(this::atStep));
      CompletableFuture<Boolean> writes = director.spawn("writer", this::write);
      merge();
      director.await(writes);

      for (Machine next : machines) {
        checkRows();
        next.process().launch("hand-over", () -> next.groups().forEach(RaftGroup::handOver));
        director.sleep(Duration.ofSeconds(10));
      }
      checkRows();
      world.check(
          stepsOfSlow.contains("build.range-arrived"), "the slow replica fetches", stepsOfSlow);
      world.check(
          stepsOfSlow.count("build.verified") >= slow.groups().size(),
          "it ends its builds",
          stepsOfSlow);
      world.check(
          fault == Fault.FETCHER_CRASHES
              || stepsOfSlow.count("build.started") == stepsOfSlow.count("build.verified"),
          "no build starts again",
          fault,
          stepsOfSlow);
      if (fault == Fault.DAMAGED_FILES || fault == Fault.OTHER_FILES) {
        world.check(stepsOfSlow.contains("build.fetch-failed"), "a wrong file is refused", fault);
        world.count("refused file");
      }
    }

    private void checkRows() {
      var sums =
          run(
              Ledger.PRODUCTION,
              "SELECT count(*), sum(total - id) FROM notes WHERE body > '' AND body = md5(id::text)");
      world.check(
          sums.equals(List.of(List.of("" + ROWS, "" + written))),
          "every row is right",
          fault,
          sums);
    }

    private boolean write() {
      while (!merged) {
        run(Ledger.PRODUCTION, "UPDATE notes SET n = 1 WHERE id = " + (written++ * 37 % ROWS + 1));
        director.sleep(Duration.ofMillis(100));
      }
      return true;
    }

    private void atStep(Machine machine, String step) {
      if (step.equals("build.range-done")) {
        machine.process().sleep(Duration.ofMillis(machine.equals(slow) ? 2000 : 300));
      }
      if (machine.equals(slow)
          && stepsOfSlow.add(step, 1) == 0
          && step.equals("build.range-arrived")) {
        strike(world.pick(machines.stream().filter(other -> !other.equals(slow)).toList()));
      }
    }

    private void strike(Machine lender) {
      switch (fault) {
        case NONE -> {}
        case DAMAGED_FILES, OTHER_FILES ->
            spoil(tables(slow, "fetched-ranges"), tables(lender, "offered-ranges"));
        case LENDER_CRASHES -> lender.process().crash();
        case LENDER_FREEZES -> lender.process().pause(Duration.ofSeconds(20));
        case FETCHER_CRASHES ->
            world.after(
                world.between(Duration.ZERO, Duration.ofMillis(500)), slow.process()::crash);
      }
    }

    private void spoil(List<Path> arrived, List<Path> offered) {
      try {
        for (Path file : arrived) {
          Path other =
              offered.stream()
                  .filter(it -> isOtherRangeOfSameTree(it, file))
                  .findFirst()
                  .orElseThrow();
          byte[] bytes = Files.readAllBytes(fault == Fault.OTHER_FILES ? other : file);
          if (fault == Fault.DAMAGED_FILES) {
            bytes[10]++;
          }
          Files.write(file, bytes);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private static boolean isOtherRangeOfSameTree(Path one, Path file) {
      String name = file.getFileName().toString();
      return !one.endsWith(name)
          && one.toString().endsWith(name.replaceFirst("scan\\.\\d+(\\.\\d+).*", "$1.0.sst"));
    }

    private static List<Path> tables(Machine machine, String folder) {
      try (Stream<Path> files = Files.walk(machine.folder())) {
        return files
            .filter(file -> file.toString().matches(".*/" + folder + "/\\d+/.*\\.sst"))
            .sorted()
            .toList();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void merge() {
      client.call(Endpoint.MERGE_REQUEST, BRANCH, Messages.RequestMerge.CHECKED);
      client.call(Endpoint.MERGE_APPROVE, BRANCH, new Messages.Approve(null));
      MergeStatus status = client.call(Endpoint.MERGE_APPLY, BRANCH, new Messages.Apply(false, 0L));
      while (!status.settled()) {
        status = client.call(Endpoint.MERGE_WAIT, BRANCH);
      }
      merged = true;
    }

    private List<List<String>> run(String database, String statement) {
      return client.insist(database, sql -> sql.run(statement));
    }
  }
}
