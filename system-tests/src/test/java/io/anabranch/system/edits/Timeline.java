package io.anabranch.system.edits;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Table {@code t} of one database, in a PostgreSQL that runs its migrations one after another. */
final class Timeline {
  /** A column that migrations may change. */
  record Field(String column, String name, String type, boolean generated) {}

  /** A write to the row with a number. The values are SQL, by column name. */
  record RowWrite(int row, boolean isInsert, SequencedMap<String, String> values) {
    String sql() {
      return isInsert
          ? "INSERT INTO t (%s) VALUES (%s)"
              .formatted(String.join(", ", values.keySet()), String.join(", ", values.values()))
          : "UPDATE t SET %s WHERE n = %d"
              .formatted(Joiner.on(", ").withKeyValueSeparator(" = ").join(values), row);
    }
  }

  /** No migration changes these columns. A row's number is {@code n}. */
  static final String CREATE = "CREATE TABLE t (k int, id int, n int, z int, PRIMARY KEY (k, id))";

  private final Oracle oracle;
  private final String database;
  private final List<Migration> log = new ArrayList<>();
  private final SequencedMap<String, String> names = new LinkedHashMap<>();
  private final Map<String, String> expressions = new LinkedHashMap<>();
  private final Set<List<String>> pastTypes = new HashSet<>();

  Timeline(Oracle oracle, String database) {
    this.oracle = oracle;
    this.database = database;
    oracle.fresh(database).execute(CREATE);
  }

  String database() {
    return database;
  }

  List<Migration> log() {
    return List.copyOf(log);
  }

  boolean hasHad(String column, String type) {
    return pastTypes.contains(List.of(column, type));
  }

  /** Returns the present name of each column that migrations may change. */
  Map<String, String> names() {
    return Map.copyOf(names);
  }

  List<Field> fields() {
    Map<String, String> types = types();
    return names.entrySet().stream()
        .map(entry ->
            new Field(
                entry.getKey(),
                entry.getValue(),
                types.get(entry.getValue()),
                expressions.containsKey(entry.getKey())))
        .toList();
  }

  /** Returns every column's type, by its name. */
  SortedMap<String, String> types() {
    SortedMap<String, String> types = new TreeMap<>();
    session()
        .query(
            "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute"
                + " WHERE attrelid = 't'::regclass AND attnum > 0 AND NOT attisdropped")
        .stream()
        .map(row -> Splitter.on('|').splitToList(row))
        .forEach(row -> types.put(row.getFirst(), row.getLast()));
    return types;
  }

  Session session() {
    return oracle.use(database);
  }

  /** Returns a migration's statements, with the names that its columns have here. */
  List<String> sql(Migration migration) {
    return migration.actions().stream().map(this::alter).toList();
  }

  /** Runs migrations, and returns the SQLSTATE of the first that fails. That ends the timeline. */
  String run(List<Migration> migrations) {
    for (Migration migration : migrations) {
      String state =
          session()
              .attempt(
                  "SET LOCAL TIME ZONE '%s'; %s"
                      .formatted(migration.zone(), String.join("; ", inPostgresTerms(migration))));
      if (!state.equals(Session.SUCCESS)) {
        return state;
      }
      record(migration);
    }
    return Session.SUCCESS;
  }

  /**
   * PostgreSQL does not compute a generated column again for a new type of its own or of an input,
   * so it is dropped and added again around the change.
   */
  private List<String> inPostgresTerms(Migration migration) {
    List<String> statements = new ArrayList<>();
    String column = migration.column();
    boolean retypes = migration.kind() == Migration.Kind.RETYPE;
    if (!retypes || !expressions.containsKey(column)) {
      sql(migration).forEach(sql -> statements.add(Oracle.inPostgresTerms(sql)));
    }
    for (Field field : retypes ? fields() : List.<Field>of()) {
      String expression = expressions.get(field.column());
      boolean isOwn = field.column().equals(column);
      if (expression != null && (isOwn || expression.contains("{" + column + "}"))) {
        statements.addFirst(alter("DROP COLUMN " + field.name()));
        statements.addLast(
            alter(
                "ADD COLUMN %s %s GENERATED ALWAYS AS (%s) STORED"
                    .formatted(
                        field.name(), isOwn ? migration.detail() : field.type(), expression)));
      }
    }
    return statements;
  }

  private void record(Migration migration) {
    log.add(migration);
    String column = migration.column();
    switch (migration.kind()) {
      case ADD -> names.put(column, column);
      case GENERATE -> {
        names.put(column, column);
        expressions.put(column, migration.detail());
      }
      case DROP_EXPRESSION -> expressions.remove(column);
      case RENAME -> names.put(column, migration.detail());
      case DROP -> {
        names.remove(column);
        expressions.remove(column);
      }
      case RETYPE, DEFAULT, REKEY -> {}
    }
    if (migration.adds() || migration.kind() == Migration.Kind.RETYPE) {
      pastTypes.add(List.of(column, types().get(names.get(column))));
    }
  }

  private String alter(String action) {
    return "ALTER TABLE t "
        + Migration.COLUMN
            .matcher(action)
            .replaceAll(match -> names.getOrDefault(match.group(1), match.group(1)));
  }
}
