package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compiles a follower when it is first needed, and again after a large row. A follower holds on to
 * its last row and to buffers of that size, and a table may have hundreds of followers.
 */
final class ShrinkingFollower implements Follower {
  private static final int LARGE_BYTES = 256 << 10;

  private final Supplier<Follower> compile;
  private @Nullable Follower compiled;

  ShrinkingFollower(Supplier<Follower> compile) {
    this.compile = compile;
  }

  @Override
  public void follow(Writer writer, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    Follower follower = compiled != null ? compiled : compile.get();
    long start = writer.handledBytes();
    follower.follow(writer, key, before, after);
    long bytes = Writer.length(before) + Writer.length(after) + writer.handledBytes() - start;
    compiled = bytes < LARGE_BYTES ? follower : null;
  }
}
