package io.anabranch.base;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An error that a client sees, with PostgreSQL's SQLSTATE. It crosses the wire unchanged. */
public final class SqlException extends RuntimeException {
  private final SqlState state;
  private final @Nullable String detail;
  private final @Nullable String hint;
  private final transient @Nullable SqlSubject subject;

  public SqlException(SqlState state, String message) {
    this(state, message, null, null);
  }

  public SqlException(
      SqlState state, String message, @Nullable String detail, @Nullable String hint) {
    this(state, message, detail, hint, null);
  }

  public SqlException(
      SqlState state,
      String message,
      @Nullable String detail,
      @Nullable String hint,
      @Nullable SqlSubject subject) {
    super(message, null, false, false);
    this.state = state;
    this.detail = detail;
    this.hint = hint;
    this.subject = subject;
  }

  /** Returns the error for a construct outside the supported subset. */
  public static SqlException unsupported(String construct) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, construct + " is not supported");
  }

  public SqlState state() {
    return state;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }

  public @Nullable String detail() {
    return detail;
  }

  public @Nullable String hint() {
    return hint;
  }

  public @Nullable SqlSubject subject() {
    return subject;
  }
}
