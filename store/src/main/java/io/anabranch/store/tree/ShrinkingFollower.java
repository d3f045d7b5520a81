package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.base.CompiledPool;
import io.anabranch.base.Wire;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.TreeDef;
import org.jspecify.annotations.Nullable;

/**
 * Follows for a derived tree, with a compiled follower that it keeps only while the process has
 * room for it. That one holds on to its last row and to buffers of that size, and a node may have
 * hundreds of thousands of trees.
 */
final class ShrinkingFollower implements Follower {
  private static final int SMALL_BYTES = 1 << 10;
  private static final int LARGE_BYTES = 256 << 10;
  private static final int HEAP_PER_FOLLOWER = 1 << 10;
  private static final int HEAP_PER_FIELD = 16;
  private static final int HEAP_PER_ENCODED_BYTE = 10;

  private final CompiledPool.Cache<Follower, Follower> compiled;
  private final TreeDef.Derived definition;
  private final Layout source;
  private final Spaces spaces;
  private final boolean doubted;
  private final Follower children;

  /** How large a row the compiled follower is weighed for. */
  private long weighedRowBytes;

  /** Makes a follower that passes changes of the tree's own rows on to its children. */
  ShrinkingFollower(
      CompiledPool.Cache<Follower, Follower> compiled,
      TreeDef.Derived definition,
      Layout source,
      Spaces spaces,
      boolean doubted,
      Follower children) {
    this.compiled = compiled;
    this.definition = definition;
    this.source = source;
    this.spaces = spaces;
    this.doubted = doubted;
    this.children = children;
  }

  @Override
  public void follow(Writer writer, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    Follower kept = compiled.get(this);
    Follower follower =
        kept != null ? kept : Follower.compile(definition, source, spaces, doubted, children);
    long start = writer.handledBytes();
    follower.follow(writer, key, before, after);
    long bytes = Writer.length(before) + Writer.length(after) + writer.handledBytes() - start;
    if (bytes >= LARGE_BYTES) {
      compiled.remove(this);
    } else if (kept == null || bytes > weighedRowBytes) {
      weighedRowBytes = Math.max(SMALL_BYTES, 2 * bytes);
      compiled.put(this, follower, codeBytes() + weighedRowBytes);
    }
  }

  private long codeBytes() {
    return HEAP_PER_FOLLOWER
        + (long) HEAP_PER_FIELD * source.fields().size()
        + (long) HEAP_PER_ENCODED_BYTE * Wire.encode(TreeDef.class, definition).length();
  }
}
