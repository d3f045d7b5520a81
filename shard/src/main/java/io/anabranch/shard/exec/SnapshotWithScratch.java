package io.anabranch.shard.exec;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.store.FreezeId;
import io.anabranch.store.ScratchReader;
import io.anabranch.store.Snapshot;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Committed rows as of any moment, with a transaction's own scratch as of now. */
record SnapshotWithScratch(Snapshot committed, Snapshot present, long ownScratch)
    implements Snapshot {
  @Override
  public TreeReader tree(TreeId tree, @Nullable FreezeId at) {
    return committed.tree(tree, at);
  }

  @Override
  public Set<TreeId> absentTrees() {
    return committed.absentTrees();
  }

  @Override
  public boolean isComplete(TreeId tree) {
    return committed.isComplete(tree);
  }

  @Override
  public @Nullable Bytes meta(Bytes key) {
    return committed.meta(key);
  }

  @Override
  public RowCursor scanMeta(KeyRange range) {
    return committed.scanMeta(range);
  }

  @Override
  public @Nullable ScratchReader scratch(long id) {
    return (id == ownScratch ? present : committed).scratch(id);
  }

  @Override
  public void close() {
    committed.close();
    present.close();
  }
}
