package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.store.RootEditor;
import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Miss;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Writes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the writes of a step that is yet to come, only to find what that would read from the
 * disk. It takes whatever memory lacks to be absent, and stores nothing. For the loop.
 */
final class Rehearsal extends Writer implements RootEditor {
  private final Shape shape;
  private final Followers followers;
  private final Writer real;

  Rehearsal(
      Rocks rocks,
      long heapBytes,
      Shape shape,
      Followers followers,
      Writer real,
      List<Miss> misses) {
    super(Writes.rehearsed(rocks, misses), heapBytes);
    this.shape = shape;
    this.followers = followers;
    this.real = real;
    useShape(shape);
  }

  @Override
  public @Nullable Bytes get(TreeId root, Bytes key) {
    return row(shape.root(root), key);
  }

  @Override
  public void write(TreeId root, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    changeRow(shape.root(root), key, before, after, followers.of(root));
  }

  @Override
  Tally committedTally(Space space) {
    return real.committedTally(space);
  }

  @Override
  void spill() {
    writes().clear();
  }
}
