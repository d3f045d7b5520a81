package io.anabranch.sql.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Column;

/** PostgreSQL's rules for the columns of an UPDATE's SET. */
public final class Assignments {
  private Assignments() {}

  /** Returns the column, unless it takes only DEFAULT. */
  public static Column settable(Column column) {
    if (isAlwaysGenerated(column)) {
      throw new SqlException(
          SqlState.GENERATED_ALWAYS,
          "column \"" + column.name() + "\" can only be updated to DEFAULT");
    }
    return column;
  }

  public static boolean isAlwaysGenerated(Column column) {
    return column.generated() != null
        || (column.identity() != null && column.identity().kind() == Column.Identity.Kind.ALWAYS);
  }

  public static SqlException repeated(Column column) {
    return new SqlException(
        SqlState.SYNTAX_ERROR, "multiple assignments to same column \"" + column.name() + "\"");
  }
}
