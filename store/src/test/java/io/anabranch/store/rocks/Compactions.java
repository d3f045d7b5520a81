package io.anabranch.store.rocks;

import org.rocksdb.CompactRangeOptions;

/** Lets a test choose the moment of a compaction. */
public final class Compactions {
  private Compactions() {}

  public static void compact(Rocks rocks, long family) {
    rocks.run(db -> db.compactRange(rocks.families().handle(family)));
  }

  /** Also rewrites the files that are at the bottom already. */
  public static void rewrite(Rocks rocks, long family) {
    rocks.run(db -> {
      try (var options =
          new CompactRangeOptions()
              .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce)) {
        db.compactRange(rocks.families().handle(family), null, null, options);
      }
    });
  }

  /** Deletes a run of slots, and leaves the tombstone for the next flush. */
  public static void deleteUncompacted(Rocks rocks, long family, long fromSlot, long toSlot) {
    rocks.run(db ->
        db.deleteRange(
            rocks.families().handle(family),
            rocks.unlogged(),
            Keys.of(fromSlot).array(),
            Keys.of(toSlot).array()));
  }
}
