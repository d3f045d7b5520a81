package io.anabranch.store.build;

import io.anabranch.base.Caching;
import io.anabranch.base.worker.TaskContext;
import io.anabranch.base.worker.WorkerTask;
import io.anabranch.store.sst.BuiltTable;
import io.anabranch.store.tree.Tally;
import java.nio.file.Path;

/** Reads a finished file from the disk, and adds up its entries. */
record ReadBackTask(String file, Caching caching, long slot) implements WorkerTask<Tally> {
  @Override
  public Class<Tally> resultType() {
    return Tally.class;
  }

  @Override
  public Tally run(TaskContext context) {
    return BuildMemory.OF_PROCESS.run(() -> {
      var counter = new Tally.Counter();
      BuiltTable.read(Path.of(file), caching, slot, counter::add, context::worked);
      return counter.tally();
    });
  }
}
