package io.anabranch.model.schema;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.type.Type;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table.
 *
 * @param generated the expression of a stored generated column, over the same table
 */
public record Column(
    ColumnId id,
    String name,
    Type type,
    boolean notNull,
    @Nullable Expr defaultValue,
    @Nullable Expr generated,
    @Nullable Identity identity) {
  /** A serial or identity column. Its counter is named by the column's id. */
  public record Identity(Kind kind, long start, long increment) {
    /** How the column was declared. */
    public enum Kind {
      SERIAL,
      BY_DEFAULT,
      ALWAYS
    }
  }
}
