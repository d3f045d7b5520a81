package io.anabranch.store;

import io.anabranch.base.Bytes;
import org.jspecify.annotations.Nullable;

/** Takes changes of rows, and shows the rows. */
public interface RootEditor extends RootWriter {
  /** Returns a root's row, with the changes so far. */
  @Nullable Bytes get(TreeId root, Bytes key);
}
