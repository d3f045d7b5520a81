package io.anabranch.shard.leader;

import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.query.Scan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Runs scans off the loop. Each database has few slices running at once and the others take turns,
 * so one branch's runaway queries cannot take the threads that the feed and other branches need.
 */
final class ScanQueue {
  private static final int RUNNING_PER_DATABASE =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

  private static final class Line {
    final Deque<Runnable> waiting = new ArrayDeque<>();
    int running;
  }

  private final LocalShard shard;
  private final Map<DatabaseId, Line> lines = new HashMap<>();

  ScanQueue(LocalShard shard) {
    this.shard = shard;
  }

  /** Completes on the loop, even after the term, so that the scan can be closed. */
  CompletableFuture<Scan.Slice> run(DatabaseId database, Scan scan) {
    Line line = lines.computeIfAbsent(database, _ -> new Line());
    var result = new CompletableFuture<Scan.Slice>();
    line.waiting.add(() ->
        shard
            .scheduler()
            .offload(() -> scan.next(shard.scheduler()::nanos))
            .whenCompleteAsync(
                (value, failure) -> {
                  line.running--;
                  advance(database, line);
                  if (failure == null) {
                    result.complete(value);
                  } else {
                    result.completeExceptionally(failure);
                  }
                },
                shard.loop()));
    advance(database, line);
    return result;
  }

  private void advance(DatabaseId database, Line line) {
    while (line.running < RUNNING_PER_DATABASE && !line.waiting.isEmpty()) {
      line.running++;
      line.waiting.remove().run();
    }
    if (line.running == 0) {
      lines.remove(database);
    }
  }
}
