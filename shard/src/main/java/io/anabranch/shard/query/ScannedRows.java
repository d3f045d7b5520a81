package io.anabranch.shard.query;

import io.anabranch.protocol.sql.Rivals;
import org.jspecify.annotations.Nullable;

/** Where a scan gets its rows. */
interface ScannedRows extends AutoCloseable {
  /** Shows the next rows for as long as the intake goes on. Returns false if the rows ran out. */
  boolean showNext(RowIntake intake);

  /** Returns what another replica needs to give the same rows in the same order, if anything. */
  default Rivals.@Nullable Estimates estimates() {
    return null;
  }

  @Override
  void close();
}
