package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.store.rocks.Miss;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Writes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds where a loaded build has put what it made of a row. For one thread at a time. */
public final class BuiltEntries extends Writer implements AutoCloseable {
  private final Followers followers = new Followers(Shape.EMPTY);
  private final Build build;
  private final List<Miss> entries = new ArrayList<>();

  public BuiltEntries(Rocks rocks, Build build) {
    super(Writes.ahead(rocks), Long.MAX_VALUE);
    this.build = build;
  }

  /** Returns the lookups of the entries of a stored row. */
  public List<Miss> of(Bytes key, Bytes row) {
    entries.clear();
    followers.of(build).follow(this, key, null, row);
    return List.copyOf(entries);
  }

  @Override
  void set(Space space, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    entries.add(Miss.of(space, key));
  }

  @Override
  @Nullable Bytes get(Space space, Bytes key) {
    return null;
  }

  @Override
  Writes.@Nullable Entry first(Space space, Bytes prefix) {
    return null;
  }

  @Override
  Tally committedTally(Space space) {
    return Tally.ZERO;
  }

  @Override
  void spill() {}

  @Override
  public void close() {
    followers.release();
  }
}
