package io.anabranch.store;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import org.jspecify.annotations.Nullable;

/** Reads the store between two batches. */
public interface StoreReader {
  /** Returns a tree as it is now, or as the given freeze holds it. */
  TreeReader tree(TreeId tree, @Nullable FreezeId at);

  /** Returns whether a tree is in the forest, built and verified. */
  boolean isComplete(TreeId tree);

  @Nullable Bytes meta(Bytes key);

  RowCursor scanMeta(KeyRange range);

  /** Returns a scratch, or null if nothing has been put in it. */
  @Nullable ScratchReader scratch(long id);
}
