package io.anabranch.cli.migrations;

import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.anabranch.api.ApiException;
import io.anabranch.api.Diff;
import io.anabranch.api.Problem;
import io.anabranch.api.Recordings.Mark;
import io.anabranch.base.MigrationTables;
import io.anabranch.base.SqlState;
import io.anabranch.cli.migrations.HistoryTable.Step;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Brings production's history of migrations up to date with a merged branch's, as an SQL client.
 */
public final class HistoryCopy {
  /** An advisory lock, so that two runs cannot both insert a row that neither found. */
  private static final long LOCK = 0x616e_6162_6869_7374L;

  private static final String KNEX = "knex_migrations";
  private static final String KNEX_LOCK = "knex_migrations_lock";

  /**
   * The tables that were compared, and the statements that make production's equal.
   *
   * @param ownRows the rows that it changes, which no other branch is expected to have recorded
   * @param superseded the former versions that it deletes, of tools that keep only the present one
   * @param skipped the versions of golang-migrate between production's and the new one
   */
  public record Plan(
      List<String> tables,
      List<String> statements,
      List<Mark> marks,
      List<Long> ownRows,
      List<Long> superseded,
      RangeSet<Long> skipped) {}

  /** Where the branch's view of production's history comes from. */
  public interface Feed {
    /** Waits until the branch has all that production has, or throws. */
    void catchUp();

    /** Returns the keys that the branch has written, by table, if it is known to be fed no more. */
    Optional<Map<String, List<Map<String, String>>>> ownKeysIfStopped();
  }

  private final Connection production;
  private final Connection branch;
  private final Feed feed;
  private final Map<String, HistoryTable> tables;
  private final @Nullable HistoryTable knexLock;
  private final Refills refills;
  private @Nullable Map<String, List<Map<String, String>>> ownKeys;

  /** Finds the tables of the usual tools, and those that are named. */
  public HistoryCopy(Connection production, Connection branch, List<String> named, Feed feed)
      throws SQLException {
    this.production = production;
    this.branch = branch;
    this.feed = feed;
    Map<String, String> present = schemaByTable(production);
    present.entrySet().retainAll(schemaByTable(branch).entrySet());
    this.tables = tables(present, named);
    String schema = present.get(KNEX_LOCK);
    this.knexLock = schema == null ? null : HistoryTable.describe(production, schema, KNEX_LOCK);
    this.refills = new Refills(production, branch, present);
  }

  /**
   * Compares the tables, and leaves a transaction open on production for {@link #write}. A row that
   * the branch lacks was deleted there only if its table is fed and has caught up.
   *
   * @param diff the branch's, which tells the tables that share only their name with production's
   */
  public Plan plan(Diff diff) throws SQLException {
    lock();
    Map<String, List<HistoryTable.Row>> recorded = readProduction();
    try {
      feed.catchUp();
    } catch (ApiException e) {
      ownKeys =
          feed.ownKeysIfStopped()
              .filter(keys -> keys.keySet().containsAll(tables.keySet()))
              .filter(_ -> tables.values().stream().allMatch(HistoryTable::hasPlainKey))
              .orElseThrow(() -> e);
    }
    List<Step> steps = new ArrayList<>();
    RangeSet<Long> skipped = TreeRangeSet.create();
    for (var entry : tables.entrySet()) {
      HistoryTable table = entry.getValue();
      List<HistoryTable.Row> rows = Objects.requireNonNull(recorded.get(entry.getKey()));
      List<HistoryTable.Row> seen = table.read(branch, rows);
      if (ownKeys != null && isFed(entry.getKey(), diff)) {
        seen = table.asIfFed(rows, seen, Objects.requireNonNull(ownKeys.get(entry.getKey())));
      }
      List<Step> own =
          table.steps(rows, isFed(entry.getKey(), diff) ? seen : table.asIfFed(rows, seen));
      steps.addAll(own);
      if (!own.isEmpty() && entry.getKey().equals(Refills.HISTORY)) {
        refills.statements().forEach(sql -> steps.add(new Step(sql, null)));
      }
      skipped.add(table.skipped(rows, seen));
    }
    if (knexLock != null && needsKnexLock(recorded, steps, knexLock)) {
      steps.add(
          new Step(
              "INSERT INTO " + knexLock.prefix() + KNEX_LOCK + " (is_locked) VALUES (0)", null));
    }
    return new Plan(
        List.copyOf(tables.keySet()),
        steps.stream().map(Step::sql).toList(),
        steps.stream().map(Step::mark).filter(Objects::nonNull).toList(),
        rowsOf(steps, false),
        rowsOf(steps, true),
        skipped);
  }

