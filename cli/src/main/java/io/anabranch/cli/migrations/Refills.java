package io.anabranch.cli.migrations;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  /** Returns the inserts of those that production lacks. */
  List<String> statements() throws SQLException {
    List<String> statements = new ArrayList<>();
    if (!hasColumns(TYPES, Set.of("id", "app_label", "model"))) {
      return statements;
    }
    String types = name(TYPES);
    for (List<String> row : lacking("SELECT app_label, model FROM " + types + " ORDER BY id", 2)) {
      statements.add(
          "INSERT INTO %s (app_label, model) VALUES (%s, %s)"
              .formatted(types, row.get(0), row.get(1)));
    }
    if (hasColumns(PERMISSIONS, Set.of("id", "name", "content_type_id", "codename"))) {
      String permissions = name(PERMISSIONS);
      String query =
          "SELECT app_label, model, codename, name FROM %s p JOIN %s t ON t.id = content_type_id ORDER BY p.id"
              .formatted(permissions, types);
      for (List<String> row : lacking(query, 3)) {
        statements.add(
            "INSERT INTO %s (content_type_id, codename, name) SELECT id, %s, %s FROM %s WHERE app_label = %s AND model = %s"
                .formatted(permissions, row.get(2), row.get(3), types, row.get(0), row.get(1)));
      }
    }
    return statements;
  }

  private String name(String table) throws SQLException {
    String schema = schemaByTable.getOrDefault(table, "public");
    try (Statement quoting = production.createStatement()) {
      return schema.equals("public")
          ? table
          : quoting.enquoteIdentifier(schema, true) + "." + table;
    }
  }

  /** Other columns belong to an earlier stage of Django's own migrations. */
  private boolean hasColumns(String table, Set<String> columns) throws SQLException {
    String schema = schemaByTable.get(table);
    return schema != null
        && Set.copyOf(HistoryTable.describe(production, schema, table).columns())
            .equals(columns.stream().map(column -> '"' + column + '"').collect(Collectors.toSet()));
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
