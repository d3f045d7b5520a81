package io.anabranch.simulation.story.model;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A lone write that waits for a transaction's lock while something else happens. */
public final class Waiting {
  public static final Answer WAITS = new Answer.Status("waits");
  private static final Answer LOCKED = new Answer.Failed(Answer.LOCKED);

  private Waiting() {}

  /** Sends the write. It cannot be left out afterwards, so the steps to come are tried first. */
  public record Start(Query query, Optional<Step> meanwhile, Control release) implements Step {
    @Override
    public Action action(State state) {
      return new Action.Sql(
          query.connection(), Action.Way.PATIENTLY, query.dml().sql(query.table(state)));
    }

    @Override
    public Optional<String> reads(State state) {
      return query.reads(state);
    }

    @Override
    public List<Outcome> outcomes(State state) {
      Unmodelled.when(state.open().containsKey(query.connection()), "a wait in a transaction");
      Unmodelled.when(
          !query.outcomes(state).stream().allMatch(outcome -> outcome.answer().equals(LOCKED)),
          "a write that need not wait");
      Unmodelled.when(
          query.connection().onBranch() && reads(state).isEmpty(), "a feed that may start again");
      Table table = query.table(state);
      Transaction.Work held = state.transaction(release.connection()).work();
      Unmodelled.when(
          held.locks().contains(Key.removerOf(table.id()))
              && !held.writes().rows(table.id()).isEmpty()
              && !looksLast(query, table),
          "a row that must be told from another with its key");
      for (Outcome middle :
          meanwhile.map(step -> step.outcomes(state)).orElse(List.of(Outcome.done(state)))) {
        var end = new End(query, state, middle.state());
        release.action(middle.state());
        release.outcomes(middle.state()).forEach(last -> end.outcomes(last.state()));
      }
      return List.of(new Outcome(WAITS, state));
    }
  }

  /** Gets the write's answer, once the holder has ended. */
  public record End(Query query, State start, State middle) implements Step {
    @Override
    public Action action(State state) {
      return query.action(start);
    }

    @Override
    public List<Outcome> outcomes(State state) {
      Table old = query.table(start);
      Table now = query.schema(state).tables().get(old.id());
      Optional<String> error = new Prepared.Parsed(query.dml(), old).errorIn(now);
      if (error.isPresent()) {
        return List.of(query.failure(error.get(), state));
      }
      // A statement on a changed table is planned again.
      Stream<State> instants =
          looksLast(query, now)
              ? Stream.of(state)
              : now.equals(old) ? Stream.of(start, middle, state) : Stream.of(middle, state);
      return instants
          .map(query::matches)
          .flatMap(keys -> {
            Unmodelled.when(
                query.dml().filter().form().readsTwice() && !query.matches(state).containsAll(keys),
                "a subquery that keeps an old value");
            return query.run(state, row -> keys.contains(now.keyOf(row))).stream();
          })
          .filter(outcome -> !outcome.answer().equals(LOCKED))
          .toList();
    }
  }

  /** Says whether its instant is after any wait (transactions.md: which rows a write means). */
  static boolean looksLast(Query query, Table table) {
    Filter filter = query.dml().filter();
    return query.dml() instanceof Dml.Insert
        || (filter.form() == Filter.Form.EQUAL
            && filter.values().keySet().containsAll(table.key()));
  }
}
