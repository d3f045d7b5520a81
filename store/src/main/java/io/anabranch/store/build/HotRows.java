package io.anabranch.store.build;

import com.google.common.collect.Lists;
import io.anabranch.base.Bytes;
import io.anabranch.base.Scheduler;
import io.anabranch.store.rocks.Miss;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.View;
import io.anabranch.store.tree.Build;
import io.anabranch.store.tree.BuiltEntries;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Brings into memory what a build has made of the rows that clients have been reading. Its files
 * were written past the page cache, so each of those reads would go to the disk after the swap.
 */
final class HotRows {
  /** A sync of the Raft log waits behind the reads that the disk already has. */
  private static final int ROWS_AT_ONCE = 16;

  /** A merge may be waiting for it. */
  private static final long MOST_NANOS = Duration.ofMillis(750).toNanos();

  private final Rocks rocks;
  private final TaskRunner runner;
  private final Scheduler scheduler;
  private final Build build;
  private final long began;

  HotRows(Rocks rocks, TaskRunner runner, Build build) {
    this.rocks = rocks;
    this.runner = runner;
    this.build = build;
    scheduler = runner.workers().scheduler();
    began = scheduler.nanos();
  }

  /** Fetches as many as it has time for, and waits for each few in the given way. */
  void fetch(List<Bytes> keys, Consumer<CompletableFuture<?>> await) {
    try (var entries = new BuiltEntries(rocks, build)) {
      for (List<Bytes> few : Lists.partition(keys, ROWS_AT_ONCE)) {
        if (isLate()) {
          return;
        }
        await.accept(rocks.reads().fetch(runner.workers().rowChore(() -> find(entries, few))));
      }
    }
  }

  private List<Miss> find(BuiltEntries entries, List<Bytes> keys) {
    List<Miss> found = new ArrayList<>();
    try (View view = runner.view()) {
      for (int i = 0; i < keys.size() && !isLate(); i++) {
        Bytes row = view.get(build.input().live(), keys.get(i));
        if (row != null) {
          found.addAll(entries.of(keys.get(i), row));
        }
      }
    }
    return found;
  }

  private boolean isLate() {
    return scheduler.nanos() - began > MOST_NANOS;
  }
}
