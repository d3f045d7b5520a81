package io.anabranch.shard.query;

import io.anabranch.model.row.RowCursor;

/** Takes the rows of one slice of a scan, in steps that a {@link Race} can come between. */
interface RowIntake extends RowCursor.Reader {
  /** Counts a row as read, and returns whether the scan wants it. */
  boolean matches(byte[] row, int from, int length);

  /** Adds the row that has just matched to the results. */
  void add();

  /** Ends the work on a row, and returns whether the slice has room for another. */
  boolean goesOn();
}
