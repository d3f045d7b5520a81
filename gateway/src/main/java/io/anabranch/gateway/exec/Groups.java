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
 * aggregates, then its ordered aggregates.
 */
public final class Groups {
  private record Group(List<Accumulator> accumulators, List<List<List<Object>>> gathered) {}

  private final Execution execution;
  private final int keyCount;
  private final List<Aggregate> aggregates;
  private final List<OrderedAggregate> ordered;
  private final Map<List<Object>, Group> groups;

  public Groups(
      Execution execution,
      List<Type> keys,
      List<Aggregate> aggregates,
      List<OrderedAggregate> ordered) {
    this.ordered = ordered;
    this.execution = execution;
    this.keyCount = keys.size();
    this.aggregates = aggregates;
    this.groups = new TreeMap<>(RowOrder.ofAll(keys));
    if (keys.isEmpty()) {
      group(List.of());
    }
  }

  /**
   * Adds a row of the keys followed by each aggregate's argument. Its source is in the registers.
   */
  public void addRow(List<Object> row) {
    Group whole = group(row);
    for (int i = 0; i < ordered.size(); i++) {
      ordered.get(i).gather(whole.gathered().get(i), execution);
    }
    List<Accumulator> group = whole.accumulators();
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
    List<Accumulator> group = group(row).accumulators();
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
              group.getValue().accumulators().forEach(accumulator -> row.add(accumulator.result()));
              for (int i = 0; i < ordered.size(); i++) {
                row.add(ordered.get(i).result(group.getValue().gathered().get(i), execution));
              }
              return row;
            }));
  }

  private static boolean grows(Aggregate aggregate) {
    return aggregate.distinct() || aggregate.function() == Aggregate.Function.STRING_AGG;
  }

  private Group group(List<Object> row) {
    execution.checkCancelled();
    return groups.computeIfAbsent(
        row,
        _ -> {
          execution.hold(row, "GROUP BY or DISTINCT");
          return new Group(
              aggregates.stream().map(Aggregate::newAccumulator).toList(),
              ordered.stream().<List<List<Object>>>map(_ -> new ArrayList<>()).toList());
        });
  }
}
