package io.anabranch.simulation.story.model;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prepared statements and merges (clients.md). */
public final class Prepared {
  private Prepared() {}

  /** A statement, and its table as it was described to the client. */
  record Parsed(Dml dml, Table described) {
    /** Returns the SQLSTATE that its text now gets for a name that is gone. */
    Optional<String> errorIn(@Nullable Table now) {
      boolean goesByKey =
          dml.filter().form().readsTwice()
              || (dml instanceof Dml.Insert insert && insert.upserts());
      if (now == null || !now.name().equals(described.name())) {
        return Optional.of("42P01");
      }
      if (Sets.union(dml.names(described), goesByKey ? Set.copyOf(described.key()) : Set.of())
          .stream()
          .anyMatch(id ->
              !now.columns().containsKey(id)
                  || !now.column(id).name().equals(described.column(id).name()))) {
        return Optional.of("42703");
      }
      Unmodelled.when(
          goesByKey && !now.key().equals(described.key()), "an upsert or a join by an old key");
      return Optional.empty();
    }
  }

  public record Prepare(Connection connection, Dml dml) implements Step {
    @Override
    public Action action(State state) {
      return new Action.Sql(
          connection, Action.Way.PREPARE, dml.sql(new Query(connection, dml).table(state)));
    }

    @Override
    public List<Outcome> outcomes(State state) {
      Table table = new Query(connection, dml).table(state);
      Unmodelled.when(state.open().containsKey(connection), "preparing in a transaction");
      Unmodelled.when(!dml.constants().stream().allMatch(table::holdsValuesOf), "a bad parameter");
      return List.of(
          Outcome.done(state.preparing(state.prepared().plus(connection, new Parsed(dml, table)))));
    }
  }

  public record Execute(Connection connection) implements Statement {
    @Override
    public Action action(State state) {
      Unmodelled.when(!state.prepared().containsKey(connection), "nothing is prepared");
      return new Action.Sql(connection, Action.Way.EXECUTE, "");
    }

    @Override
    public Optional<String> reads(State state) {
      return state.live(connection.database());
    }

    @Override
    public List<Outcome> run(State state) {
      Dml dml = state.prepared().get(connection).dml();
      Table described = state.prepared().get(connection).described();
      var query = new Query(connection, dml);
      Table now = query.schema(state).tables().get(described.id());
      Optional<String> error = state.prepared().get(connection).errorIn(now);
      if (error.isPresent()) {
        return List.of(failure(error.get(), state));
      }
      if (!(dml instanceof Dml.Select)) {
        return query.run(state);
      }
      if (!now.columns().keySet().containsAll(described.columns().keySet())) {
        // If it also meets a lock, either error may come first.
        var others =
            query.run(state).stream().filter(each -> each.answer() instanceof Answer.Failed);
        return Stream.concat(Stream.of(failure("0A000", state)), others).toList();
      }
      List<Row> rows = dml.filter().among(query.visible(state));
      Table sorted = now.keyed(described.key());
      Unmodelled.when(!sorted.violations(rows).equals(now.violations(rows)), "an order with ties");
      var shown =
          new Answer.Rows(rows.stream().sorted(sorted.order()).map(described::show).toList());
      boolean fit = rows.stream().allMatch(described::holdsValuesOf);
      return query.run(state).stream()
          .flatMap(outcome ->
              !(outcome.answer() instanceof Answer.Rows)
                  ? Stream.of(outcome)
                  : fit
                      ? Stream.of(new Outcome(shown, outcome.state()))
                      : Stream.of(failure(Answer.OUT_OF_RANGE, state), failure("0A000", state)))
          .toList();
    }
  }
}
