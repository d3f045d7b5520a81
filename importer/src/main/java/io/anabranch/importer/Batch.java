package io.anabranch.importer;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The changes of a stretch of the source's log. With no foreign keys, tables need no order. */
final class Batch {
  /**
   * How the stream shows a table.
   *
   * @param places where each stored column is in the stream's rows
   * @param key the places of the identifying columns among the stored ones; none if all identify
   */
  record Shape(SourceTable table, List<Integer> places, List<Integer> key) {
    /** Fails if the table had other columns then, which DDL has taken back since. */
    static Shape of(SourceTable table, PgOutput.Relation relation) {
      List<String> stored = table.stored().stream().map(SourceTable.Column::bareName).toList();
      List<String> key =
          relation.isFullIdentity()
              ? table.stored().stream()
                  .filter(column -> table.key().contains(column.name()))
                  .map(SourceTable.Column::bareName)
                  .toList()
              : relation.identity();
      if (!relation.columns().containsAll(stored) || !stored.containsAll(key)) {
        throw new NetChanges.Diverged(table);
      }
      return new Shape(
          table,
          stored.stream().map(relation.columns()::indexOf).toList(),
          key.stream().map(stored::indexOf).toList());
    }

    private @Nullable Row row(@Nullable List<@Nullable String> values) {
      return values == null ? null : new Row(values).pick(places);
    }
  }

  /** It stays in the source's log even if its row is mended, so only a new copy gets past it. */
  private static final Pattern REFUSED_VALUE = Pattern.compile("2[23]...|0A000|5400[01]");

  private static final int WEIGHT_OF_A_CHANGE = 128;

  private record Run(Shape shape, NetChanges changes) {}

  /** A table has several runs only if its replica identity has changed. */
  private final Map<Long, List<Run>> runs = new LinkedHashMap<>();

  private final Map<Long, SourceTable> truncated = new LinkedHashMap<>();
  private long weight;

  void add(Shape shape, PgOutput.Change change) {
    List<Run> own = runs.computeIfAbsent(shape.table().oid(), _ -> new ArrayList<>());
    if (own.isEmpty() || !own.getLast().shape().key().equals(shape.key())) {
      own.add(
          new Run(
              shape,
              shape.key().isEmpty()
                  ? new KeylessChanges(shape.table())
                  : new KeyedChanges(shape.table(), shape.key())));
    }
    Row before = shape.row(change.before());
    Row after = shape.row(change.after());
    if (before != null && after != null) {
      after = after.completedFrom(before);
    }
    own.getLast().changes().add(before == null && !change.isInsert() ? after : before, after);
    weight +=
        WEIGHT_OF_A_CHANGE
            + (before == null ? 0 : before.weight())
            + (after == null ? 0 : after.weight());
  }

  void truncate(SourceTable table) {
    runs.remove(table.oid());
    truncated.put(table.oid(), table);
    weight++;
  }

  /** Returns about the bytes of all that was added. */
  long weight() {
    return weight;
  }

  void apply(Connection production) throws SQLException, InterruptedException {
    for (SourceTable table : truncated.values()) {
      Sql.run(production, "DELETE FROM " + table.name());
    }
    for (List<Run> own : runs.values()) {
      for (Run run : own) {
        try {
          run.changes().apply(production);
        } catch (SQLException e) {
          if (REFUSED_VALUE.matcher(String.valueOf(e.getSQLState())).matches()) {
            throw new NetChanges.Diverged(run.shape().table(), String.valueOf(e.getMessage()));
          }
          throw e;
        }
      }
    }
  }
}
