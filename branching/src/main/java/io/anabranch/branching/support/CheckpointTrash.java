package io.anabranch.branching.support;

import io.anabranch.base.Folders;
import io.anabranch.base.GentleDeletion;
import io.anabranch.base.Scheduler;
import io.anabranch.net.Done;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;

/** Deletes the folders of checkpoints at a pace. Any thread. */
public final class CheckpointTrash {
  private final Scheduler scheduler;
  private final AtomicInteger underWay = new AtomicInteger();

  public CheckpointTrash(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public boolean isEmpty() {
    return underWay.get() == 0;
  }

  /**
   * Starts to delete a checkpoint, if it exists. After a long copy it holds the last link to many
   * files that compaction has replaced, and the log's syncs would wait while the disk freed them
   * all.
   */
  public void retire(Path checkpoint) {
    underWay.incrementAndGet();
    Path trash = checkpoint.resolveSibling("trash-" + checkpoint.getFileName());
    var _ =
        scheduler
            .spawn(
                "retire-checkpoint",
                () -> {
                  if (scheduler.await(scheduler.offload(() -> moveAside(checkpoint, trash)))) {
                    GentleDeletion.delete(scheduler, trash);
                  }
                  return Done.DONE;
                })
            .whenComplete((_, _) -> underWay.decrementAndGet());
  }

  private static boolean moveAside(Path checkpoint, Path trash) {
    // A crash at the end of staging leaves these.
    Folders.delete(Checkpoints.links(checkpoint));
    return checkpoint.toFile().renameTo(trash.toFile());
  }
}
