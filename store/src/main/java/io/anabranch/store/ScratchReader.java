package io.anabranch.store;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import org.jspecify.annotations.Nullable;

/** Reads a scratch: an ordered map outside the forest, which nothing follows and no seed takes. */
public interface ScratchReader {
  @Nullable Bytes get(Bytes key);

  RowCursor scan(KeyRange range, boolean reverse);
}
