package io.anabranch.gateway.exec;

import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Accumulator;
import io.anabranch.model.expr.Aggregate;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Folds rows, or the partial results of shards, into one row for each group: its keys, then its
 * aggregates.
 */
public final class Groups {
  private final Execution execution;
  private final int keyCount;
  private final List<Aggregate> aggregates;
  private final Map<List<Object>, List<Accumulator>> groups;

  public Groups(Execution execution, List<Type> keys, List<Aggregate> aggregates) {
    this.execution = execution;
    this.keyCount = keys.size();
    this.aggregates = aggregates;
    this.groups = new TreeMap<>(RowOrder.ofAll(keys));
    if (keys.isEmpty()) {
      group(List.of());
    }
  }

  /** Adds a row of the keys followed by each aggregate's argument. */
  public void addRow(List<Object> row) {
    List<Accumulator> group = group(row);
    for (int i = 0; i < group.size(); i++) {
      Object argument = row.get(keyCount + i);
      if (argument != null) {
        if (grows(aggregates.get(i))) {
          execution.hold(List.of(argument), "an aggregate");
        }
        group.get(i).add(argument);
      }
    }
  }

  /** Adds a row of the keys followed by each aggregate's state on a shard. */
  public void addPartial(List<Object> row) {
    List<Accumulator> group = group(row);
    for (int i = 0; i < group.size(); i++) {
      Bytes state = (Bytes) row.get(keyCount + i);
      if (grows(aggregates.get(i))) {
        execution.hold(Collections.nCopies(8, state), "an aggregate");
      }
      group.get(i).merge(state);
    }
  }

  public RowSource results() {
    return RowSource.of(
        com.google.common.collect.Iterables.transform(
            groups.entrySet(),
            group -> {
              List<Object> row = new ArrayList<>(group.getKey().subList(0, keyCount));
              group.getValue().forEach(accumulator -> row.add(accumulator.result()));
              return row;
            }));
  }

  private static boolean grows(Aggregate aggregate) {
    return aggregate.distinct() || aggregate.function() == Aggregate.Function.STRING_AGG;
  }

  private List<Accumulator> group(List<Object> row) {
    execution.checkCancelled();
    return groups.computeIfAbsent(
        row,
        _ -> {
          execution.hold(row, "GROUP BY or DISTINCT");
          return aggregates.stream().map(Aggregate::newAccumulator).toList();
        });
  }
}
