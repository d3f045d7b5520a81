package io.anabranch.gateway.check;

import io.anabranch.gateway.check.Trial.Written;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The columns that a change computes from others, or whose overlap it ends, and which nothing
 * computes after its swap.
 */
final class Fills {
  private record Fill(Table table, Column column, Set<ColumnId> inputs, String until) {}

  private enum Default {
    NONE,
    CONSTANT,
    VARYING;

    static Default of(Column column) {
      Expr value = column.defaultValue();
      if (value == null) {
        return column.identity() == null ? NONE : VARYING;
      }
      return Exprs.volatility(value) == Volatility.IMMUTABLE ? CONSTANT : VARYING;
    }
  }

  private final List<Fill> all = new ArrayList<>();

  Fills(SchemaChange change) {
    for (TableChange table : change.tables()) {
      if (table instanceof TableChange.Altered altered) {
        Map<ColumnId, Expr> values = altered.rows().valuesById();
        for (Column column : altered.after().visibleColumns()) {
          Expr value =
              altered.before().overlapping().fillOf(column.id()).orElse(values.get(column.id()));
          if (value != null
              && column.generated() == null
              && altered.after().overlapping().fillOf(column.id()).isEmpty()) {
            add(altered, column, value);
          }
        }
      }
    }
  }

  private void add(TableChange.Altered change, Column column, Expr value) {
    // A random value reads the key only to tell rows apart.
    Set<ColumnId> inputs = new HashSet<>(Exprs.columns(Exprs.unseeded(value)));
    for (ColumnId input : List.copyOf(inputs)) {
      Expr generated = change.before().column(input).generated();
      if (generated != null) {
        inputs.addAll(Exprs.columns(generated));
      }
    }
    inputs.remove(column.id());
    if (!inputs.isEmpty()) {
      all.add(
          new Fill(
              change.after(),
              column,
              inputs,
              change.before().overlap() == null ? "swap" : "finish"));
    }
  }

  /** Returns a reason for each filled column that a write leaves behind its inputs. */
  Stream<String> missedBy(Written write) {
    return all.stream()
        .filter(fill -> fill.table().id().equals(write.table().id()))
        .filter(fill -> !write.given().contains(fill.column()))
        .flatMap(fill ->
            Stream.concat(write.given().stream(), defaulted(write, fill.column()))
                .filter(given -> fill.inputs().contains(given.id()))
                .map(given ->
                    "it writes %1$s.%2$s and not %1$s.%3$s, which is filled from it only until the %4$s"
                        .formatted(
                            fill.table().name(),
                            given.name(),
                            fill.column().name(),
                            fill.until())));
  }

  /** Returns the columns to which an insert gives defaults that the filled one's cannot follow. */
  private static Stream<Column> defaulted(Written write, Column filled) {
    return write.table().columns().stream()
        .filter(column -> write.inserts() && Default.of(column).compareTo(Default.of(filled)) > 0);
  }
}
