package io.anabranch.model.row;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.TableId;
import org.jspecify.annotations.Nullable;

/** One row's change in a commit. An insert has no before image, and a delete no after image. */
public record RowChange(TableId table, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {}
