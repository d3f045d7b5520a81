package io.anabranch.checker.faults;

import com.google.common.collect.Sets;
import io.anabranch.checker.history.Event;
import io.anabranch.checker.workload.Cycles;
import io.anabranch.checker.workload.Cycles.Course;
import io.anabranch.checker.workload.Patience;
import java.io.IOException;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/** Faults that need a build or a seed of some hundred megabytes. */
final class LongCopies {
  private static final Aim SCANNED = new Aim("build.scanned", Side.PRODUCTION, Course.SAME_KEYS);
  private static final Aim INGESTED = new Aim("build.ingested", Side.PRODUCTION, Course.SAME_KEYS);
  private static final Aim ANY_KEY = new Aim("build.ingested", Side.PRODUCTION, Course.DIRECT);
  private static final Aim COPIED = new Aim("seed.part-copied", Side.BRANCH, Course.SEEDED);

  private LongCopies() {}

  static List<Scenario> all() {
    var all = new ArrayList<Scenario>();
    for (Aim late : List.of(SCANNED, INGESTED, COPIED)) {
      all.add(new Scenario("resume after power loss at " + late, stage -> resume(stage, late)));
    }
    all.add(
        new Scenario(
            "resume after power loss at " + ANY_KEY + ", whatever the key",
            stage -> resume(stage, ANY_KEY)));
    for (Aim early :
        List.of(
            new Aim("build.range-done", Side.PRODUCTION, Course.DIRECT),
            new Aim("transfer.file-copied", Side.BRANCH, Course.SEEDED))) {
      for (Scenario fault :
          Scenarios.matching("(kill|restart|isolate|power loss on) (production|branch) leader")) {
        all.add(
            new Scenario(
                fault.name() + " after " + early,
                stage -> {
                  stage.await(early);
                  fault.script().play(stage);
                }));
      }
    }
    return all;
  }

  /**
   * Cuts the power of a whole cluster, so that no replica can simply fetch the result from another.
   */
  private static void resume(Stage stage, Aim late) throws IOException {
    Cycles cycles = stage.cycles();
    IntSupplier done = late.side() == Side.PRODUCTION ? cycles::merges : cycles::writtenBranches;
    if (late.side() == Side.PRODUCTION) {
      // The merge that is under way may be going to be cancelled, and its files with it.
      cycles.favour(late.course());
      awaitMore(cycles::merges, cycles.merges());
      awaitLoneBuild(stage);
    }
    FileTime began = FileTime.from(Instant.now());
    stage.aim(
        late,
        machine -> {
          int doneBefore = done.getAsInt();
          Set<Disk.TableFile> finished = tableFiles(machine);
          Scenarios.losePower(stage.strike(stage.cluster().replicas(late.side())));
          // Slow followers can take several more merges to recover, whose files would be counted.
          var recovered =
              CompletableFuture.runAsync(
                  stage.cluster()::recover, Thread.ofPlatform().daemon()::start);
          awaitMore(done, doneBefore);
          Set<Disk.TableFile> made =
              Sets.filter(tableFiles(machine), file -> file.created().compareTo(began) > 0);
          stage.note(
              new Event.Resumed(
                  late.toString(), bytes(made), bytes(Sets.intersection(made, finished))));
          recovered.join();
        });
  }

  /** Waits for a merge that starts while nothing is being built for an earlier one's revert. */
  private static void awaitLoneBuild(Stage stage) {
    Cycles cycles = stage.cycles();
    var seen = new AtomicInteger(cycles.applied());
    var wasIdle = new AtomicBoolean();
    Patience.until(
        "a merge with no other build beside it",
        () -> {
          int applied = cycles.applied();
          if (seen.getAndSet(applied) < applied && wasIdle.get()) {
            return true;
          }
          wasIdle.set(
              stage.cluster().replicas(Side.PRODUCTION).stream().noneMatch(Leftovers::isBuilding));
          return false;
        });
  }

  private static void awaitMore(IntSupplier count, int past) {
    Patience.until("the next branch or merge", () -> count.getAsInt() > past);
  }

  private static Set<Disk.TableFile> tableFiles(Machine machine) throws IOException {
    machine.pause();
    try {
      return machine.disk().tableFiles();
    } finally {
      machine.resume();
    }
  }

  private static long bytes(Set<Disk.TableFile> files) {
    return files.stream().mapToLong(Disk.TableFile::bytes).sum();
  }
}
