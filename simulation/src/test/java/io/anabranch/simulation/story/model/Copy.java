package io.anabranch.simulation.story.model;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Sends the rows of an insert by {@code COPY}. */
public record Copy(Connection connection, Dml.Insert insert) implements Statement {
  private Query query() {
    return new Query(connection, insert);
  }

  @Override
  public Action action(State state) {
    Table table = query().table(state);
    String rows =
        insert.values().stream()
            .map(row -> row.stream().map(String::valueOf).collect(Collectors.joining(",")))
            .collect(Collectors.joining(" "));
    return new Action.Sql(
        connection,
        Action.Way.COPY,
        "COPY %s (%s) FROM STDIN (FORMAT csv, NULL 'null'); %s"
            .formatted(table.name(), table.names(insert.columns()), rows));
  }

  @Override
  public Optional<String> reads(State state) {
    return query().reads(state);
  }

  @Override
  public List<Outcome> run(State state) {
    return query().run(state);
  }
}
