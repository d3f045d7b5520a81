package io.anabranch.gateway.exec;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.session.Draws;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.SequenceCalls;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.Counter;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.sql.bind.Binder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Gives a column its value in a row that names none. */
public final class Defaults {
  /** The definitions by which one run draws. */
  private record Sequences(UnaryOperator<Counter> newest, Map<Counter, Counter> known) {
    Sequences(UnaryOperator<Counter> newest) {
      this(newest, new HashMap<>());
    }

    Counter of(Counter planned) {
      return known.computeIfAbsent(planned, newest);
    }
  }

  private Defaults() {}

  /** Returns the default. A generated column's is NULL, since the shard computes it. */
  public static Expr of(Column column, Schema schema, ParameterSlots slots) {
    if (column.identity() != null) {
      return drawn(column.type(), database -> Counter.of(database, column), slots);
    }
    return SequenceCalls.replace(
        stored(column),
        call -> {
          Sequence sequence = schema.find(Sequence.class, SequenceCalls.nameIn(call)).orElseThrow();
          return drawn(Type.BIGINT, database -> Counter.of(database, sequence, schema), slots);
        });
  }

  private static Expr drawn(
      Type type, Function<DatabaseId, Counter> counter, ParameterSlots slots) {
    Map<DatabaseId, Counter> known = new ConcurrentHashMap<>(1);
    return slots.computed(
        type,
        execution -> {
          Session session = Exchange.of(execution).session();
          OptionalLong seeded = session.work().seeds().draw(counter);
          if (seeded.isPresent()) {
            return seeded.getAsLong();
          }
          Counter planned = known.computeIfAbsent(session.databaseId(), counter);
          Sequences sequences =
              execution.once(
                  Sequences.class,
                  Sequences.class,
                  () -> new Sequences(each -> session.draws().newest(each, false)));
          return requireWithin(planned, session.draws().next(sequences.of(planned)));
        });
  }

  /** An identity may have been widened since the plan, whose rows still have the earlier type. */
  private static long requireWithin(Counter planned, long value) {
    if (!planned.isSequence() && value > planned.range().maximum()) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access due to a concurrent schema change",
          "Column \"" + planned.name() + "\" now has values that its earlier type cannot hold.",
          "Run the transaction again.");
    }
    return value;
  }

  /** Has a run's further rows draw from its sequences and identities as they are now. */
  public static void renewSequences(Execution execution) {
    Draws draws = Exchange.of(execution).session().draws();
    var _ = execution.forget(Sequences.class, Sequences.class);
    var _ =
        execution.once(
            Sequences.class,
            Sequences.class,
            () -> new Sequences(planned -> draws.newest(planned, true)));
  }

  /** Returns the default of a column that is not counted, which a shard can compute. */
  public static Expr stored(Column column) {
    return column.defaultValue() == null
        ? new Expr.Constant(column.type(), null)
        : Binder.assign(column.defaultValue(), column);
  }

  /** Returns the named columns, or all if none are named. */
  public static List<Column> columns(Table table, List<String> names) {
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (!seen.add(table.findColumn(name).map(Column::name).orElse(name))) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
    }
    return names.isEmpty() ? table.visibleColumns() : names.stream().map(table::column).toList();
  }
}
