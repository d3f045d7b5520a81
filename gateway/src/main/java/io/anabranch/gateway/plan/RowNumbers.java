package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.gateway.exec.Formula;
import io.anabranch.gateway.exec.Relation;
import io.anabranch.gateway.exec.RowOrder;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.type.Type;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans row_number(), the one window function that clients use on the system catalogs. */
final class RowNumbers {
  private RowNumbers() {}

  /** The relation is planned when it is asked for, by when the joins have their conditions. */
  static Supplier<Relation> plan(List<Term.Window> windows, Names names, Joins joins) {
    if (windows.isEmpty()) {
      return joins::plan;
    }
    Term.Window window = windows.getFirst();
    if (windows.size() > 1 || !window.call().equals(Term.Call.of("row_number", List.of()))) {
      throw SqlException.unsupported("any window function but one row_number()");
    }
    List<Expr.Parameter> registers = joins.registers();
    List<Expr> values = new ArrayList<>(registers);
    List<RowOrder.Key> keys = new ArrayList<>();
    Stream.concat(
            window.partitionBy().stream().map(term -> new Query.SortKey(term, false, false)),
            window.orderBy().stream())
        .forEach(key -> {
          values.add(names.binder().bind(key.value()));
          keys.add(
              new RowOrder.Key(
                  values.size() - 1, values.getLast().type(), key.descending(), key.nullsFirst()));
        });
    Expr.Parameter number = names.planning.slots.register(Type.BIGINT);
    names.supply(window, number);
    int partitionKeys = window.partitionBy().size();
    return () -> numbered(joins.plan(), registers, values, keys, partitionKeys, number);
  }

  private static Relation numbered(
      Relation input,
      List<Expr.Parameter> registers,
      List<Expr> values,
      List<RowOrder.Key> keys,
      int partitionKeys,
      Expr.Parameter number) {
    List<Formula> formulas = Formula.all(values);
    RowOrder partition = new RowOrder(keys.subList(0, partitionKeys));
    Relation sorted =
        Relations.finish(
            execution -> input.open(execution).map(_ -> Formula.evaluate(formulas, execution)),
            false,
            values.stream().map(Expr::type).toList(),
            new RowOrder(keys),
            new Paging(null, null));
    return execution ->
        sorted
            .open(execution)
            .map(
                new UnaryOperator<>() {
                  private @Nullable List<Object> previous;
                  private long count;

                  @Override
                  public List<Object> apply(List<Object> row) {
                    count =
                        previous != null && partition.compare(previous, row) == 0 ? count + 1 : 1;
                    previous = row;
                    execution.load(registers, row);
                    execution.load(List.of(number), List.of(count));
                    return row;
                  }
                });
  }
}
