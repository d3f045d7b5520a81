package io.anabranch.shard.exec;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.ChildPath;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.keys.Link;
import io.anabranch.shard.staging.RowVersion;
import io.anabranch.shard.staging.StagedRows;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.txn.ShardTransaction;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the children of one key that no committed index may show. It is for one step. */
final class UncommittedChildren {
  /** To wait for any of a large transaction's rows is to wait for them all. */
  private static final int MOST_STAGED = 64;

  private final RunningStep step;
  private final OwnChildren own = new OwnChildren(RowChange::after);
  private final Map<ShardTransaction, OwnChildren> others = new HashMap<>();

  UncommittedChildren(RunningStep step) {
    this.step = step;
  }

  /** Returns the rows that may want a value, among this transaction's writes in memory. */
  Set<Bytes> ofOwn(Link link, Bytes value) {
    return own.of(link, value, step.transaction.writes());
  }

  /**
   * Returns the rows that wanted one of the values when another transaction of the branch wrote
   * them. One that keeps its parent does not lock that, and the feed may have taken it away since.
   */
  Set<Bytes> ofOthers(Link link, ChildPath path, Set<Bytes> values) {
    DatabaseId database = step.transaction.database();
    if (database.equals(DatabaseId.PRODUCTION)) {
      return Set.of();
    }
    Set<Bytes> keys = new LinkedHashSet<>();
    for (ShardTransaction other : step.transactions.all()) {
      if (other == step.transaction
          || !other.database().equals(database)
          || !other.tables().contains(link.child())) {
        continue;
      }
      OwnChildren written =
          others.computeIfAbsent(other, _ -> new OwnChildren(UncommittedChildren::found));
      StagedWrites staged = other.staging().writes();
      for (Bytes value : values) {
        keys.addAll(written.of(link, value, other.writes()));
        if (staged != null) {
          keys.addAll(among(new StagedRows(staged, step.term.shard().store()), link, path, value));
        }
      }
    }
    return keys;
  }

  /** A write that an earlier leader saved has no before image until it is made again. */
  private static @Nullable Bytes found(RowChange change) {
    return change.before() == null && change.foundRow() ? change.after() : change.before();
  }

  private static List<Bytes> among(StagedRows staged, Link link, ChildPath path, Bytes value) {
    List<Bytes> keys =
        staged.firstIn(link.child(), path.index(), link.range(path, value), MOST_STAGED + 1);
    return keys.size() > MOST_STAGED
        ? keys
        : keys.stream()
            .filter(key -> {
              RowVersion write = staged.write(link.child(), key);
              return write != null && value.equals(link.wantedBy(write.before()));
            })
            .toList();
  }
}
