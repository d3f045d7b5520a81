package io.anabranch.query.run;

import com.google.common.collect.Iterables;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Folds rows into one for each group: its keys, the number of its grouping set, and its aggregates.
 *
 * @param sets the positions of the keys that each grouping set has. The others are NULL in it.
 */
public record Groups(Input input, List<Formula> keys, List<Set<Integer>> sets, List<FoldCall> calls)
    implements Relation {
  @Override
  public RowSource open(Execution execution) {
    var room = new Room(execution);
    Map<List<Object>, List<Fold.State>> groups =
        new TreeMap<>(
            RowOrder.ofAll(
                Stream.concat(keys.stream().map(Formula::type), Stream.of(Type.INTEGER)).toList()));
    Function<List<Object>, List<Fold.State>> begin =
        key -> {
          room.hold(RowLists.concat(key, RowLists.nulls(calls.size())), "GROUP BY");
          return calls.stream().map(call -> call.fold().start(execution, room)).toList();
        };
    for (int set = 0; set < sets.size(); set++) {
      if (sets.get(set).isEmpty()) {
        groups.computeIfAbsent(keyIn(set, List.of()), begin);
      }
    }
    input
        .loading(execution)
        .drain(_ -> {
          List<Object> values = Formula.evaluate(keys, execution);
          for (int set = 0; set < sets.size(); set++) {
            List<Fold.State> states = groups.computeIfAbsent(keyIn(set, values), begin);
            for (int i = 0; i < calls.size(); i++) {
              calls.get(i).addTo(states.get(i), execution);
            }
          }
        });
    return RowSource.of(
            Iterables.transform(
                groups.entrySet(),
                group -> {
                  List<Object> row = new ArrayList<>(group.getKey());
                  group.getValue().forEach(state -> row.add(state.result()));
                  return row;
                }))
        .onClose(room::close);
  }

  private List<Object> keyIn(int set, List<Object> values) {
    Object[] key = new Object[keys.size() + 1];
    for (int position : sets.get(set)) {
      key[position] = values.get(position);
    }
    key[keys.size()] = (long) set;
    return Arrays.asList(key);
  }
}
