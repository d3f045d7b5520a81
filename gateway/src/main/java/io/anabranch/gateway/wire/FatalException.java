package io.anabranch.gateway.wire;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;

/**
 * An error that ends the connection, because the stream of messages cannot be trusted or the client
 * may not stay.
 */
public final class FatalException extends RuntimeException {
  private final SqlException error;

  public FatalException(SqlException error) {
    super(error.getMessage(), null, false, false);
    this.error = error;
  }

  public FatalException(SqlState state, String message) {
    this(new SqlException(state, message));
  }

  public SqlException error() {
    return error;
  }
}
