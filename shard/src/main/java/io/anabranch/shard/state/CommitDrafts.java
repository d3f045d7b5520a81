package io.anabranch.shard.state;

import io.anabranch.model.row.RowChange;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.role.ReadyCommit;
import io.anabranch.shard.role.ShardRole;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A leader's commits of many rows, which other threads make ready while they are replicated. Its
 * loop has also locked and checked those rows, and so is busier than a follower's.
 */
public final class CommitDrafts {
  /** A draft takes about three times its command's bytes. */
  private static final int MOST_COMMAND_BYTES = 2 << 20;

  private static final int MOST_DRAFTS = Math.clamp(Runtime.getRuntime().maxMemory() >> 26, 1, 16);

  /** Fewer rows than this part of a slice are not worth a thread, or a batch of their own. */
  private static final int LEAST_PART_OF_A_SLICE = 4;

  private record Drafting(List<RowChange> changes, FutureTask<Optional<ReadyCommit>> task) {}

  private final ShardRole role;
  private final Executor background;
  private final Map<TransactionId, Drafting> byTransaction = new HashMap<>();

  CommitDrafts(ShardRole role, Executor background) {
    this.role = role;
    this.background = background;
  }

  /** Starts on the rows of a command that is being proposed, if it has many. */
  public void proposing(ShardCommand command, int bytes, int sliceCost) {
    int leastRows = sliceCost / LEAST_PART_OF_A_SLICE;
    if (command instanceof ShardCommand.Commit commit && commit.changes().size() > leastRows) {
      start(commit.transaction(), commit.database(), commit.changes(), bytes);
    } else if (command instanceof ShardCommand.Prepare(TransactionId id, Prepared prepared)
        && prepared.rider() == null
        && prepared.changes().size() > leastRows) {
      start(id, prepared.database(), prepared.changes(), bytes);
    }
  }

  private void start(TransactionId id, DatabaseId database, List<RowChange> changes, int bytes) {
    if (bytes <= MOST_COMMAND_BYTES
        && byTransaction.size() < MOST_DRAFTS
        && database.equals(DatabaseId.PRODUCTION)) {
      Function<List<RowChange>, ReadyCommit> preparer = role.commitPreparer(database);
      var task = new FutureTask<>(() -> Optional.of(preparer.apply(changes)));
      byTransaction.put(id, new Drafting(changes, task));
      background.execute(task);
    }
  }

  /** Returns whether a command may write a draft, and so needs a batch of its own. */
  public boolean mayServe(ShardCommand command) {
    return !byTransaction.isEmpty()
        && switch (command) {
          case ShardCommand.Commit commit -> byTransaction.containsKey(commit.transaction());
          case ShardCommand.Conclude conclude -> byTransaction.containsKey(conclude.transaction());
          default -> false;
        };
  }

  /** Returns the commit of these very changes, which a swap replaces while they are prepared. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable ReadyCommit find(TransactionId id, List<RowChange> changes) {
    Drafting drafting = byTransaction.isEmpty() ? null : byTransaction.get(id);
    return drafting == null || drafting.changes() != changes
        ? null
        : SliceReader.finish(drafting.task()).orElse(null);
  }

  void forget(TransactionId id) {
    if (!byTransaction.isEmpty()) {
      byTransaction.remove(id);
    }
  }

  public void clear() {
    byTransaction.clear();
  }
}
