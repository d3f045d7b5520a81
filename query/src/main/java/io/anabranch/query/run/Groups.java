package io.anabranch.query.run;

import com.google.common.collect.Iterables;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Folds rows into one for each group: its keys, the number of its grouping set, and its aggregates.
 * Once memory is full, the rows of any further group are sorted on disk, and folded one group at a
 * time.
 *
 * @param sets the positions of the keys that each grouping set has. The others are NULL in it.
 */
public record Groups(Input input, List<Formula> keys, List<Set<Integer>> sets, List<FoldCall> calls)
    implements Relation {
  @Override
  public RowSource open(Execution execution) {
    var room = new Room(execution);
    Map<List<Object>, List<Fold.State>> groups = new TreeMap<>(RowOrder.ofAll(keyTypes()));
    for (int set = 0; set < sets.size(); set++) {
      if (sets.get(set).isEmpty()) {
        groups.put(keyIn(set, List.of()), start(execution, room));
      }
    }
    Overflow overflow = null;
    try (RowSource rows = input.loading(execution)) {
      while (rows.next() != null) {
        List<Object> values = Formula.evaluate(keys, execution);
        for (int set = 0; set < sets.size(); set++) {
          List<Object> key = keyIn(set, values);
          List<Fold.State> states = groups.get(key);
          if (states == null && overflow != null) {
            overflow.add(key);
            continue;
          }
          if (states == null) {
            states = start(execution, room);
            groups.put(key, states);
            overflow =
                room.tryHold(RowLists.concat(key, RowLists.nulls(calls.size())))
                    ? null
                    : new Overflow(this, execution);
          }
          for (int i = 0; i < calls.size(); i++) {
            calls.get(i).addTo(states.get(i), execution);
          }
        }
      }
    }
    RowSource held =
        RowSource.of(
            Iterables.transform(
                groups.entrySet(), group -> result(group.getKey(), group.getValue())));
    if (overflow == null) {
      return held.onClose(room::close);
    }
    RowSource rest = overflow.groups();
    return rest.feeding(RowSource.concat(List.of(() -> held, () -> rest))).onClose(room::close);
  }

  List<Type> keyTypes() {
    return Stream.concat(keys.stream().map(Formula::type), Stream.of(Type.INTEGER)).toList();
  }

  List<Fold.State> start(Execution execution, Room room) {
    return calls.stream().map(call -> call.fold().start(execution, room)).toList();
  }

  static List<Object> result(List<Object> key, List<Fold.State> states) {
    List<Object> row = new ArrayList<>(key);
    states.forEach(state -> row.add(state.result()));
    return row;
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
