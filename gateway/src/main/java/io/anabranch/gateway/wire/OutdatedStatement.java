package io.anabranch.gateway.wire;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import org.jspecify.annotations.Nullable;

/** The error for a prepared statement that can no longer be what was described to its client. */
public final class OutdatedStatement {
  private static final String MESSAGE = "cached plan must not change result type";

  private OutdatedStatement() {}

  public static SqlException error(String reason) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED, MESSAGE, reason, "Prepare the statement again.");
  }

  /** Drivers know this error by the PostgreSQL routine that raises it, and then prepare again. */
  static @Nullable String routineOf(SqlException error) {
    return is(error) ? "RevalidateCachedQuery" : null;
  }

  public static boolean is(SqlException error) {
    return error.state() == SqlState.FEATURE_NOT_SUPPORTED && error.getMessage().equals(MESSAGE);
  }
}
