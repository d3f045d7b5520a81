package io.anabranch.shard.query;

/** Where a scan gets its rows. */
interface ScannedRows extends AutoCloseable {
  /** Shows the next rows for as long as the intake goes on. Returns false if the rows ran out. */
  boolean showNext(RowIntake intake);

  @Override
  void close();
}
