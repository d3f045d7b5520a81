package io.anabranch.shard.exec;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.query.Scan;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.store.Snapshot;
import io.anabranch.store.StoreReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs scans off the loop. Each database has few slices running at once and the others take turns,
 * so one branch's runaway queries cannot take the threads that the feed and other branches need.
 */
public final class ScanQueue {
  private static final int MAX_OPEN_PER_DATABASE = 2048;
  private static final int RUNNING_PER_DATABASE =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

  private static final class Line {
    final Deque<Runnable> waiting = new ArrayDeque<>();
    int running;
  }

  private final LocalShard shard;
  private final Multiset<DatabaseId> open = HashMultiset.create();
  private final Map<DatabaseId, Line> lines = new HashMap<>();

  public ScanQueue(LocalShard shard) {
    this.shard = shard;
  }

  /** Starts a scan of a snapshot, which it opens and later closes. */
  BackgroundScan open(
      DatabaseId database, Supplier<Snapshot> rows, Function<StoreReader, Scan> scanOf) {
    if (open.count(database) >= MAX_OPEN_PER_DATABASE) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the database has its limit of "
              + MAX_OPEN_PER_DATABASE
              + " open scans on shard "
              + shard.shard());
    }
    Snapshot snapshot = rows.get();
    try {
      var scan = new BackgroundScan(this, database, snapshot, scanOf.apply(snapshot));
      open.add(database);
      return scan;
    } catch (RuntimeException e) {
      snapshot.close();
      throw e;
    }
  }

  void closed(DatabaseId database) {
    open.remove(database);
  }

  /** Completes on the loop, even after the term, so that the scan can be closed. */
  CompletableFuture<Scan.Slice> run(DatabaseId database, Scan scan) {
    Line line = lines.computeIfAbsent(database, _ -> new Line());
    var result = new CompletableFuture<Scan.Slice>();
    line.waiting.add(() ->
        shard
            .scheduler()
            .offload(() -> MemoryAccount.LARGE_SCANS.run(() -> scan.next(shard.scheduler()::nanos)))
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
