package io.anabranch.store.rocks;

import org.rocksdb.ColumnFamilyHandle;

/** Lets tests of other packages arrange a family's files. */
public final class Handles {
  private Handles() {}

  public static ColumnFamilyHandle of(Rocks rocks, long family) {
    return rocks.families().handle(family);
  }
}
