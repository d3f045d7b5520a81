package io.anabranch.gateway.wire;

import io.anabranch.base.SqlException;

/** An error, and the place in the client's data that caused it. */
public final class LocatedException extends RuntimeException {
  private final SqlException error;
  private final String place;

  public LocatedException(SqlException error, String place) {
    super(error.getMessage(), error, false, false);
    this.error = error;
    this.place = place;
  }

  public SqlException error() {
    return error;
  }

  public String place() {
    return place;
  }
}
