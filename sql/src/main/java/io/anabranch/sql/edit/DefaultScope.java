package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.SequenceCalls;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Scope;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.syntax.Term;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a column's default can name: sequences, and no columns. */
record DefaultScope(SchemaDraft schema) implements Scope {
  @Override
  public Expr column(Term.Name name) {
    throw new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED, "cannot use column reference in DEFAULT expression");
  }

  @Override
  public @Nullable Expr intercept(Term term, Binder binder) {
    return term instanceof Term.Call call
            && call.name().equals("nextval")
            && call.arguments().size() == 1
            && uncast(call.arguments().getFirst()) instanceof Term.Text(String name)
        ? SequenceCalls.of(new SequenceEdits(schema).toDrawFrom(Parser.parseRelation(name, "")))
        : null;
  }

  private static Term uncast(Term term) {
    return term instanceof Term.Cast cast && Set.of("regclass", "text").contains(cast.type().name())
        ? uncast(cast.operand())
        : term;
  }
}
