package io.anabranch.store;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the store between two batches. */
public interface StoreReader {
  /** Returns a tree as it is now, or as the given freeze holds it. */
  TreeReader tree(TreeId tree, @Nullable FreezeId at);

  /** Returns whether a tree is in the forest, built and verified. */
  boolean isComplete(TreeId tree);

  /**
   * Returns the complete trees whose files are still to come. They take writes, can be frozen and
   * know their counts. But reading an entry fails, and nothing is built from them.
   */
  Set<TreeId> absentTrees();

  @Nullable Bytes meta(Bytes key);

  RowCursor scanMeta(KeyRange range);

  /** Returns a scratch, or null if nothing has been put in it. */
  @Nullable ScratchReader scratch(long id);
}
