package io.anabranch.store.build;

import io.anabranch.base.Caching;
import io.anabranch.base.worker.TaskContext;
import io.anabranch.base.worker.WorkerTask;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.StoreException;
import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.sst.MergeScan;
import io.anabranch.store.sst.TableCheck;
import io.anabranch.store.tree.Tally;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads a peer's files through, and says whether they hold a product's entries, in order. */
record CheckTask(String folder, Caching caching, Product product) implements WorkerTask<Boolean> {
  @Override
  public Class<Boolean> resultType() {
    return Boolean.class;
  }

  @Override
  public Boolean run(TaskContext context) {
    try {
      return BuildMemory.OF_PROCESS.run(() -> talliesMatch(context));
    } catch (StoreException _) {
      return false;
    }
  }

  private boolean talliesMatch(TaskContext context) {
    Map<Output, Tally> found = new HashMap<>();
    product.tallies().keySet().forEach(output -> found.put(output, Tally.ZERO));
    for (SortedFile file : product.files()) {
      TableCheck.verifyUnscanned(Path.of(folder, file.name()));
      found.merge(file.output(), read(file, context), Tally::plus);
    }
    return found.equals(product.tallies());
  }

  private Tally read(SortedFile file, TaskContext context) {
    var counter = new Tally.Counter();
    var whole =
        new FileRange(
            folder, caching, List.of(file.table()), file.space(), KeyRange.ALL, MergeScan.LATEST);
    Span last = Span.of(file.first());
    var key = new Span();
    try (MergeScan scan = whole.scan()) {
      for (Chunk chunk = scan.next(); chunk != null; chunk = scan.next()) {
        counter.add(chunk);
        for (int i = 0; i < chunk.count(); i++) {
          if (last.compareTo(chunk.key(i, key)) > 0) {
            throw Failures.damaged(file.name() + " is out of order");
          }
          chunk.key(i, last);
        }
        last = Span.of(last.copy());
        context.worked(chunk.bytes());
      }
    }
    return counter.tally();
  }
}
