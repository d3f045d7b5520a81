package io.anabranch.simulation.story.model;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Sends a statement on rows as text. */
public record Query(Connection connection, Dml dml) implements Statement {
  @Override
  public Action action(State state) {
    return new Action.Sql(connection, dml.sql(table(state)));
  }

  @Override
  public Optional<String> reads(State state) {
    return state.live(connection.database());
  }

  Table table(State state) {
    return schema(state).table(dml.filter().table());
  }

  Schema schema(State state) {
    return seen(state).schema(connection.database());
  }

  private State seen(State state) {
    Transaction transaction = state.open().get(connection);
    return transaction == null ? state : Objects.requireNonNullElse(transaction.snapshot(), state);
  }

  private Transaction transaction(State state) {
    return state.open().getOrDefault(connection, Transaction.begin(false));
  }

  /** Returns all the rows of its table that its transaction sees. */
  List<Row> visible(State state) {
    Table table = table(state);
    return transaction(state)
        .work()
        .net()
        .over(table, seen(state).committed(connection.database(), table.id()));
  }

  Set<Key> matches(State state) {
    return dml.filter().among(visible(state)).stream()
        .map(table(state)::keyOf)
        .collect(Collectors.toSet());
  }

  @Override
  public List<Outcome> run(State state) {
    return run(state, _ -> true);
  }

  /** A statement that has waited means only the rows that it found at its instant. */
  List<Outcome> run(State state, Predicate<Row> meant) {
    Table table = table(state);
    Transaction transaction = transaction(state);
    List<Row> visible = visible(state);
    Dml.Effect effect = dml.on(table, visible.stream().filter(meant).toList());
    Answer answer =
        dml instanceof Dml.Select
            ? new Answer.Rows(effect.found().stream().map(table::show).toList())
            : new Answer.Count(Math.max(effect.found().size(), effect.written().size()));
    if (dml instanceof Dml.Select select && !select.locks()) {
      State at = transaction.repeatable() ? seen(state).withoutClients() : null;
      boolean alone = !state.open().containsKey(connection);
      return List.of(
          new Outcome(
              answer,
              alone
                  ? state
                  : state.with(connection, transaction.reading(at, transaction.cursor()))));
    }
    Unmodelled.when(transaction.repeatable(), "a write at REPEATABLE READ");
    return new Write(this, state, transaction, visible, effect).outcomes(answer);
  }
}
