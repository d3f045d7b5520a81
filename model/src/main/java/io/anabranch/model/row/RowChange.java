package io.anabranch.model.row;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.TableId;
import org.jspecify.annotations.Nullable;

/**
 * One row's change in a commit. An insert has no before image, and a delete no after image.
 *
 * @param source on a branch, empty if the transaction found no row under the key. The feed takes no
 *     locks, so the before image of a write that was made again may say otherwise.
 */
public record RowChange(
    TableId table,
    Bytes key,
    @Nullable Bytes before,
    @Nullable Bytes after,
    @Nullable Bytes source) {
  /** The source of a change that found a row. */
  public static final Bytes FOUND = Bytes.wrap(new byte[] {1});

  public RowChange(TableId table, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    this(table, key, before, after, null);
  }

  /** Returns false for a row that was inserted and deleted again. */
  public boolean hasEffect() {
    return before != null || after != null || (source != null && source.length() > 0);
  }

  /**
   * Returns whether a branch's transaction has inserted the row and deleted it again. That hides
   * nothing which the feed has brought since.
   */
  public boolean isUndoneInsert() {
    return source != null && !hasEffect();
  }

  /** Returns whether its transaction found a row under the key. */
  public boolean foundRow() {
    return source == null ? before != null : source.length() > 0;
  }
}
