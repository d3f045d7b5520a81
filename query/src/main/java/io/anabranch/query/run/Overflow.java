package io.anabranch.query.run;

import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the groups that found no room in memory. Each is kept as its key, its number, and for
 * each aggregate whether it passes the filter and then its arguments.
 */
final class Overflow {
  private final Groups grouping;
  private final Execution execution;
  private final int keyWidth;
  private final Sorter sorter;
  private long count;

  Overflow(Groups grouping, Execution execution) {
    this.grouping = grouping;
    this.execution = execution;
    List<Type> types = new ArrayList<>(grouping.keyTypes());
    keyWidth = types.size();
    // The number keeps a group's rows in the order in which they came.
    types.add(Type.BIGINT);
    RowOrder order = RowOrder.ofAll(List.copyOf(types));
    for (FoldCall call : grouping.calls()) {
      types.add(Type.BOOLEAN);
      call.arguments().forEach(argument -> types.add(argument.type()));
    }
    sorter = new Sorter(execution, types, order, Paging.ALL);
  }

  /** Adds the row that is in the registers. */
  void add(List<Object> key) {
    List<Object> row = new ArrayList<>(key);
    row.add(count++);
    long bytes = 0;
    for (FoldCall call : grouping.calls()) {
      boolean passes = call.filter().holds(execution);
      List<Object> arguments =
          passes
              ? Formula.evaluate(call.arguments(), execution)
              : RowLists.nulls(call.arguments().size());
      bytes += RowSizes.of(arguments) / 2;
      execution.makeRoomForRow(bytes);
      row.add(passes);
      row.addAll(arguments);
    }
    sorter.add(row);
  }

  RowSource groups() {
    RowSource sorted = sorter.finish();
    RowOrder keys = RowOrder.ofAll(grouping.keyTypes());
    var room = new Room(execution);
    return sorted
        .feeding(
            new RowSource() {
              private @Nullable List<Object> ahead = sorted.next();

              @Override
              public @Nullable List<Object> next() {
                List<Object> first = ahead;
                if (first == null) {
                  return null;
                }
                room.clear();
                List<Fold.State> states = grouping.start(execution, room);
                for (; ahead != null && keys.compare(first, ahead) == 0; ahead = sorted.next()) {
                  fold(ahead, states);
                }
                return Groups.result(first.subList(0, keyWidth), states);
              }
            })
        .onClose(room::close);
  }

  private void fold(List<Object> row, List<Fold.State> states) {
    execution.checkCancelled();
    int at = keyWidth + 1;
    for (int i = 0; i < states.size(); i++) {
      int end = at + 1 + grouping.calls().get(i).arguments().size();
      if (Boolean.TRUE.equals(row.get(at))) {
        states.get(i).add(row.subList(at + 1, end));
      }
      at = end;
    }
  }
}
