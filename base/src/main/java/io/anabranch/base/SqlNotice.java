package io.anabranch.base;

/** What a statement tells its client without failing. */
public record SqlNotice(SqlState state, String message) {
  public static SqlNotice plain(String message) {
    return new SqlNotice(SqlState.SUCCESSFUL_COMPLETION, message);
  }
}
