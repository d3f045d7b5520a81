package io.anabranch.query.run;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Computes what an expression takes from a subquery's rows. */
public final class SubqueryValues {
  /** A value, or the error that computing it gives. */
  public record Attempt(@Nullable Object value, @Nullable SqlException failure) {
    /** Returns the execution's one attempt at a computation. */
    public static Attempt once(ParameterSlots.Computation computation, Execution execution) {
      return execution.once(
          computation,
          Attempt.class,
          () -> {
            try {
              return new Attempt(execution.keep(computation.compute(execution)), null);
            } catch (SqlException e) {
              if (!e.state().blamesValues()) {
                throw e;
              }
              return new Attempt(null, e);
            }
          });
    }

    /** Returns what gives a shard an attempt's value, or its error if the shard reads that. */
    public static Expr onShard(
        Type type, ParameterSlots slots, Function<Execution, Attempt> attempt) {
      Expr succeeded =
          Typing.function(
              "anabranch_unless_failed",
              List.of(
                  slots.computed(
                      Type.TEXT,
                      execution -> attempt.apply(execution).ofFailure(e -> e.state().code())),
                  slots.computed(
                      Type.TEXT,
                      execution -> attempt.apply(execution).ofFailure(SqlException::getMessage))));
      Expr found = slots.computed(type, execution -> attempt.apply(execution).value());
      return new Expr.Case(
          type, List.of(new Expr.When(succeeded, found)), new Expr.Constant(type, null));
    }

    private @Nullable String ofFailure(Function<SqlException, String> part) {
      return failure == null ? null : part.apply(failure);
    }

    public @Nullable Object orFail() {
      if (failure != null) {
        throw failure;
      }
      return value;
    }
  }

  private SubqueryValues() {}

  public static boolean exists(RowSource rows) {
    try (rows) {
      return rows.next() != null;
    }
  }

  public static @Nullable Object only(RowSource rows) {
    try (rows) {
      List<Object> row = rows.next();
      if (row != null && rows.next() != null) {
        throw new SqlException(
            SqlState.CARDINALITY_VIOLATION,
            "more than one row returned by a subquery used as an expression");
      }
      return row == null ? null : row.getFirst();
    }
  }

  public static ArrayValue array(Input query, Execution execution) {
    List<Object> values = new ArrayList<>();
    try (var room = new Room(execution)) {
      query
          .loading(execution)
          .drain(row -> {
            room.hold(row, "an array");
            values.add(row.getFirst());
          });
      return ArrayValue.of(values);
    }
  }

  /** Returns whether a test is true of any row, or null if it is only unknown of some. */
  public static @Nullable Boolean any(
      RowSource rows, Function<List<Object>, @Nullable Object> test, Execution execution) {
    try (rows) {
      Boolean verdict = false;
      for (List<Object> row = rows.next(); row != null; row = rows.next()) {
        execution.checkCancelled();
        Object outcome = test.apply(row);
        if (outcome == null) {
          verdict = null;
        } else if (outcome.equals(true)) {
          return true;
        }
      }
      return verdict;
    }
  }

  /** Computes IN by running the query. */
  public static @Nullable Boolean in(List<Object> values, Input query, Execution execution) {
    List<Type> types = query.types();
    return any(query.rows().open(execution), row -> equal(values, row, types), execution);
  }

  /** Computes IN over a query that runs once in the execution. */
  public static @Nullable Boolean inKept(List<Object> values, Input query, Execution execution) {
    KeyedRows kept =
        execution.once(
            query.rows(),
            KeyedRows.class,
            () ->
                new KeyedRows(
                    execution, query.rows().open(execution), query.types(), values.size()));
    if (!RowLists.hasNull(values)) {
      boolean found = kept.hasAt(kept.seek(values), values);
      if (found || !kept.hasNullKey()) {
        return found;
      }
      if (values.size() == 1) {
        return null;
      }
    }
    List<Type> types = query.types();
    return exists(kept.all().rows().filter(row -> equal(values, row, types) == null))
        ? null
        : false;
  }

  private static @Nullable Boolean equal(List<Object> left, List<Object> right, List<Type> types) {
    Boolean verdict = true;
    for (int i = 0; i < types.size(); i++) {
      if (left.get(i) == null || right.get(i) == null) {
        verdict = null;
      } else if (Values.compare(types.get(i), left.get(i), right.get(i)) != 0) {
        return false;
      }
    }
    return verdict;
  }
}
