package io.anabranch.simulation.story.model;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A statement on the rows of one table, as PostgreSQL runs it with nobody else about. */
public sealed interface Dml {
  /** The rows that it finds, and those that it puts in their place. */
  record Effect(List<Row> found, List<Row> written) {}

  Filter filter();

  String sql(Table table);

  Effect on(Table table, List<Row> rows);

  /** Returns the values that it would store, which must fit even if it finds no row. */
  default List<Row> constants() {
    return List.of();
  }

  /** Returns the columns whose names are in its text. */
  Set<Integer> names(Table table);

  record Select(Filter filter, boolean locks) implements Dml {
    @Override
    public String sql(Table table) {
      return "SELECT %s* FROM "
              .formatted(filter.form() == Filter.Form.JOIN ? table.name() + "." : "")
          + table.name()
          + filter.sql(table, "CROSS JOIN")
          + " ORDER BY "
          + table.names(table.key())
          + (locks
              ? " FOR UPDATE" + (filter.form() == Filter.Form.JOIN ? " OF " + table.name() : "")
              : "");
    }

    @Override
    public Effect on(Table table, List<Row> rows) {
      return new Effect(filter.among(rows), filter.among(rows));
    }

    @Override
    public Set<Integer> names(Table table) {
      return Sets.union(filter.values().keySet(), Set.copyOf(table.key()));
    }
  }

  record Delete(Filter filter) implements Dml {
    @Override
    public String sql(Table table) {
      return "DELETE FROM " + table.name() + filter.sql(table, "USING");
    }

    @Override
    public Effect on(Table table, List<Row> rows) {
      return new Effect(filter.among(rows), List.of());
    }

    @Override
    public Set<Integer> names(Table table) {
      return filter.values().keySet();
    }
  }

  /** Sets a column to a value, or adds the value to it. */
  record Update(Filter filter, int column, @Nullable Long value, boolean adds) implements Dml {
    @Override
    public String sql(Table table) {
      requireNumber(table);
      String name = table.column(column).name();
      return "UPDATE %s SET %s = %s%s"
          .formatted(
              table.name(),
              name,
              adds ? name + " + " + value : Row.literal(value),
              filter.sql(table, "FROM"));
    }

    @Override
    public Effect on(Table table, List<Row> rows) {
      requireNumber(table);
      List<Row> found = filter.among(rows);
      return new Effect(found, found.stream().map(this::change).toList());
    }

    private void requireNumber(Table table) {
      Unmodelled.when(adds && table.column(column).type() == Type.TEXT, "text as a number");
    }

    private Row change(Row row) {
      if (!adds) {
        return row.with(column, value);
      }
      return row.get(column) == null ? row : row.with(column, row.get(column) + value);
    }

    @Override
    public List<Row> constants() {
      return List.of(Row.EMPTY.with(column, value));
    }

    @Override
    public Set<Integer> names(Table table) {
      return Sets.union(filter.values().keySet(), Set.of(column));
    }
  }

  /** Inserts rows. An upsert has one, and gives its last column to the row that has its key. */
  record Insert(int into, List<Integer> columns, List<List<@Nullable Long>> values, boolean upserts)
      implements Dml {
    @Override
    public Filter filter() {
      return Filter.all(into);
    }

    @Override
    public String sql(Table table) {
      String rows =
          values.stream()
              .map(
                  row -> row.stream().map(Row::literal).collect(Collectors.joining(", ", "(", ")")))
              .collect(Collectors.joining(", "));
      String conflict =
          " ON CONFLICT (%s) DO UPDATE SET %2$s = excluded.%2$s"
              .formatted(table.names(table.key()), table.column(columns.getLast()).name());
      return "INSERT INTO %s (%s) VALUES %s%s"
          .formatted(table.name(), table.names(columns), rows, upserts ? conflict : "");
    }

    @Override
    public List<Row> constants() {
      return values.stream()
          .map(given -> {
            Row row = Row.EMPTY;
            for (int i = 0; i < columns.size(); i++) {
              row = row.with(columns.get(i), given.get(i));
            }
            return row;
          })
          .toList();
    }

    @Override
    public Effect on(Table table, List<Row> rows) {
      Table given = Table.of(into, columns.stream().map(table::column).toList(), 0);
      List<Row> whole = constants().stream().map(row -> table.read(row, given)).toList();
      if (upserts && table.violations(whole).isEmpty()) {
        Row proposed = whole.getFirst();
        for (Row row : rows) {
          if (table.keyOf(row).equals(table.keyOf(proposed))) {
            return new Effect(
                List.of(row),
                List.of(row.with(columns.getLast(), proposed.get(columns.getLast()))));
          }
        }
      }
      return new Effect(List.of(), whole);
    }

    @Override
    public Set<Integer> names(Table table) {
      return Sets.union(Set.copyOf(columns), upserts ? Set.copyOf(table.key()) : Set.of());
    }
  }
}
