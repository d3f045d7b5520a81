package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.CatalogType;
import io.anabranch.gateway.exec.Execution;
import io.anabranch.gateway.exec.Formula;
import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.gateway.exec.RowSource;
import io.anabranch.gateway.exec.SharedRows;
import io.anabranch.gateway.exec.Slots;
import io.anabranch.gateway.introspect.ArrayText;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.Type;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Plans one subquery of an expression. One that reads no outer column runs at most once. */
final class Subqueries {
  /** Gives the values that ANY or ALL goes through, each as a row, or null for a NULL array. */
  interface Candidates {
    @Nullable RowSource open(Execution execution);
  }

  /** A subquery's value, or the error that reading it gives. */
  private record Outcome(@Nullable Object value, @Nullable SqlException failure) {
    static Outcome of(Slots.Computation computation, Execution execution) {
      try {
        return new Outcome(computation.compute(execution), null);
      } catch (SqlException e) {
        if (!e.state().blamesValues()) {
          throw e;
        }
        return new Outcome(null, e);
      }
    }

    @Nullable String ofFailure(Function<SqlException, String> part) {
      return failure == null ? null : part.apply(failure);
    }

    @Nullable Object orFail() {
      if (failure != null) {
        throw failure;
      }
      return value;
    }
  }

  private final Names outer;
  private final Names inner;
  private final Slots slots;

  Subqueries(Names outer) {
    this.outer = outer;
    this.inner = outer.inner();
    this.slots = outer.planning.slots;
  }

  Expr value(Term.Subquery subquery) {
    if (subquery.use() == Term.Subquery.Use.EXISTS) {
      inner.noteExists();
    }
    QueryPlan plan = plan(subquery.query(), subquery.use() != Term.Subquery.Use.EXISTS);
    if (subquery.use() == Term.Subquery.Use.ARRAY) {
      GatewayTerms.requireCatalogs(outer);
    }
    ResultColumn first = plan.columns().getFirst();
    Type type =
        switch (subquery.use()) {
          case EXISTS -> Type.BOOLEAN;
          case ARRAY -> Type.TEXT;
          case SCALAR -> first.type();
        };
    CatalogType shownAs =
        switch (subquery.use()) {
          case EXISTS -> null;
          case ARRAY -> GatewayTerms.arrayOf(first.type(), first.catalogType());
          case SCALAR -> first.catalogType();
        };
    Slots.Computation value =
        execution -> {
          try (RowSource rows = plan.rows().open(execution)) {
            return switch (subquery.use()) {
              case EXISTS -> rows.next() != null;
              case ARRAY -> collect(rows, first.type(), execution);
              case SCALAR -> only(rows);
            };
          }
        };
    if (inner.isCorrelated()) {
      return slots.holding(shownAs, slots.computed(type, value));
    }
    Function<Execution, Outcome> once =
        execution -> execution.once(value, Outcome.class, () -> Outcome.of(value, execution));
    if (!outer.isOnShards()) {
      return slots.holding(
          shownAs, slots.computed(type, execution -> once.apply(execution).orFail()));
    }
    // A shard is sent the outcome before it knows whether any row needs it.
    Expr succeeded =
        Typing.function(
            "anabranch_unless_failed",
            List.of(
                slots.computed(
                    Type.TEXT, execution -> once.apply(execution).ofFailure(e -> e.state().code())),
                slots.computed(
                    Type.TEXT,
                    execution -> once.apply(execution).ofFailure(SqlException::getMessage))));
    Expr found =
        slots.holding(shownAs, slots.computed(type, execution -> once.apply(execution).value()));
    return new Expr.Case(
        type, List.of(new Expr.When(succeeded, found)), new Expr.Constant(type, null));
  }

  /** Plans {@code value op ANY (query)} or ALL, where each side keeps its own type. */
  Expr quantified(Term.Quantified term, Expr value, Query query) {
    QueryPlan plan = plan(query, true);
    boolean correlated = inner.isCorrelated();

    return compared(
        term,
        value,
        plan.types().getFirst(),
        outer,
        execution ->
            correlated
                ? plan.rows().open(execution)
                : execution
                    .once(
                        plan,
                        SharedRows.class,
                        () -> new SharedRows(execution, plan.types(), plan.rows().open(execution)))
                    .open());
  }

  /** Compares a value, which is computed once, with each candidate until the answer is known. */
  static Expr compared(
      Term.Quantified term, Expr value, Type candidateType, Names names, Candidates candidates) {
    Slots slots = names.planning.slots;
    Expr.Parameter candidate = slots.register(candidateType);
    boolean untyped = value.type().equals(Type.UNKNOWN);
    Expr.Parameter held = slots.register(value.type());
    Formula subject = new Formula(untyped ? Exprs.NULL : value);
    Formula test =
        new Formula(
            names.planning.parameters.learn(
                Typing.operator(term.symbol(), List.of(untyped ? value : held, candidate))));
    Expr.Parameter result =
        slots.computed(
            Type.BOOLEAN,
            execution -> {
              try (RowSource rows = candidates.open(execution)) {
                if (rows == null) {
                  return null;
                }
                execution.load(
                    List.of(held), Collections.singletonList(subject.evaluate(execution)));
                Boolean verdict = term.all();
                for (List<Object> row = rows.next(); row != null; row = rows.next()) {
                  execution.checkCancelled();
                  execution.load(List.of(candidate), row);
                  Object outcome = test.evaluate(execution);
                  if (outcome == null) {
                    verdict = null;
                  } else if (!outcome.equals(term.all())) {
                    return outcome;
                  }
                }
                return verdict;
              }
            });
    return slots.isVolatile(value) ? slots.withEffect(result) : result;
  }

  private QueryPlan plan(Query query, boolean oneColumn) {
    outer.planning.plans(query);
    QueryPlan plan = QueryPlanner.plan(query, inner, List.of());
    outer.planning.readsAgainOrLate |= inner.isCorrelated();
    if (oneColumn && plan.columns().size() != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
    }
    return plan;
  }

  private static @Nullable Object only(RowSource rows) {
    List<Object> row = rows.next();
    if (row != null && rows.next() != null) {
      throw new SqlException(
          SqlState.CARDINALITY_VIOLATION,
          "more than one row returned by a subquery used as an expression");
    }
    return row == null ? null : row.getFirst();
  }

  private static String collect(RowSource rows, Type type, Execution execution) {
    List<Object> values = new ArrayList<>();
    rows.drain(row -> {
      execution.hold(row, "an array");
      values.add(row.getFirst());
    });
    return ArrayText.format(values, type, execution.session().settings().zone());
  }
}
