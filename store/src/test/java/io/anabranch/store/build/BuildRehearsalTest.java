package io.anabranch.store.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Folders;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.base.budget.Priority;
import io.anabranch.base.worker.SimulatedWorker;
import io.anabranch.store.rocks.Tuning;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildRehearsalTest {
  @TempDir Path folder;

  @Test
  void itBuildsToTheEndUnseenAndLeavesNothing() {
    Scheduler scheduler = new SystemScheduler();
    List<String> points = Collections.synchronizedList(new ArrayList<>());
    Failpoints.listen(points::add);
    Workers workers =
        new Workers(
            scheduler,
            new SimulatedWorker(scheduler, 1 << 20),
            scheduler::offload,
            () -> 0,
            0,
            16 << 20,
            Folders::freeBytes);
    try (Tuning tuning = new Tuning(4 << 20, 16 << 20, false)) {
      assertThat(
              new BuildRehearsal(
                      folder.resolve("rehearsal"), tuning, workers, Priority.HOUSEKEEPING)
                  .run())
          .isTrue();
    } finally {
      Failpoints.listen(null);
    }
    assertThat(points).isEmpty();
    assertThat(folder).isEmptyDirectory();
  }
}
