package io.anabranch.store;

import io.anabranch.base.Caching;
import io.anabranch.base.worker.TaskContext;
import io.anabranch.base.worker.WorkerTask;
import io.anabranch.store.sst.TableCheck;
import java.nio.file.Path;
import java.util.function.IntConsumer;

/**
 * Does as much of {@link Storage#verify} as one of a checkpoint's files allows by itself.
 *
 * @param checkpointBytes the size of them all. A small checkpoint is read into the page cache.
 */
public record FileCheck(String file, long checkpointBytes) implements WorkerTask<FileCheck.Sound> {
  /** The only result, since damage is a {@link StoreException}. */
  public record Sound() {}

  @Override
  public Class<Sound> resultType() {
    return Sound.class;
  }

  @Override
  public Sound run(TaskContext context) {
    check(context::worked);
    return new Sound();
  }

  /** Checks on this thread, at once. Blocks. */
  public void runHere() {
    check(_ -> {});
  }

  private void check(IntConsumer checked) {
    if (file.endsWith(".sst")) {
      Path table = Path.of(file);
      TableCheck.verify(table, Caching.of(checkpointBytes, table), checked);
    }
  }
}
