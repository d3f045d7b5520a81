package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.plan.Planned;
import io.anabranch.gateway.session.Session;
import io.anabranch.gateway.wire.OutdatedStatement;
import io.anabranch.model.type.Type;
import io.anabranch.query.bind.Positions;
import io.anabranch.query.bind.ResultColumn;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.RowOrder;
import io.anabranch.query.run.RowSource;
import io.anabranch.query.run.Sorter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the rows of a statement that was planned again into the columns that were described before.
 * Each prepared statement has its own.
 */
final class Reshaper {
  private record Source(ResultColumn column, int position, ExactConversion conversion) {}

  /**
   * Drivers prepare nothing again for the error that a value does not fit, and would get it for
   * ever. So the next such value gives the error that they do know.
   */
  private boolean reportedMisfit;

  private Positions describedPositions = new Positions();

  private final ConversionZones zones;

  Reshaper(ConversionZones zones) {
    this.zones = zones;
  }

  void noteDescribed(Positions positions) {
    describedPositions = positions;
  }

  /** An alias may come to name another column, while the result's columns stay as they were. */
  void requireSameAliases(Planned plan) {
    if (!plan.positions().keepsAliases(describedPositions)) {
      throw OutdatedStatement.error("A list of aliases now names other columns under *.");
    }
  }

  /** An enum is sent as its text, and the version that was described may lack a newer value. */
  static List<ResultColumn> withEnumsAsText(List<ResultColumn> described) {
    return described.stream()
        .map(column ->
            column.type().scalar().isEnum()
                ? new ResultColumn(
                    column.name(),
                    column.type().isArray() ? Type.TEXT.array() : Type.TEXT,
                    column.origin(),
                    column.place())
                : column)
        .toList();
  }

  /** Fails unless each described column can be given, and returns what gives them. */
  BiFunction<RowSource, Execution, RowSource> reshaping(
      Planned plan, List<ResultColumn> described, Session session) {
    List<ResultColumn> now = Objects.requireNonNull(plan.columns());
    List<Source> sources =
        described.stream()
            .map(column -> {
              int position = find(now, column, described);
              requireOwnName(now, column, described);
              zones.requireForResult(column, now.get(position).type(), plan, session);
              return new Source(
                  column, position, ExactConversion.of(now.get(position).type(), column.type()));
            })
            .toList();
    if (plan.returnsDeleted() && sources.size() < now.size()) {
      throw OutdatedStatement.error(
          "It would delete the values of a new column, and not return them.");
    }
    // With the same columns in the same order, the client gets what a new statement would.
    if (!plan.positions().keeps(describedPositions)
        && !sources.stream()
            .map(Source::position)
            .toList()
            .equals(IntStream.range(0, now.size()).boxed().toList())) {
      throw OutdatedStatement.error(
          "The columns under * have changed, and with them the rows or their order.");
    }
    return (rows, execution) -> reshape(rows, sources, plan, execution);
  }

  private RowSource reshape(
      RowSource rows, List<Source> sources, Planned plan, Execution execution) {
    // A driver runs the statement again after that error, so no row may have gone out before it.
    boolean buffered = reportedMisfit;
    RowSource reshaped =
        rows.map(row -> {
          Object[] values = new Object[sources.size()];
          Arrays.setAll(values, i -> convert(sources.get(i), row, execution, buffered));
          return Arrays.asList(values);
        });
    // A query that locks is read whole in any case.
    return buffered && plan.effect() != Planned.Effect.LOCKS
        ? Sorter.sort(
            execution,
            reshaped,
            sources.stream().map(source -> source.column().type()).toList(),
            RowOrder.NONE,
            Long.MAX_VALUE)
        : reshaped;
  }

  private @Nullable Object convert(
      Source source, List<Object> row, Execution execution, boolean giveUp) {
    try {
      return source.conversion().apply(row.get(source.position()), execution.environment());
    } catch (SqlException e) {
      reportedMisfit = !giveUp;
      String problem =
          "value of column \"%s\" no longer fits type %s, as which this statement was described"
              .formatted(source.column().name(), source.column().type().sqlName());
      throw giveUp
          ? OutdatedStatement.error("A " + problem + ".")
          : new SqlException(
              SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
              "a " + problem,
              e.getMessage(),
              "The schema has changed. Prepare the statement again.");
    }
  }

  private static int find(
      List<ResultColumn> now, ResultColumn wanted, List<ResultColumn> described) {
    return IntStream.range(0, now.size())
        .filter(i -> isSame(now.get(i), wanted))
        .findFirst()
        .orElseGet(() -> now.indexOf(successor(now, wanted, described)));
  }

  /** A column that is gone gives way only to a new one of its name, in the same item of FROM. */
  private static ResultColumn successor(
      List<ResultColumn> now, ResultColumn gone, List<ResultColumn> described) {
    List<ResultColumn> added = namesakes(gone, now, described);
    if (added.size() != 1 || namesakes(gone, described, now).size() != 1) {
      throw OutdatedStatement.error("Column \"" + gone.name() + "\" was dropped.");
    }
    return added.getFirst();
  }

  private static List<ResultColumn> namesakes(
      ResultColumn of, List<ResultColumn> among, List<ResultColumn> without) {
    return among.stream()
        .filter(column -> takesPlaceOf(column, of) && pathToTable(column).equals(pathToTable(of)))
        .filter(column -> without.stream().noneMatch(other -> isSame(column, other)))
        .toList();
  }

  /** A table that its transaction creates has no ids yet, so a position ends the column's path. */
  private static List<Integer> pathToTable(ResultColumn column) {
    ResultColumn.Place place = Objects.requireNonNull(column.place());
    return place.items().subList(0, place.items().size() - (place.column() == null ? 1 : 0));
  }

  /** A client would read one column by that name, and write another. */
  private static void requireOwnName(
      List<ResultColumn> now, ResultColumn wanted, List<ResultColumn> described) {
    boolean renamed =
        now.stream()
            .anyMatch(column -> isSame(column, wanted) && !column.name().equals(wanted.name()));
    if (renamed
        && now.stream()
            .anyMatch(column ->
                takesPlaceOf(column, wanted)
                    && described.stream()
                        .noneMatch(other ->
                            isSame(column, other) && other.name().equals(column.name())))) {
      throw OutdatedStatement.error("Another column is now named \"" + wanted.name() + "\".");
    }
  }

  private static boolean isSame(ResultColumn column, ResultColumn other) {
    return Objects.equals(column.place(), other.place())
        && (column.place() != null || column.name().equals(other.name()));
  }

  private static boolean takesPlaceOf(ResultColumn column, ResultColumn gone) {
    return column.name().equals(gone.name())
        && column.place() != null
        && gone.place() != null
        && column.place().items().getFirst().equals(gone.place().items().getFirst());
  }
}
