package io.anabranch.sql.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.syntax.Term;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the names in an expression stand for. */
public interface Scope {
  /** A scope with no columns. */
  Scope EMPTY =
      name -> {
        throw undefined(name);
      };

  /** Resolves a column, or throws. */
  Expr column(Term.Name name);

  /**
   * Is asked first about every term and subterm, outermost first, and may bind it: this is the
   * place for aggregates, GROUP BY expressions and functions of the session. Returns null to leave
   * the term to the binder.
   */
  default @Nullable Expr intercept(Term term, Binder binder) {
    return null;
  }

  /** Returns the scope of one table's columns, which may be qualified by the alias. */
  static Scope of(Table table, String alias) {
    return of(table.columns(), alias);
  }

  /** Returns the scope of some columns, which may be qualified by the alias. */
  static Scope of(List<Column> columns, String alias) {
    return name -> {
      if (name.qualifier() != null && !name.qualifier().equals(alias)) {
        throw new SqlException(
            SqlState.UNDEFINED_TABLE,
            "missing FROM-clause entry for table \"" + name.qualifier() + "\"");
      }
      return columns.stream()
          .filter(column -> column.name().equals(name.name()))
          .findFirst()
          .orElseThrow(() -> undefined(name))
          .reference();
    };
  }

  /** Returns the error for a column that does not exist. */
  static SqlException undefined(Term.Name name) {
    String shown =
        name.qualifier() == null ? "\"" + name.name() + "\"" : name.qualifier() + "." + name.name();
    return new SqlException(SqlState.UNDEFINED_COLUMN, "column " + shown + " does not exist");
  }

  /** Returns whether what is bound here belongs to a statement, and is not kept in a schema. */
  default boolean isRunAtOnce() {
    return false;
  }

  /** Returns whether a value that was bound here may differ each time that it is read. */
  default boolean isVolatile(Expr value) {
    return Exprs.volatility(value) == Volatility.VOLATILE;
  }

  /**
   * Makes a form that reads volatile values several times, yet computes each at most once.
   *
   * @param form is given what stands for each value
   */
  default Expr holding(List<Expr> values, Function<List<Expr>, Expr> form) {
    throw SqlException.unsupported("comparing a random value several times, in DDL,");
  }
}
