package io.anabranch.store.tree;

/** The rows and bytes of the source that were read to build a tree. */
public record Effort(long rows, long bytes) {
  /** That of a tree which was born empty, or taken from another store. */
  public static final Effort NONE = new Effort(0, 0);
}
