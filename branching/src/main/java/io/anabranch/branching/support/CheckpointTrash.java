package io.anabranch.branching.support;

import io.anabranch.base.Folders;
import io.anabranch.base.Scheduler;
import io.anabranch.net.Done;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Deletes the folders of checkpoints at a pace. Any thread. */
public final class CheckpointTrash {
  private static final long FREED_BYTES_PER_MILLI = 48 << 10;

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
                  for (Path file :
                      scheduler.await(scheduler.offload(() -> moveAside(checkpoint, trash)))) {
                    long freed = scheduler.await(scheduler.offload(() -> unlink(file)));
                    scheduler.sleep(Duration.ofMillis(freed / FREED_BYTES_PER_MILLI));
                  }
                  return Done.DONE;
                })
            .whenComplete((_, _) -> underWay.decrementAndGet());
  }

  /** Returns what there is to delete, in order. */
  private static List<Path> moveAside(Path checkpoint, Path trash) {
    // A crash at the end of staging leaves these.
    Folders.delete(Checkpoints.links(checkpoint));
    return checkpoint.toFile().renameTo(trash.toFile())
        ? Stream.concat(Folders.list(trash).stream(), Stream.of(trash)).toList()
        : List.of();
  }

  /** Returns the bytes that this frees. */
  private static long unlink(Path file) {
    try {
      long freed = Files.getAttribute(file, "unix:nlink").equals(1) ? Files.size(file) : 0;
      Files.delete(file);
      return freed;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
