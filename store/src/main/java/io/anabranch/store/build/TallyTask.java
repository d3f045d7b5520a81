package io.anabranch.store.build;

import io.anabranch.base.worker.TaskContext;
import io.anabranch.base.worker.WorkerTask;
import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.sst.MergeScan;
import io.anabranch.store.tree.Tally;

/** Reads entries back from their files, and adds them up. */
record TallyTask(FileRange entries) implements WorkerTask<Tally> {
  @Override
  public Class<Tally> resultType() {
    return Tally.class;
  }

  @Override
  public Tally run(TaskContext context) {
    return BuildMemory.OF_PROCESS.run(() -> {
      Tally.Counter counter = new Tally.Counter();
      try (MergeScan scan = entries.scan()) {
        for (Chunk chunk = scan.next(); chunk != null; chunk = scan.next()) {
          counter.add(chunk);
          context.worked(chunk.bytes());
        }
      }
      return counter.tally();
    });
  }
}
