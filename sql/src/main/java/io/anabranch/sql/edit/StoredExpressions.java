package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.EnumVersions;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.expr.CostlyExpressions;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.IndexZones;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.KeptCasts;
import io.anabranch.sql.bind.Parameters;
import io.anabranch.sql.bind.Retyping;
import io.anabranch.sql.bind.Scope;
import io.anabranch.sql.syntax.Term;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Binds the expressions that a table keeps, with the limits that PostgreSQL puts on each kind. */
final class StoredExpressions {

  private final TableDraft table;
  private final Environment environment;
  private final Binder.Enums enums;
  private final Scope ofDefault;

  StoredExpressions(TableDraft table, SchemaDraft schema) {
    this.table = table;
    this.environment = schema.context().environment();
    this.enums = schema.types().forStoredCasts();
    this.ofDefault = new DefaultScope(schema);
  }

  /** Returns null for no default, which DEFAULT NULL also is. */
  @Nullable Expr defaultValue(@Nullable Term term, Column column) {
    if (term == null || term instanceof Term.Null) {
      return null;
    }
    Expr value = new Binder(ofDefault, Parameters.none(), enums).bindOpen(term);
    // A quoted literal is read without the column's limits, which apply only to what is stored.
    Expr written =
        value.type().equals(Type.UNKNOWN)
            ? Binder.assign(value, column.withType(column.type().unlimited()))
            : value;
    return Retyping.asDefault(stored(written), column);
  }

  Expr generated(Term term, Column column) {
    Expr expr = stored(binder().assign(term, column));
    for (ColumnId input : Exprs.columns(expr)) {
      if (input.equals(column.id()) || table.column(input).generated() != null) {
        throw readsGenerated(table.column(input));
      }
    }
    if (!table.generatedFrom(column.id()).isEmpty()) {
      throw readsGenerated(column);
    }
    return CostlyExpressions.bound(requireImmutable(expr, "generation expression"));
  }

  Expr check(Term term) {
    Expr condition = stored(binder().condition(term, "CHECK"));
    // PostgreSQL allows it, but here every replica must reach the same verdict on a row.
    if (Exprs.volatility(condition) != Volatility.IMMUTABLE) {
      throw SqlException.unsupported("a check that depends on the time, the time zone or chance");
    }
    return CostlyExpressions.bound(condition);
  }

  /**
   * A column that becomes timestamptz makes its checks depend on the time zone, which is then
   * fixed.
   */
  Check retyped(Check check, Map<ColumnId, Expr> columns) {
    return check.map(condition -> {
      Expr retyped = Typing.condition(KeptCasts.follow(condition, columns), "CHECK");
      IntervalTexts.refuseInCheck(condition, retyped);
      return Exprs.pin(retyped, new Environment(0, environment.timeZone()), 0, List.of());
    });
  }

  Expr indexPart(Term term) {
    return IndexZones.record(requireImmutable(stored(binder().bind(term)), "index expression"));
  }

  Expr indexPredicate(Term term) {
    return IndexZones.record(
        requireImmutable(stored(binder().condition(term, "WHERE")), "index predicate"));
  }

  /** The text of an enum's value can be renamed, so nothing stored may be computed from it. */
  static boolean isImmutable(Expr expr) {
    return Exprs.volatility(expr) == Volatility.IMMUTABLE
        && EnumVersions.spelledBy(expr).findAny().isEmpty();
  }

  static Expr requireImmutable(Expr expr, String place) {
    if (!isImmutable(expr)) {
      throw new SqlException(SqlState.INVALID_OBJECT_DEFINITION, place + " is not immutable");
    }
    return expr;
  }

  private Expr stored(Expr expr) {
    Expr read = Exprs.readLiterals(expr, environment);
    if (!RowMapping.isSmall(read)) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "this is too large an expression to be kept in a schema",
          null,
          "Keep a long list of values in a table.");
    }
    return read;
  }

  private static SqlException readsGenerated(Column column) {
    return new SqlException(
        SqlState.INVALID_OBJECT_DEFINITION,
        "cannot use generated column \"" + column.name() + "\" in column generation expression");
  }

  private Binder binder() {
    return EditScope.binder(table.columns, table.name, enums);
  }
}
