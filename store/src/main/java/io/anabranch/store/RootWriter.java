package io.anabranch.store;

import io.anabranch.base.Bytes;
import org.jspecify.annotations.Nullable;

/** Takes changes of rows. */
public interface RootWriter {
  /**
   * Changes a root's row, and every tree derived from it. The before image must be the present row.
   */
  void write(TreeId root, Bytes key, @Nullable Bytes before, @Nullable Bytes after);
}
