package io.anabranch.cli.migrations;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Range;
import com.google.common.hash.Hashing;
import io.anabranch.api.ApiException;
import io.anabranch.api.Json;
import io.anabranch.api.Problem;
import io.anabranch.api.Recordings.Mark;
import io.anabranch.base.MigrationTables;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The table in which a migration tool lists what it has run. Names and values are held as SQL text,
 * quoted.
 *
 * @param prefix its schema and a dot, or nothing in public
 * @param columns those that are not generated
 * @param serial the columns that production numbers by itself
 * @param times the columns that hold a date or a time
 */
record HistoryTable(
    String prefix,
    String name,
    List<String> columns,
    List<String> key,
    Set<String> serial,
    Set<String> times) {
  /** Far more than any tool's history. A larger table holds data, which a merge never carries. */
  private static final int MOST_ROWS = 100_000;

  /** Flyway numbers its rows itself, so two branches give their migrations the same rank. */
  static final String RANK = "\"installed_rank\"";

  private static final String BATCH = "\"batch\"";
  private static final String CHECKSUM = "\"checksum\"";
  static final String SCRIPT = "\"script\"";
  static final String VERSION = "\"version\"";

  private static final String ALEMBIC = "\"alembic_version\"";
  private static final List<String> GOLANG_MIGRATE_LAYOUT = List.of(VERSION, "\"dirty\"");

  /** One row's values, by column. */
  record Row(Map<String, String> values) {
    String get(String column) {
      return Objects.requireNonNull(values.get(column));
    }

    List<String> of(List<String> columns) {
      return columns.stream().map(this::get).toList();
    }

    long number(String column) {
      return Long.parseLong(get(column).replace("'", ""));
    }

    Row with(String column, String value) {
      Map<String, String> changed = new HashMap<>(values);
      changed.put(column, value);
      return new Row(changed);
    }
  }

  /**
   * A statement for production. One that changes a row has a mark, by which it is known again.
   *
   * @param supersedes whether it deletes the version of a tool that keeps only the present one
   */
  record Step(String sql, @Nullable Mark mark, boolean supersedes) {
    Step(String sql, @Nullable Mark mark) {
      this(sql, mark, false);
    }
  }

  static HistoryTable describe(Connection production, String schema, String table)
      throws SQLException {

    List<String> columns = new ArrayList<>();
    Set<String> serial = new LinkedHashSet<>();
    Set<String> times = new LinkedHashSet<>();
    try (var query =
        production.prepareStatement(
            "SELECT column_name, is_identity = 'YES' OR column_default LIKE 'nextval(%',"
                + " data_type = 'date' OR data_type LIKE 'time%'"
                + " FROM information_schema.columns"
                + " WHERE table_name = ? AND is_generated = 'NEVER'"
                + " ORDER BY ordinal_position")) {
      query.setString(1, table);
      try (ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          columns.add(quote(rows.getString(1)));
          if (rows.getBoolean(2)) {
            serial.add(columns.getLast());
          }
          if (rows.getBoolean(3)) {
            times.add(columns.getLast());
          }
        }
      }
      List<String> key = new ArrayList<>();
      try (ResultSet rows = production.getMetaData().getPrimaryKeys(null, schema, table)) {
        while (rows.next()) {
          key.add(quote(rows.getString("COLUMN_NAME")));
        }
      }
      if (key.isEmpty()) {
        key.addAll(serial.isEmpty() ? namingColumns(columns) : serial);
      }
      return new HistoryTable(prefixOf(schema), quote(table), columns, key, serial, times);
    }
  }

  static String quote(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  static String prefixOf(String schema) {
    return schema.equals("public") ? "" : quote(schema) + ".";
  }

  /** Returns what tells apart the rows of a table without a key. */
  private static List<String> namingColumns(List<String> columns) {
    List<String> names =
        columns.stream()
            .filter(column -> MigrationTables.namesMigration(column.replace("\"", "")))
            .toList();
    return names.isEmpty() ? columns : names;
  }

  /** Reads the rows in the order of their key, which is the order in which they were numbered. */
  List<Row> read(Connection database) throws SQLException {
    return read(database, List.of());
  }

  /** Reads a branch's rows, each once, and throws if one of production's may be set aside there. */
  List<Row> read(Connection database, List<Row> production) throws SQLException {
    List<Row> found = new ArrayList<>();
    try (Statement query = database.createStatement();
        ResultSet rows =
            query.executeQuery(
                "SELECT %s FROM %s ORDER BY %s LIMIT %d"
                    .formatted(
                        String.join(", ", columns),
                        prefix + name,
                        String.join(", ", key),
                        MOST_ROWS + 1))) {
      while (rows.next()) {
        Map<String, String> values = new HashMap<>();
        for (int i = 0; i < columns.size(); i++) {
          String text = rows.getString(i + 1);
          values.put(columns.get(i), text == null ? "NULL" : query.enquoteLiteral(text));
        }
        found.add(new Row(values));
      }
      // The only warning of such a query is for misfits, which would pass for deleted rows.
      if (query.getWarnings() != null && !keys(found).containsAll(keys(production))) {
        throw new ApiException(
            Problem.Kind.REFUSED,
            "rows of production's "
                + name
                + " do not fit the branch's schema, so its history is incomplete; rebase the branch");
      }
    }
    if (found.size() > MOST_ROWS) {
      throw new ApiException(
          Problem.Kind.REFUSED,
          "table "
              + name
              + " has over "
              + MOST_ROWS
              + " rows, too many for a history of migrations");
    }
    return found.stream().distinct().toList();
  }

  boolean mayHoldOtherData() {
    return MigrationTables.mayHoldOtherData(
        name.replace("\"", ""), columns.stream().map(column -> column.replace("\"", "")).toList());
  }

  boolean isRanked() {
    return key.equals(List.of(RANK)) && columns.contains(SCRIPT);
  }

  /** Flyway runs a script without a version again whenever its text has changed. */
  static boolean isSameScript(Row one, Row other) {
    return one.get(SCRIPT).equals(other.get(SCRIPT))
        && (!"NULL".equals(one.values().get(VERSION))
            || Objects.equals(one.values().get(CHECKSUM), other.values().get(CHECKSUM)));
  }

  /** Returns the columns whose values production takes over as they are. */
  List<String> content() {
    return columns.stream()
        .filter(column -> !serial.contains(column) && !(isRanked() && column.equals(RANK)))
        .toList();
  }

  /** Returns the rows that a table which is not fed from production's would show if it were. */
  List<Row> asIfFed(List<Row> production, List<Row> own) {
    return overlaid(production, own, keys(own));
  }

  /** Does the same for one that has ceased to be fed, given the keys that it has written. */
  List<Row> asIfFed(List<Row> production, List<Row> seen, List<Map<String, String>> written) {
    Set<List<String>> keys = new HashSet<>();
    for (Map<String, String> texts : written) {
      Map<String, String> values = new HashMap<>();
      texts.forEach((column, text) -> values.put(quote(column), literal(text)));
      keys.add(new Row(values).of(key));
    }
    return overlaid(
        production, seen.stream().filter(row -> keys.contains(row.of(key))).toList(), keys);
  }

  /** The text of a time depends on who prints it. */
  boolean hasPlainKey() {
    return Collections.disjoint(key, times);
  }

  private List<Row> overlaid(List<Row> production, List<Row> own, Set<List<String>> hidden) {
    return Stream.concat(
            production.stream().filter(row -> !hidden.contains(row.of(key))), own.stream())
        .toList();
  }

  /**
   * Returns the statements that give production the branch's history. A migration that production
   * lists under another number is there already, since production numbers what it is given afresh.
   *
   * @param seen the branch's rows, which include all of production's except where it wrote
   */
  List<Step> steps(List<Row> production, List<Row> seen) {
    List<Row> branch = current(production, seen);
    boolean ranked = isRanked();
    Set<List<String>> keysOnBranch = keys(branch);
    List<Step> steps = new ArrayList<>();
    Map<List<String>, Row> byKey = new HashMap<>();
    var listed = new Listing(this);
    for (Row row : production) {
      if (keysOnBranch.contains(row.of(key))) {
        byKey.put(row.of(key), row);
        listed.add(row);
      } else {
        Long rolledBack = rolledBack(row, branch);
        steps.add(
            new Step(
                delete(row),
                mark(row, List.of(), rolledBack),
                name.equals(ALEMBIC) || (keepsOneVersion() && rolledBack == null)));
      }
    }
    long rank = ranked && !production.isEmpty() ? production.getLast().number(RANK) : 0;
    List<Step> inserts = new ArrayList<>();
    UnaryOperator<Row> rebatched = batchesAfter(byKey.values());
    for (Row row : branch) {
      Row present = byKey.get(row.of(key));
      if (present != null && (!ranked || isSameScript(present, row))) {
        if (!present.of(content()).equals(row.of(content()))) {
          // Stacked branches differ in when they ran a migration, which undoes nothing.
          boolean same = MigrationNames.differOnlyInTheRun(this, present, row);
          steps.add(new Step(update(present, row), same ? null : mark(row, row.of(content()))));
        }
      } else if (listed.add(row)) {
        String sql = insert(ranked ? row.with(RANK, "'" + ++rank + "'") : rebatched.apply(row));
        inserts.add(new Step(sql, mark(row, row.of(content()))));
      }
    }
    if (!inserts.isEmpty() && !byKey.isEmpty()) {
      serial.forEach(column -> steps.add(new Step(numberFromTheTop(column), null)));
    }
    steps.addAll(inserts);
    return steps;
  }

  /**
   * Knex, Laravel and others number each run, and roll back the highest. Returns what gives each of
   * the branch's runs a number above all before it, which is its own if that is high enough.
   */
  private UnaryOperator<Row> batchesAfter(Collection<Row> listed) {
    if (!columns.contains(BATCH) || !serial.containsAll(key)) {
      return row -> row;
    }
    Predicate<Row> numbered = row -> row.get(BATCH).matches("'\\d{1,9}'");
    long last =
        listed.stream().filter(numbered).mapToLong(row -> row.number(BATCH)).max().orElse(0);
    Map<Long, Long> runs = new HashMap<>();
    var highest = new AtomicLong(last);
    return row ->
        numbered.test(row)
            ? row.with(
                BATCH,
                "'"
                    + runs.computeIfAbsent(
                        row.number(BATCH),
                        own -> highest.updateAndGet(top -> Math.max(own, top + 1)))
                    + "'")
            : row;
  }

  private Mark mark(Row row, List<String> content) {
    return mark(row, content, null);
  }

  private Mark mark(Row row, List<String> content, @Nullable Long rolledBack) {
    return new Mark(hash(List.of(name, MigrationNames.of(this, row))), hash(content), rolledBack);
  }

  /** golang-migrate takes every migration up to its one version as run. */
  private boolean keepsOneVersion() {
    return columns.equals(GOLANG_MIGRATE_LAYOUT);
  }

  /** Returns the versions that the branch's would make count as run, beyond production's. */
  Range<Long> skipped(List<Row> production, List<Row> seen) {
    long from = keepsOneVersion() ? version(production) : 0;
    long to = keepsOneVersion() ? version(seen) : 0;
    return from < to ? Range.open(from, to) : Range.closedOpen(0L, 0L);
  }

  private @Nullable Long rolledBack(Row deleted, List<Row> branch) {
    return keepsOneVersion() && version(branch) < version(List.of(deleted))
        ? version(List.of(deleted))
        : null;
  }

  private long version(List<Row> rows) {
    return rows.stream().mapToLong(row -> row.number(VERSION)).max().orElse(Long.MIN_VALUE);
  }

  private static long hash(List<?> values) {
    return Hashing.sha256().hashUnencodedChars(Json.write(values)).asLong();
  }

  /**
   * Returns the statements that delete, on the branch, each own row that it also shows as
   * production's under another serial id. Production never reaches the ids that this hides.
   */
  List<String> doubles(List<Row> production, List<Row> seen) {
    if (isRanked()) {
      return new HiddenRanks(this, production, seen).afterRecording();
    }
    if (!serial.containsAll(key)) {
      return List.of();
    }
    Set<List<String>> inProduction = keys(production);
    Set<List<String>> arrived =
        seen.stream()
            .filter(row -> inProduction.contains(row.of(key)))
            .map(row -> MigrationNames.of(this, row))
            .collect(toSet());
    return seen.stream()
        .filter(row -> !inProduction.contains(row.of(key)))
        .filter(row -> arrived.contains(MigrationNames.of(this, row)))
        .map(this::delete)
        .toList();
  }

  private Set<List<String>> keys(List<Row> rows) {
    return rows.stream().map(row -> row.of(key)).collect(toSet());
  }

  /**
   * Two tools keep only the present version. If production has recorded another since, the branch
   * shows that one beside its own.
   */
  private List<Row> current(List<Row> production, List<Row> seen) {
    if (keepsOneVersion() && !seen.isEmpty()) {
      return seen.stream().max(Comparator.comparingLong(row -> row.number(VERSION))).stream()
          .toList();
    }
    if (name.equals(ALEMBIC)
        && !production.isEmpty()
        && seen.size() > production.size()
        && seen.containsAll(production)) {
      throw new ApiException(
          Problem.Kind.REFUSED,
          "the branch's revision does not replace the one that production's alembic_version has now;"
              + " if it is a second head, record it with: alembic stamp");
    }
    return seen;
  }

  /**
   * Tools take the highest id for the latest migration, and a gateway may hold a block of ids that
   * are lower than another has given. This makes it take a new block. To count on from the highest
   * id would reuse that of a deleted row, which the branch that deleted it still hides.
   */
  private String numberFromTheTop(String column) {
    String bare = column.substring(1, column.length() - 1).replace("\"\"", "\"");
    return "SELECT setval(pg_get_serial_sequence(%s, %s), max(%s)) FROM %s"
        .formatted(literal(prefix + name), literal(bare), column, prefix + name);
  }

  static String literal(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  private String delete(Row row) {
    return "DELETE FROM " + prefix + name + " WHERE " + matching(row);
  }

  /** A branch's serial values come from the far end of their type, and are left behind. */
  String insert(Row row) {
    List<String> given = columns.stream().filter(column -> !serial.contains(column)).toList();
    return "INSERT INTO %s (%s) VALUES (%s)"
        .formatted(prefix + name, String.join(", ", given), String.join(", ", row.of(given)));
  }

  String update(Row present, Row wanted) {
    List<String> changed =
        columns.stream().filter(column -> !present.get(column).equals(wanted.get(column))).toList();
    return "UPDATE %s SET %s WHERE %s"
        .formatted(
            prefix + name,
            changed.stream()
                .map(column -> column + " = " + wanted.get(column))
                .collect(joining(", ")),
            matching(present));
  }

  private String matching(Row row) {
    return key.stream()
        .map(column -> column + (row.get(column).equals("NULL") ? " IS " : " = ") + row.get(column))
        .collect(joining(" AND "));
  }
}
