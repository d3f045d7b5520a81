package io.anabranch.protocol.client;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.net.CallException;

/** The errors that the client raises by itself. */
final class Errors {
  private Errors() {}

  /** Returns the error of a statement that failed, in one of its rows or as a whole. */
  static SqlException of(RuntimeException failure) {
    return failure instanceof RejectedRowException row ? row.error() : (SqlException) failure;
  }

  static SqlException unavailable(CallException cause) {
    return cause instanceof CallException.Refused
        ? new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, cause.getMessage())
        : new SqlException(
            SqlState.CANNOT_CONNECT_NOW,
            cause.getMessage(),
            null,
            "Nothing was committed. Try again when the shard has a majority of its replicas.");
  }

  static SqlException unknownOutcome(String reason) {
    return new SqlException(
        SqlState.STATEMENT_COMPLETION_UNKNOWN,
        "it is not known whether the transaction committed",
        reason,
        null);
  }

  static SqlException cancelled() {
    return new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
  }
}
