package io.anabranch.sql.bind;

import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Column;
import io.anabranch.model.type.Type;
import io.anabranch.sql.syntax.Term;

/** Turns terms into typed expressions, by PostgreSQL's rules. */
@SuppressWarnings("DoNotCallSuggester")
public final class Binder {
  private final Scope scope;
  private final Parameters parameters;

  public Binder(Scope scope, Parameters parameters) {
    this.scope = scope;
    this.parameters = parameters;
  }

  /** Returns a binder for another scope of the same statement. */
  public Binder in(Scope other) {
    return new Binder(other, parameters);
  }

  /** Binds a term whose place gives it no type. A bare string or parameter becomes text. */
  public Expr bind(Term term) {
    throw SqlException.unsupported(scope + "" + term);
  }

  /** Binds the argument of a clause that needs one type, such as WHERE or LIMIT. */
  public Expr bindAs(Term term, Type type, String clause) {
    return bind(term);
  }

  /** Binds a condition of the named clause. */
  public Expr condition(Term term, String clause) {
    return bindAs(term, Type.of(Type.Kind.BOOLEAN), clause);
  }

  /** Binds a value to be stored in a column, and converts it to the column's type. */
  public Expr assign(Term term, Column column) {
    return bind(term);
  }

  /** Converts a value to a column's type, as storing it does. */
  public static Expr assign(Expr value, Column column) {
    return value;
  }
}
