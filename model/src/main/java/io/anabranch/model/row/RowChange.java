package io.anabranch.model.row;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.TableId;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One row's change in a commit. An insert has no before image, and a delete no after image.
 *
 * @param source on a branch, names the row of production's that the transaction found under the
 *     key, or is empty if it found none. The feed takes no locks, so by the commit another row may
 *     have the key.
 */
public record RowChange(
    TableId table,
    Bytes key,
    @Nullable Bytes before,
    @Nullable Bytes after,
    @Nullable Bytes source) {
  /** The source of a change that found a row, and need not say which. */
  public static final Bytes FOUND = Bytes.wrap(new byte[] {1});

  public RowChange(TableId table, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    this(table, key, before, after, null);
  }

  /** Returns false for a row that was inserted and deleted again. */
  public boolean hasEffect() {
    return before != null || after != null || (source != null && source.length() > 0);
  }

  /** Returns the source of a change that found the row which production knows by this key. */
  public static Bytes sourceNaming(Bytes key) {
    return Bytes.wrap(
        ByteBuffer.allocate(1 + key.length()).put(FOUND.array()).put(key.array()).array());
  }

  public static boolean namesRow(@Nullable Bytes source) {
    return source != null && source.length() > FOUND.length();
  }

  /** Returns the key in a source that names a row. */
  public static Bytes keyIn(Bytes source) {
    return Bytes.wrap(Arrays.copyOfRange(source.array(), FOUND.length(), source.length()));
  }
}
