package io.anabranch.store.rocks;

/** Lets a test choose the moment of a compaction. */
public final class Compactions {
  private Compactions() {}

  public static void compact(Rocks rocks, long family) {
    rocks.run(db -> db.compactRange(rocks.families().handle(family)));
  }
}
