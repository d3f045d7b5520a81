package io.anabranch.gateway.exec;

import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.expr.Steps;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.Overlap;
import io.anabranch.model.schema.Table;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Gives a new row the values of its table's {@link Overlap}. Only the gateway knows which columns
 * an insert gave. For an update the shard does it. Any thread.
 */
public final class Refills {
  private static final Refills NONE = new Refills(new Layout(List.of(), List.of()), Map.of());

  private final RowCodec codec;
  private final Map<Integer, Evaluator> byPosition = new TreeMap<>();

  private Refills(Layout layout, Map<ColumnId, Expr> values) {
    codec = new RowCodec(layout);
    values.forEach((column, value) ->
        byPosition.put(RowCodec.fieldOf(layout, column), Evaluator.compile(value, layout)));
  }

  public static Refills of(Table table, List<Column> given) {
    return table.overlapping().fills().isEmpty()
        ? NONE
        : new Refills(
            table.layout(),
            table.overlapping().afterInsertOf(given.stream().map(Column::id).toList(), table));
  }

  /** Changes a whole row, which has its defaults, and returns it. */
  public List<Object> applyTo(List<Object> row) {
    if (!byPosition.isEmpty()) {
      Bytes given = codec.encode(row);
      Frame frame = new Frame(codec.layout()).counting(Steps.boundedForEachRow()).row(given);
      byPosition.forEach((position, value) -> row.set(position, value.evaluate(frame)));
    }
    return row;
  }
}
