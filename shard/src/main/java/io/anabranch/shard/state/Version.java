package io.anabranch.shard.state;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.role.Database;
import io.anabranch.store.FreezeId;
import io.anabranch.store.ScratchReader;
import io.anabranch.store.Snapshot;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The shard as it was just before its stamp rose. Every later commit has a higher stamp, but for
 * those that were prepared already, which a reader must add once it knows their stamps.
 */
public final class Version {
  private final long logIndex;
  private final long firstStamp;
  private final Snapshot snapshot;
  private final Map<DatabaseId, Database> databases;
  private final List<Undecided> undecided;
  private int users = 1;

  Version(
      long logIndex,
      long firstStamp,
      Snapshot snapshot,
      Map<DatabaseId, Database> databases,
      List<Undecided> undecided) {
    this.logIndex = logIndex;
    this.firstStamp = firstStamp;
    this.snapshot = snapshot;
    this.databases = databases;
    this.undecided = undecided;
  }

  public long logIndex() {
    return logIndex;
  }

  /** Returns the lowest stamp that it shows. */
  long firstStamp() {
    return firstStamp;
  }

  public @Nullable Database database(DatabaseId id) {
    return databases.get(id);
  }

  /** Returns the transactions that were prepared, and so are not in the snapshot. */
  public List<Undecided> undecided() {
    return undecided;
  }

  /** Returns the store's rows, which outlive this version until they are closed on the loop. */
  public Snapshot open() {
    users++;
    return new Snapshot() {
      @Override
      public TreeReader tree(TreeId tree, @Nullable FreezeId at) {
        return snapshot.tree(tree, at);
      }

      @Override
      public Set<TreeId> absentTrees() {
        return snapshot.absentTrees();
      }

      @Override
      public boolean isComplete(TreeId tree) {
        return snapshot.isComplete(tree);
      }

      @Override
      public @Nullable Bytes meta(Bytes key) {
        return snapshot.meta(key);
      }

      @Override
      public RowCursor scanMeta(KeyRange range) {
        return snapshot.scanMeta(range);
      }

      @Override
      public @Nullable ScratchReader scratch(long id) {
        return snapshot.scratch(id);
      }

      @Override
      public void close() {
        release();
      }
    };
  }

  void release() {
    if (--users == 0) {
      snapshot.close();
    }
  }
}
