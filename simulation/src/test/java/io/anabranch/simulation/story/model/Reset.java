package io.anabranch.simulation.story.model;

import java.util.Collection;
import java.util.List;

/** Discards a branch's own writes in one table. */
public record Reset(String name, int table) implements Step {
  @Override
  public Action action(State state) {
    return new Action.Command(
        Action.Verb.RESET, name, List.of(state.schema(name).table(table).name()));
  }

  @Override
  public List<Outcome> outcomes(State state) {
    return of(name, List.of(table), state);
  }

  static List<Outcome> of(String name, Collection<Integer> tables, State state) {
    Writes own = state.branch(name).own();
    for (int table : tables) {
      own = own.without(table);
    }
    return List.of(
        Outcome.done(
            state
                .with(name, state.branch(name).owning(own))
                .eachTransaction(name, open -> across(open, tables))));
  }

  /**
   * One that has used such a table fails if it writes. The model does not know what it has read.
   */
  private static Transaction across(Transaction open, Collection<Integer> tables) {
    if (open.repeatable()) {
      return open;
    }
    boolean wrote = tables.stream().anyMatch(open.work().writes()::touches);
    return open.barredFrom(tables.stream().filter(open.work()::touches).toList())
        .atLeast(wrote ? Transaction.Fate.DOOMED : Transaction.Fate.SHAKEN);
  }
}
