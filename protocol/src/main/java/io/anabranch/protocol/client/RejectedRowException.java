package io.anabranch.protocol.client;

import io.anabranch.base.SqlException;

/** An insert failed at one of the rows that were sent to a shard, and was undone. */
public final class RejectedRowException extends RuntimeException {
  private final SqlException error;
  private final int shard;
  private final int row;

  RejectedRowException(SqlException error, int shard, int row) {
    super(error.getMessage(), error, false, false);
    this.error = error;
    this.shard = shard;
    this.row = row;
  }

  public SqlException error() {
    return error;
  }

  public int shard() {
    return shard;
  }

  /** Returns the row's place, from 0, among those sent to the shard. */
  public int row() {
    return row;
  }
}
