package io.anabranch.simulation.story.model;

import java.util.List;
import java.util.Optional;

/** A cursor keeps its instant to the last row, and a locking one locks all before the first. */
public final class Cursors {
  private Cursors() {}

  private static Outcome fetch(Connection connection, Transaction.Cursor cursor, State state) {
    Transaction transaction = state.transaction(connection);
    var first = cursor.rows().stream().limit(1).map(cursor.table()::show).toList();
    var rest =
        new Transaction.Cursor(
            cursor.table(), cursor.rows().stream().skip(1).toList(), cursor.locking());
    return new Outcome(
        new Answer.Rows(first),
        state.with(
            connection,
            transaction.reading(transaction.snapshot(), first.isEmpty() ? null : rest)));
  }

  public record Open(Connection connection, Dml.Select select) implements Statement {
    Query query() {
      return new Query(connection, select);
    }

    @Override
    public Action action(State state) {
      Unmodelled.when(
          state.transaction(connection).savepoint() != null, "a savepoint beside a cursor");
      return new Action.Sql(connection, Action.Way.OPEN, select.sql(query().table(state)));
    }

    @Override
    public Optional<String> reads(State state) {
      return query().reads(state);
    }

    @Override
    public List<Outcome> run(State state) {
      var cursor =
          new Transaction.Cursor(
              query().table(state), select.filter().among(query().visible(state)), select.locks());
      return query().run(state).stream()
          .map(outcome ->
              outcome.answer() instanceof Answer.Rows
                  ? fetch(connection, cursor, outcome.state())
                  : outcome)
          .toList();
    }
  }

  public record Fetch(Connection connection) implements Statement {
    @Override
    public Action action(State state) {
      Unmodelled.when(state.transaction(connection).cursor() == null, "no cursor");
      return new Action.Sql(connection, Action.Way.FETCH, "");
    }

    @Override
    public List<Outcome> run(State state) {
      return List.of(fetch(connection, state.transaction(connection).cursor(), state));
    }
  }
}
