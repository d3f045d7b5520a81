package io.anabranch.base;

/** The error of work that did nothing, because a table has yet to reach its branch shard. */
public final class AbsentTable {
  private static final String ENDING = " is still being copied from production";

  private AbsentTable() {}

  /** Takes the words that name the table. */
  public static SqlException error(String table) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        table + ENDING,
        null,
        "Try again once `anabranch branch status` no longer lists it.");
  }

  public static boolean caused(Throwable failure) {
    return Futures.cause(failure) instanceof SqlException error
        && error.state() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
        && error.getMessage().endsWith(ENDING);
  }
}
