package io.anabranch.protocol.sql;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;

/** The error of a statement that was undone, because its shard lost the mirror while it ran. */
public final class LostMirror {
  public static final String REASON =
      "the only copy of a shard's mirror was lost, and production is being copied again";

  private LostMirror() {}

  public static SqlException error() {
    return new SqlException(SqlState.CANNOT_CONNECT_NOW, REASON);
  }

  public static boolean caused(SqlException error) {
    return error.state() == SqlState.CANNOT_CONNECT_NOW && REASON.equals(error.getMessage());
  }
}
