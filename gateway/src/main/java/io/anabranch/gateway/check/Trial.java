package io.anabranch.gateway.check;

import io.anabranch.base.SqlException;
import io.anabranch.gateway.copy.CopyColumns;
import io.anabranch.gateway.copy.CopyOut;
import io.anabranch.gateway.exec.Defaults;
import io.anabranch.gateway.plan.Planner;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.query.access.AccessPath;
import io.anabranch.query.bind.NaturalMatch;
import io.anabranch.query.bind.ResultColumn;
import io.anabranch.sql.bind.Parameters;
import io.anabranch.sql.syntax.Copy;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a statement does on one schema, as far as its plan says. */
record Trial(
    List<Type> parameters,
    List<ResultColumn> columns,
    List<AccessPath> paths,
    List<Written> writes,
    List<NaturalMatch> matches) {
  /**
   * The columns to which a part of a statement gives values.
   *
   * @param nulls those of them that are sure to get NULL
   * @param byPosition whether it names no columns
   */
  record Written(
      Table table, boolean inserts, List<Column> given, List<Column> nulls, boolean byPosition) {
    /** Returns the columns that get NULL since it does not list them. */
    List<Column> omitted() {
      Set<ColumnId> refilled =
          table
              .overlapping()
              .afterInsertOf(given.stream().map(Column::id).toList(), table)
              .keySet();
      return table.columns().stream()
          .filter(column -> inserts && column.hasNoDefault() && !given.contains(column))
          .filter(column -> !refilled.contains(column.id()))
          .toList();
    }
  }

  /** Throws the error that the statement would get. */
  static Trial of(Statement statement, List<@Nullable Type> types, Schema schema, int shardCount) {
    if (statement instanceof Copy.In copy) {
      Table table = Planner.table(schema, copy.table());
      var written =
          new Written(
              table,
              true,
              CopyColumns.of(table, copy.columns()),
              List.of(),
              copy.columns().isEmpty());
      return new Trial(List.of(), List.of(), List.of(), List.of(written), List.of());
    }
    Planner.Survey survey =
        survey(
            switch (statement) {
              case Copy.QueryOut copy -> copy.query();
              case Copy.TableOut copy -> CopyOut.query(copy, Planner.table(schema, copy.table()));
              default -> statement;
            },
            types,
            schema,
            shardCount);
    List<Written> writes = new ArrayList<>();
    for (Write.OfTable write : survey.writes()) {
      Table table = Planner.table(schema, write.table().name());
      if (write instanceof Write.Update update) {
        writes.add(assigned(table, update.assignments()));
      } else if (write instanceof Write.Insert insert) {
        writes.add(inserted(table, insert, survey.widthOf(insert)));
        if (insert.onConflict() != null) {
          writes.add(assigned(table, insert.onConflict().assignments()));
        }
      }
    }
    return new Trial(
        survey.plan().parameterTypes(),
        Objects.requireNonNullElse(survey.plan().columns(), List.of()),
        survey.plan().tables().paths(),
        writes,
        survey.matches());
  }

  /** A string whose place gives it no type is a text, where a parameter is an error. */
  private static Planner.Survey survey(
      Statement statement, List<@Nullable Type> declared, Schema schema, int shardCount) {
    List<@Nullable Type> types = new ArrayList<>(declared);
    while (true) {
      try {
        return Planner.survey(statement, types, schema, shardCount);
      } catch (SqlException e) {
        types.set(
            IntStream.range(0, types.size())
                .filter(i -> types.get(i) == null)
                .filter(
                    i -> Objects.equals(Parameters.undetermined(i).getMessage(), e.getMessage()))
                .findFirst()
                .orElseThrow(() -> e),
            Type.TEXT);
      }
    }
  }

  private static Written inserted(Table table, Write.Insert insert, int width) {
    List<Column> targets = Defaults.columns(table, insert.columns());
    List<List<Term>> rows =
        insert.rows() instanceof Write.Values values
            ? values.rows()
            : List.of(Collections.nCopies(width, new Term.Parameter(0)));
    List<Column> given = new ArrayList<>();
    List<Column> nulls = new ArrayList<>();
    for (int i = 0; i < width; i++) {
      int position = i;
      Column column = targets.get(i);
      if (rows.stream().anyMatch(row -> !(row.get(position) instanceof Term.Default))) {
        given.add(column);
      }
      if (rows.stream().anyMatch(row -> isNull(row.get(position), column))) {
        nulls.add(column);
      }
    }
    return new Written(table, true, given, nulls, insert.columns().isEmpty());
  }

  private static Written assigned(Table table, List<Write.Assignment> assignments) {
    return new Written(
        table,
        false,
        assignments.stream().map(set -> table.column(set.column())).toList(),
        assignments.stream()
            .filter(set -> isNull(set.value(), table.column(set.column())))
            .map(set -> table.column(set.column()))
            .toList(),
        false);
  }

  private static boolean isNull(Term value, Column column) {
    return value instanceof Term.Cast cast
        ? isNull(cast.operand(), column)
        : value instanceof Term.Null || (value instanceof Term.Default && column.hasNoDefault());
  }
}
