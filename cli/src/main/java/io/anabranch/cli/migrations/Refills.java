package io.anabranch.cli.migrations;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The content types and permissions that Django has inserted on a branch. Nothing tells a data
 * migration's from those that every {@code migrate} adds, so production gets both. It numbers them
 * afresh, and they are matched by the names that Django keeps unique.
 *
 * @param schemaByTable of the tables that both databases have
 */
record Refills(Connection production, Connection branch, Map<String, String> schemaByTable) {
  static final String HISTORY = "django_migrations";

  private static final String TYPES = "django_content_type";
  private static final String PERMISSIONS = "auth_permission";
  private static final String CONSTRAINT_VIOLATIONS = "23";

  /** A column with a foreign key, by quoted names. */
  private record Referrer(String table, String column) {}

  /** Returns the inserts of those that production lacks. */
  List<String> statements() throws SQLException {
    List<String> statements = new ArrayList<>();
    if (!hasTypes()) {
      return statements;
    }
    String types = name(TYPES);
    for (List<String> row : lacking("SELECT app_label, model FROM " + types + " ORDER BY id", 2)) {
      statements.add(
          "INSERT INTO %s (app_label, model) VALUES (%s, %s)"
              .formatted(types, row.get(0), row.get(1)));
    }
    if (hasPermissions()) {
      for (List<String> row : lacking(permissions("app_label, model, codename, name"), 3)) {
        statements.add(
            "INSERT INTO %s (content_type_id, codename, name) SELECT id, %s, %s FROM %s WHERE app_label = %s AND model = %s"
                .formatted(
                    name(PERMISSIONS), row.get(2), row.get(3), types, row.get(0), row.get(1)));
      }
    }
    return statements;
  }

  /**
   * Deletes the branch's own rows that it also shows as production's, since Django expects one of
   * each. Rows that refer to one are given production's first, unless a constraint forbids that.
   */
  void removeDoubles() throws SQLException {
    if (hasTypes()) {
      if (hasPermissions()) {
        removeDoubles(PERMISSIONS, permissions("p.id, app_label, model, codename"));
      }
      removeDoubles(TYPES, "SELECT id, app_label, model FROM " + name(TYPES));
    }
  }

  private void removeDoubles(String table, String idsAndNames) throws SQLException {
    Set<List<String>> recorded = read(production, idsAndNames, 1).keySet();
    Collection<List<String>> seen = read(branch, idsAndNames, 1).values();
    Map<List<String>, String> arrived = new HashMap<>();
    seen.stream()
        .filter(row -> recorded.contains(row.subList(0, 1)))
        .forEach(row -> arrived.put(row.subList(1, row.size()), row.getFirst()));
    List<Referrer> referrers = null;
    for (List<String> row : seen) {
      String copy = arrived.get(row.subList(1, row.size()));
      if (copy != null && !recorded.contains(row.subList(0, 1))) {
        referrers = referrers == null ? referrersOf(table) : referrers;
        replace(table, row.getFirst(), copy, referrers);
      }
    }
  }

  private void replace(String table, String own, String copy, List<Referrer> referrers)
      throws SQLException {
    try (Statement write = branch.createStatement()) {
      for (Referrer each : referrers) {
        write.execute(
            "UPDATE %1$s SET %2$s = %3$s WHERE %2$s = %4$s"
                .formatted(each.table(), each.column(), copy, own));
      }
      write.execute("DELETE FROM " + name(table) + " WHERE id = " + own);
    } catch (SQLException e) {
      if (!Objects.requireNonNullElse(e.getSQLState(), "").startsWith(CONSTRAINT_VIOLATIONS)) {
        throw e;
      }
    }
  }

  private List<Referrer> referrersOf(String table) throws SQLException {
    List<Referrer> referrers = new ArrayList<>();
    try (ResultSet keys =
        branch.getMetaData().getExportedKeys(null, schemaByTable.get(table), table)) {
      while (keys.next()) {
        if (keys.getString("PKCOLUMN_NAME").equals("id")) {
          referrers.add(
              new Referrer(
                  HistoryTable.prefixOf(keys.getString("FKTABLE_SCHEM"))
                      + HistoryTable.quote(keys.getString("FKTABLE_NAME")),
                  HistoryTable.quote(keys.getString("FKCOLUMN_NAME"))));
        }
      }
    }
    return referrers;
  }

  private boolean hasTypes() throws SQLException {
    return hasColumns(TYPES, Set.of("id", "app_label", "model"));
  }

  private boolean hasPermissions() throws SQLException {
    return hasColumns(PERMISSIONS, Set.of("id", "name", "content_type_id", "codename"));
  }

  private String permissions(String columns) {
    return "SELECT %s FROM %s p JOIN %s t ON t.id = content_type_id ORDER BY p.id"
        .formatted(columns, name(PERMISSIONS), name(TYPES));
  }

  private String name(String table) {
    return HistoryTable.prefixOf(schemaByTable.getOrDefault(table, "public")) + table;
  }

  /** Other columns belong to an earlier stage of Django's own migrations. */
  private boolean hasColumns(String table, Set<String> columns) throws SQLException {
    String schema = schemaByTable.get(table);
    return schema != null
        && Set.copyOf(HistoryTable.describe(production, schema, table).columns())
            .equals(columns.stream().map(HistoryTable::quote).collect(Collectors.toSet()));
  }

  private List<List<String>> lacking(String query, int keyColumns) throws SQLException {
    Map<List<String>, List<String>> rows = read(branch, query, keyColumns);
    rows.keySet().removeAll(read(production, query, keyColumns).keySet());
    return List.copyOf(rows.values());
  }

  private static Map<List<String>, List<String>> read(
      Connection database, String query, int keyColumns) throws SQLException {
    Map<List<String>, List<String>> byKey = new LinkedHashMap<>();
    try (Statement statement = database.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        List<String> row = new ArrayList<>();
        for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
          String text = rows.getString(i);
          row.add(text == null ? "NULL" : HistoryTable.literal(text));
        }
        byKey.putIfAbsent(row.subList(0, keyColumns), row);
      }
    }
    return byKey;
  }
}
