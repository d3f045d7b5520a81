package io.anabranch.simulation.story.model;

import java.util.List;

/** Begins or ends a transaction, or a part of one. */
public record Control(Connection connection, Kind kind) implements Statement {
  public enum Kind {
    BEGIN("BEGIN"),
    BEGIN_REPEATABLE("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY"),
    SAVEPOINT("SAVEPOINT s"),
    ROLLBACK_TO("ROLLBACK TO s"),
    COMMIT("COMMIT"),
    ROLLBACK("ROLLBACK");

    private final String sql;

    Kind(String sql) {
      this.sql = sql;
    }
  }

  @Override
  public Action action(State state) {
    Unmodelled.when(!state.databases().contains(connection.database()), "no such branch");
    Transaction transaction = state.open().get(connection);
    boolean begins = kind == Kind.BEGIN || kind == Kind.BEGIN_REPEATABLE;
    Unmodelled.when(begins != (transaction == null), "out of place");
    if (kind == Kind.SAVEPOINT || kind == Kind.ROLLBACK_TO) {
      Unmodelled.when(
          transaction.cursor() != null || !transaction.used(),
          "a savepoint beside a cursor, or of nothing");
    }
    return new Action.Sql(connection, kind.sql);
  }

  @Override
  public List<Outcome> run(State state) {
    Transaction transaction = state.open().get(connection);
    return switch (kind) {
      case BEGIN, BEGIN_REPEATABLE -> goOn(state, Transaction.begin(kind == Kind.BEGIN_REPEATABLE));
      case SAVEPOINT -> goOn(state, transaction.saving(transaction.work()));
      case ROLLBACK_TO ->
          goOn(
              state,
              transaction.having(
                  transaction
                      .work()
                      .backTo(Unmodelled.ifNull(transaction.savepoint(), "no savepoint"))));
      case ROLLBACK -> List.of(Outcome.done(state.ended(connection)));
      case COMMIT -> {
        State after =
            state.ended(connection).commit(connection.database(), transaction.work().net());
        boolean valid =
            after.production().schema().tables().values().stream()
                .allMatch(table -> table.admitsAll(after.production().rows(table.id())));
        yield List.of(valid ? Outcome.done(after) : failure(Answer.OVERTAKEN, state));
      }
    };
  }

  private List<Outcome> goOn(State state, Transaction transaction) {
    return List.of(Outcome.done(state.with(connection, transaction)));
  }

  @Override
  public List<Outcome> whenDoomed(State state) {
    return switch (kind) {
      case COMMIT -> List.of(failure(Answer.OVERTAKEN, state));
      case ROLLBACK -> run(state);
      default -> throw new Unmodelled("a savepoint in a failed transaction");
    };
  }
}