  private static List<Long> rowsOf(List<Step> steps, boolean superseded) {
    return steps.stream()
        .filter(step -> step.supersedes() == superseded)
        .map(Step::mark)
        .filter(Objects::nonNull)
        .map(Mark::row)
        .toList();
  }

  /**
   * Knex inserts a row to lock wherever it finds none, and takes a table with two for locked. If
   * production has the row from the start, no branch makes its own and gets production's on top.
   */
  private boolean needsKnexLock(
      Map<String, List<HistoryTable.Row>> recorded, List<Step> steps, HistoryTable lock)
      throws SQLException {
    return !steps.isEmpty()
        && List.of().equals(recorded.get(KNEX))
        && lock.read(production).isEmpty();
  }

  private static boolean isFed(String table, Diff diff) {
    return diff.tables().stream()
        .filter(sides -> sides.table().equals(table) && !sides.branch().isEmpty())
        .noneMatch(sides -> sides.base().isEmpty() || sides.production().isEmpty());
  }

  /** Runs the statements, of which none counts before {@link #commit}. */
  public void write(Plan plan) throws SQLException {
    execute(production, plan.statements());
  }

  public void commit() throws SQLException {
    production.commit();
  }

  /**
   * Lets production's copies take the place of the branch's own rows, so that a tool finds each
   * migration once there too. A locked branch stays as it is.
   */
  public void removeDoubles() throws SQLException {
    try {
      if (ownKeys == null) {
        removeOwnRows();
      }
    } catch (SQLException e) {
      if (!SqlState.READ_ONLY_SQL_TRANSACTION.code().equals(e.getSQLState())) {
        throw e;
      }
    }
  }

  private void removeOwnRows() throws SQLException {
    lock();
    List<HistoryTable.Row> lockRows = knexLock == null ? List.of() : knexLock.read(production);
    Map<String, List<HistoryTable.Row>> recorded = readProduction();
    feed.catchUp();
    if (knexLock != null) {
      execute(branch, knexLock.doubles(lockRows, knexLock.read(branch, lockRows)));
    }
    for (var entry : tables.entrySet()) {
      HistoryTable table = entry.getValue();
      List<HistoryTable.Row> rows = Objects.requireNonNull(recorded.get(entry.getKey()));
      execute(branch, table.doubles(rows, table.read(branch, rows)));
    }
    refills.removeDoubles();
    production.commit();
  }

  private void lock() throws SQLException {
    production.setAutoCommit(false);
    execute(
        production,
        List.of("SET LOCAL lock_timeout = '1min'; SELECT pg_advisory_xact_lock(" + LOCK + ")"));
  }

  private Map<String, List<HistoryTable.Row>> readProduction() throws SQLException {
    Map<String, List<HistoryTable.Row>> recorded = new LinkedHashMap<>();
    for (var table : tables.entrySet()) {
      recorded.put(table.getKey(), table.getValue().read(production));
    }
    return recorded;
  }

  private static void execute(Connection database, List<String> statements) throws SQLException {
    try (Statement write = database.createStatement()) {
      write.setEscapeProcessing(false);
      for (String statement : statements) {
        write.execute(statement);
      }
    }
  }

  private Map<String, HistoryTable> tables(Map<String, String> present, List<String> named)
      throws SQLException {
    for (String name : named) {
      if (!present.containsKey(name)) {
        throw new ApiException(
            Problem.Kind.NOT_FOUND, "table " + name + " is not in both production and the branch");
      }
    }
    Map<String, HistoryTable> histories = new LinkedHashMap<>();
    for (var found : present.entrySet()) {
      String name = found.getKey();
      if (named.contains(name) || MigrationTables.isKnown(name)) {
        HistoryTable table = HistoryTable.describe(production, found.getValue(), name);
        if (named.contains(name) || !table.mayHoldOtherData()) {
          histories.put(name, table);
        }
      }
    }
    return histories;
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
