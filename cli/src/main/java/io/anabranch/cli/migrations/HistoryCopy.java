package io.anabranch.cli.migrations;

import io.anabranch.api.ApiException;
import io.anabranch.api.MigrationTables;
import io.anabranch.api.Problem;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Brings production's history of migrations up to date with a merged branch's, as an SQL client.
 */
public final class HistoryCopy {
  /** An advisory lock, so that two runs cannot both insert a row that neither found. */
  private static final long LOCK = 0x616e_6162_6869_7374L;

  /** The tables that were compared, and the statements that make production's equal. */
  public record Plan(List<String> tables, List<String> statements) {}

  private final Connection production;
  private final Connection branch;

  public HistoryCopy(Connection production, Connection branch) {
    this.production = production;
    this.branch = branch;
  }

  /**
   * Compares the tables, and leaves a transaction open on production for {@link #run}.
   *
   * @param named tables to compare besides those of the usual tools
   * @param catchUp waits until the branch has all that production has. Only then does a row that
   *     the branch lacks mean that it was deleted there.
   */
  public Plan plan(List<String> named, Runnable catchUp) throws SQLException {
    Map<String, HistoryTable> tables = tables(named);
    production.setAutoCommit(false);
    try (Statement lock = production.createStatement()) {
      lock.execute("SET LOCAL lock_timeout = '1min'; SELECT pg_advisory_xact_lock(" + LOCK + ")");
    }
    Map<HistoryTable, List<HistoryTable.Row>> recorded = new LinkedHashMap<>();
    for (HistoryTable table : tables.values()) {
      recorded.put(table, table.read(production));
    }
    catchUp.run();
    List<String> statements = new ArrayList<>();
    for (var table : recorded.entrySet()) {
      statements.addAll(table.getKey().statements(table.getValue(), table.getKey().read(branch)));
    }
    return new Plan(List.copyOf(tables.keySet()), statements);
  }

  /** Commits all of the statements, or none. */
  public void run(Plan plan) throws SQLException {
    try (Statement write = production.createStatement()) {
      write.setEscapeProcessing(false);
      for (String statement : plan.statements()) {
        write.execute(statement);
      }
    }
    production.commit();
  }

  private Map<String, HistoryTable> tables(List<String> named) throws SQLException {
    Map<String, String> present = schemaByTable(production);
    present.entrySet().retainAll(schemaByTable(branch).entrySet());
    for (String name : named) {
      if (!present.containsKey(name)) {
        throw new ApiException(
            Problem.Kind.NOT_FOUND, "table " + name + " is not in both production and the branch");
      }
    }
    Map<String, HistoryTable> tables = new LinkedHashMap<>();
    for (var found : present.entrySet()) {
      String name = found.getKey();
      if (named.contains(name) || MigrationTables.isKnown(name)) {
        HistoryTable table = HistoryTable.describe(production, found.getValue(), name);
        if (named.contains(name) || !table.mayHoldOtherData()) {
          tables.put(name, table);
        }
      }
    }
    return tables;
  }

  /** A table's name is unique among all schemas. */
  private static Map<String, String> schemaByTable(Connection database) throws SQLException {
    Map<String, String> names = new TreeMap<>();
    try (Statement query = database.createStatement();
        ResultSet rows =
            query.executeQuery("SELECT table_name, table_schema FROM information_schema.tables")) {
      while (rows.next()) {
        names.put(rows.getString(1), rows.getString(2));
      }
    }
    return names;
  }
}
