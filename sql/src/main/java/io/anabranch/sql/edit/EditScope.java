package io.anabranch.sql.edit;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Column;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Parameters;
import io.anabranch.sql.bind.Retyping;
import io.anabranch.sql.bind.Scope;
import io.anabranch.sql.syntax.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table's columns as DDL reads them. A cast to the limit that a column has already is kept,
 * because a merge may run the expression on a column that production has widened since.
 */
record EditScope(Scope columns, Binder.Enums enums) implements Scope {
  static Binder binder(List<Column> columns, String table, Binder.Enums enums) {
    return new Binder(new EditScope(Scope.of(columns, table), enums), Parameters.none(), enums);
  }

  @Override
  public Expr column(Term.Name name) {
    return columns.column(name);
  }

  @Override
  public @Nullable Expr intercept(Term term, Binder binder) {
    if (!(term instanceof Term.Cast cast)) {
      return null;
    }
    Type type = Binder.type(cast.type(), enums);
    return Retyping.lastingCast(binder.bindOpen(cast.operand()), type);
  }
}
