package io.anabranch.importer;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.io.FileBackedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps only the last version of each row of a table with a key. */
final class KeyedChanges implements NetChanges {
  private static final int STATEMENT_CHARACTERS = 400_000;
  private static final int KEYS_AT_ONCE = 500;
  private static final int SPOOL_MEMORY = 32 << 20;

  /**
   * A unique value that passes between rows, an identity column that takes no update, or a new
   * replica identity whose index is yet to be built.
   */
  private static final Set<String> NOT_IN_PLACE = Set.of("23505", "428C9", "42P10");

  /**
   * What becomes of one key.
   *
   * @param existed whether production has a row there
   * @param origin the key under which production has the values that the row lacks
   */
  private record Fate(boolean existed, @Nullable Row row, Row origin) {}

  private final SourceTable table;
  private final List<Integer> key;
  private final String keyNames;
  private final Map<Row, Fate> fates = new HashMap<>();

  /** Takes the places of the key among the table's stored columns. */
  KeyedChanges(SourceTable table, List<Integer> key) {
    this.table = table;
    this.key = key;
    this.keyNames = SourceTable.names(key.stream().map(table.stored()::get).toList());
  }

  @Override
  public void add(@Nullable Row before, @Nullable Row after) {
    Row origin = null;
    if (before != null) {
      Row old = before.pick(key);
      Fate earlier = fates.remove(old);
      origin = earlier == null ? old : earlier.origin();
      if (earlier == null || earlier.existed()) {
        fates.put(old, new Fate(true, null, old));
      }
      if (after != null && earlier != null && earlier.row() != null) {
        after = after.completedFrom(earlier.row());
      }
    }
    if (after != null) {
      Row now = after.pick(key);
      fates.put(now, new Fate(fates.containsKey(now), after, origin == null ? now : origin));
    }
  }

  /**
   * Removes rows first and adds rows last. So no unique value is ever held twice, unless it passes
   * between two updated rows.
   */
  @Override
  public void apply(Connection production) throws SQLException, InterruptedException {
    List<Row> deleted = new ArrayList<>();
    List<Row> updated = new ArrayList<>();
    ListMultimap<Row, Row> partial = ArrayListMultimap.create();
    var inserted = new FileBackedOutputStream(SPOOL_MEMORY);
    try {
      for (Map.Entry<Row, Fate> each : fates.entrySet()) {
        Fate fate = each.getValue();
        Row row = fate.row();
        if (row != null && row.isPartial()) {
          partial.put(fate.origin(), row);
        } else if (row != null && fate.existed() && row.weight() < STATEMENT_CHARACTERS) {
          updated.add(row);
          continue;
        } else if (row != null) {
          inserted.write(row.line());
        }
        if (fate.existed()) {
          deleted.add(each.getKey());
        }
      }
      complete(production, partial, inserted);
      delete(production, deleted);
      if (!updated.isEmpty() && !updateInPlace(production, updated)) {
        delete(production, updated.stream().map(row -> row.pick(key)).toList());
        for (Row row : updated) {
          inserted.write(row.line());
        }
      }
      if (!inserted.asByteSource().isEmpty()) {
        try (InputStream lines = inserted.asByteSource().openStream()) {
          Sql.copyIn(production, table.target(), lines);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      discard(inserted);
    }
  }

  private static void discard(FileBackedOutputStream spool) {
    try {
      spool.reset();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads the large values that the source left out, which may together outgrow the memory. */
  private void complete(
      Connection production, ListMultimap<Row, Row> partial, FileBackedOutputStream inserted)
      throws SQLException, InterruptedException {
    for (String keys : lists(partial.keySet(), KEYS_AT_ONCE)) {
      Sql.copyOut(
          production,
          "SELECT " + SourceTable.names(table.stored()) + among(keys),
          line -> {
            Row earlier = Row.ofLine(line);
            for (Row row : partial.removeAll(earlier.pick(key))) {
              Row whole = row.completedFrom(earlier);
              if (whole.isPartial()) {
                throw new Diverged(table);
              }
              inserted.write(whole.line());
            }
          });
    }
    if (!partial.isEmpty()) {
      throw new Diverged(table);
    }
  }

  private void delete(Connection production, List<Row> keys) throws SQLException {
    long found = 0;
    for (String some : lists(keys, KEYS_AT_ONCE)) {
      found += Sql.run(production, "DELETE" + among(some));
    }
    if (found != keys.size()) {
      throw new Diverged(table);
    }
  }

  private boolean updateInPlace(Connection production, List<Row> rows) throws SQLException {
    List<SourceTable.Column> columns = table.stored();
    String assignments =
        IntStream.range(0, columns.size())
            .filter(place -> !key.contains(place))
            .mapToObj(place -> "%1$s = excluded.%1$s".formatted(columns.get(place).name()))
            .collect(Collectors.joining(", "));
    if (assignments.isEmpty()) {
      return true;
    }
    Savepoint before = production.setSavepoint();
    boolean fits = true;
    try {
      for (String some : lists(rows, Integer.MAX_VALUE)) {
        Sql.run(
            production,
            "INSERT INTO %s OVERRIDING SYSTEM VALUE VALUES %s ON CONFLICT (%s) DO UPDATE SET %s"
                .formatted(table.target(), some, keyNames, assignments));
      }
    } catch (SQLException e) {
      if (!NOT_IN_PLACE.contains(Objects.toString(e.getSQLState()))) {
        throw e;
      }
      production.rollback(before);
      fits = false;
    }
    production.releaseSavepoint(before);
    return fits;
  }

  private String among(String keys) {
    return " FROM %s WHERE (%s) IN (%s)".formatted(table.name(), keyNames, keys);
  }

  /** Writes rows as lists that each fit in a statement. */
  private static List<String> lists(Collection<Row> rows, int mostRows) {
    List<String> lists = new ArrayList<>();
    var list = new StringJoiner(",");
    int count = 0;
    for (Row row : rows) {
      list.add(row.literals());
      if (++count == mostRows || list.length() >= STATEMENT_CHARACTERS) {
        lists.add(list.toString());
        list = new StringJoiner(",");
        count = 0;
      }
    }
    if (count > 0) {
      lists.add(list.toString());
    }
    return lists;
  }
}
