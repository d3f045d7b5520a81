package io.anabranch.shard.state;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.shard.staging.RowVersion;
import io.anabranch.shard.staging.StagedRows;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.store.Snapshot;
import io.anabranch.store.Store;
import io.anabranch.store.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Reads the slices of drains. A scratch never changes once it is committed, so another thread reads
 * the next slice while the loop applies this one.
 */
final class SliceReader {
  private static final int MOST_READ_AHEAD = 4;

  /** Some of a commit's changes, and the stored key from which to go on, or null after the last. */
  record Slice(List<RowChange> changes, @Nullable Bytes next) {}

  private record Bounds(Bytes from, int mostRows, long mostBytes) {}

  private record Ahead(Bounds bounds, FutureTask<Slice> reading) {}

  private final Executor background;
  private final Cache<Long, Ahead> byScratch =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MOST_READ_AHEAD).build();

  SliceReader(Executor background) {
    this.background = background;
  }

  Slice read(Store store, StagedWrites staged, Bytes from, ShardCommand.Drain command) {
    var bounds = new Bounds(from, command.mostRows(), command.mostBytes());
    Slice ready = takeReadAhead(staged.scratch(), bounds);
    Slice slice = ready != null ? ready : read(store, staged, bounds);
    if (slice.next() != null) {
      readAhead(store, staged, new Bounds(slice.next(), bounds.mostRows(), bounds.mostBytes()));
    }
    return slice;
  }

  private void readAhead(Store store, StagedWrites staged, Bounds bounds) {
    Snapshot snapshot = store.snapshot();
    var reading =
        new FutureTask<>(() -> {
          try (snapshot) {
            return read(snapshot, staged, bounds);
          }
        });
    byScratch.put(staged.scratch(), new Ahead(bounds, reading));
    background.execute(reading);
  }

  private @Nullable Slice takeReadAhead(long scratch, Bounds bounds) {
    Ahead ahead = byScratch.asMap().remove(scratch);
    if (ahead == null || !ahead.bounds().equals(bounds)) {
      return null;
    }
    // This does nothing if another thread has begun, so the loop never waits for one to come free.
    ahead.reading().run();
    try {
      return Uninterruptibles.getUninterruptibly(ahead.reading());
    } catch (ExecutionException _) {
      // Its store may have been replaced since. A fault of the present one shows in the next read.
      return null;
    }
  }

  private static Slice read(StoreReader store, StagedWrites staged, Bounds bounds) {
    StagedRows.Slice slice =
        new StagedRows(staged, store)
            .slice(bounds.from(), bounds.mostRows(), bounds.mostBytes(), false);
    var changes = new ArrayList<RowChange>(slice.rows().size());
    for (StagedRows.History row : slice.rows()) {
      RowVersion last = row.versions().getLast();
      if (last.before() != null || last.after() != null) {
        changes.add(new RowChange(row.table(), row.key(), last.before(), last.after()));
      }
    }
    return new Slice(changes, slice.next());
  }
}
