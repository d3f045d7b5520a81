package io.anabranch.shard.state;

import com.google.common.util.concurrent.Uninterruptibles;
import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.role.ReadyCommit;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.shard.staging.RowVersion;
import io.anabranch.shard.staging.StagedRows;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.store.Snapshot;
import io.anabranch.store.Store;
import io.anabranch.store.StoreReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the slices of drains. A scratch never changes once it is committed, so other threads read
 * the next slices and make them ready while the loop applies this one.
 */
final class SliceReader {
  private static final int MOST_DRAINS_AHEAD = 2;

  /** A slice that is ready takes a megabyte or two, and at worst about ten. */
  private static final int SLICES_AHEAD = Math.clamp(Runtime.getRuntime().maxMemory() >> 27, 1, 4);

  /** Some of a commit's changes, and the stored key from which to go on, or null after the last. */
  record Slice(Bytes from, ReadyCommit commit, @Nullable Bytes next) {}

  /** A slice's changes. One that ends in a very large row is not followed by others on the heap. */
  private record Read(Bytes from, List<RowChange> changes, @Nullable Bytes next, boolean bulky) {}

  private final ShardRole role;
  private final Executor background;
  private final Predicate<TransactionId> draining;
  private final Map<Long, Pass> byScratch = new HashMap<>();

  SliceReader(ShardRole role, Executor background, Predicate<TransactionId> draining) {
    this.draining = draining;
    this.role = role;
    this.background = background;
  }

  Slice read(Store store, StagedWrites staged, Bytes from, ShardCommand.Drain command) {
    Pass pass = byScratch.remove(staged.scratch());
    Slice slice = pass == null ? null : pass.take(from, command);
    if (pass == null || slice == null) {
      pass = new Pass(staged, command);
      slice = pass.start(store, from);
    }
    if (slice.next() != null && hasRoom()) {
      pass.readAhead(store);
      byScratch.put(staged.scratch(), pass);
    }
    return slice;
  }

  private boolean hasRoom() {
    byScratch.values().removeIf(pass -> !draining.test(pass.size.transaction()));
    return byScratch.size() < MOST_DRAINS_AHEAD;
  }

  /** Slices of one size, one after another. */
  private final class Pass {
    private final StagedWrites staged;
    private final ShardCommand.Drain size;
    private final Deque<FutureTask<Optional<Slice>>> ahead = new ArrayDeque<>();
    private FutureTask<Optional<Read>> last = new FutureTask<>(Optional::empty);

    Pass(StagedWrites staged, ShardCommand.Drain size) {
      this.staged = staged;
      this.size = size;
    }

    Slice start(Store store, Bytes from) {
      Read first = read(store, from);
      last = new FutureTask<>(() -> Optional.of(first));
      return slice(first, changes -> role.commitLater(staged.database(), changes));
    }

    @Nullable Slice take(Bytes from, ShardCommand.Drain command) {
      return command.mostRows() != size.mostRows() || command.mostBytes() != size.mostBytes()
          ? null
          : finish(ahead.remove()).filter(slice -> slice.from().equals(from)).orElse(null);
    }

    void readAhead(Store store) {
      Function<List<RowChange>, ReadyCommit> preparer = role.commitPreparer(staged.database());
      while (ahead.size() < SLICES_AHEAD) {
        FutureTask<Optional<Read>> reading = readAfter(last, store.snapshot());
        last = reading;
        ahead.add(new FutureTask<>(() -> finish(reading).map(read -> slice(read, preparer))));
        background.execute(ahead.getLast());
      }
    }

    private FutureTask<Optional<Read>> readAfter(
        FutureTask<Optional<Read>> before, Snapshot snapshot) {
      return new FutureTask<>(() -> {
        try (snapshot) {
          return finish(before)
              .filter(read -> !read.bulky())
              .map(Read::next)
              .map(next -> read(snapshot, next));
        }
      });
    }

    private Slice slice(Read read, Function<List<RowChange>, ReadyCommit> preparer) {
      ReadyCommit commit;
      if (read.changes().isEmpty()) {
        commit = (_, _) -> StatementRequests.NO_POSITION;
      } else if (read.bulky()) {
        commit = role.commitLater(staged.database(), read.changes());
      } else {
        commit = preparer.apply(read.changes());
      }
      return new Slice(read.from(), commit, read.next());
    }

    private Read read(StoreReader store, Bytes from) {
      StagedRows.Slice slice =
          new StagedRows(staged, store).slice(from, size.mostRows(), size.mostBytes(), false);
      var changes = new ArrayList<RowChange>(slice.rows().size());
      for (StagedRows.History row : slice.rows()) {
        RowVersion version = row.versions().getLast();
        var change =
            new RowChange(
                row.table(), row.key(), version.before(), version.after(), version.source());
        if (change.hasEffect()) {
          changes.add(change);
        }
      }
      return new Read(from, changes, slice.next(), slice.bytes() > 2 * size.mostBytes());
    }
  }

  /** Runs a task here unless it has begun elsewhere, so nobody waits for a thread to come free. */
  static <T> Optional<T> finish(FutureTask<Optional<T>> task) {
    task.run();
    try {
      return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(task));
    } catch (ExecutionException _) {
      // Its store may have been replaced since. A fault of the present one shows on the loop.
      return Optional.empty();
    }
  }
}
