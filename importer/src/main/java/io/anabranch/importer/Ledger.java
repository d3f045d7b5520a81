package io.anabranch.importer;

import com.google.common.collect.Lists;
import io.anabranch.api.ApiException;
import io.anabranch.api.ImportStatus.State;
import io.anabranch.api.Json;
import io.anabranch.api.Problem;
import io.anabranch.api.sql.RetryingSession;
import io.anabranch.base.SqlState;
import io.anabranch.importer.Item.Kind;
import io.anabranch.model.schema.ImportedTables;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * All that an import remembers, as rows of production. Each commits together with the rows or the
 * DDL that it tells of, and only for the command that claimed the import last.
 */
final class Ledger {
  static final String COPIERS = "anabranch.anabranch_import_copiers";
  private static final String STATE = "anabranch." + ImportedTables.LEDGER;
  private static final String ITEMS = "anabranch.anabranch_import_items";
  private static final String NOW = "(extract(epoch FROM clock_timestamp()) * 1000)::bigint";
  private static final int ITEMS_AT_ONCE = 400;

  private static final String CREATE =
      """
      CREATE SCHEMA IF NOT EXISTS anabranch;
      CREATE TABLE IF NOT EXISTS %s (
        id integer PRIMARY KEY, state text NOT NULL, slot text NOT NULL, choices text NOT NULL, owner text NOT NULL,
        finishing boolean NOT NULL DEFAULT false, position bigint NOT NULL DEFAULT 0, as_of_ms bigint NOT NULL DEFAULT 0,
        rows_copied bigint NOT NULL DEFAULT 0, lag_ms bigint NOT NULL DEFAULT 0, updated_ms bigint NOT NULL DEFAULT 0
      ) WITH (placement = 'single');
      CREATE TABLE IF NOT EXISTS %s (
        id text PRIMARY KEY, kind text NOT NULL, of_table text NOT NULL, signature text NOT NULL, drop_sql text NOT NULL,
        bare_name text NOT NULL, shard_key text NOT NULL, file bigint NOT NULL DEFAULT 0, alterations text NOT NULL DEFAULT '',
        copied_at bigint NOT NULL DEFAULT 0, rows_copied bigint NOT NULL DEFAULT 0
      ) WITH (placement = 'single');
      CREATE TABLE IF NOT EXISTS %s (copier integer PRIMARY KEY, round text NOT NULL, step bigint NOT NULL)
      """
          .formatted(STATE, ITEMS, COPIERS);

  /**
   * The import as a whole.
   *
   * @param position every transaction that committed before it in the source's log has arrived
   * @param asOfMillis the source's time at that position
   */
  record Head(
      State state,
      String slot,
      Choices choices,
      String owner,
      boolean finishing,
      long position,
      long asOfMillis) {
    /** The tables are freed before the slot is dropped, and a command may die in between. */
    boolean mayHaveSlot() {
      return state != State.FINISHED || position != 0;
    }
  }

  /**
   * An item that production has. The fields from the bare name on are for tables.
   *
   * @param copiedAt the position in the source's log as of which all its rows were copied, or 0
   */
  record Entry(
      String id,
      Kind kind,
      String table,
      String signature,
      String drop,
      String bareName,
      Placement placement,
      SourceTable.Storage storage,
      long copiedAt,
      long rowsCopied) {
    boolean isCopied() {
      return copiedAt != 0;
    }

    boolean isCurrentFor(SourceTable source) {
      return signature.equals(source.item(placement).signature())
          && !(isCopied() && source.storage().mayBeRewrittenSince(storage));
    }
  }

  /** A later command has claimed the import, or cancelled it. */
  static final class TakenOver extends RuntimeException {
    private final boolean byFinish;

    TakenOver(boolean byFinish) {
      this.byFinish = byFinish;
    }

    boolean byFinish() {
      return byFinish;
    }
  }

  private final RetryingSession production;
  private final String owner = UUID.randomUUID().toString();

  Ledger(RetryingSession production) {
    this.production = production;
  }

  Optional<Head> find() throws SQLException, InterruptedException {
    return production.call(connection -> head(connection, ""));
  }

  /** Begins an import, or takes one over. The slot's name is saved before the slot exists. */
  Head claim(Choices choices, boolean finishing) throws SQLException, InterruptedException {
    return production.call(connection -> {
      if (head(connection, "").isEmpty()) {
        Sql.run(connection, CREATE);
        connection.commit();
      }
      Sql.update(
          connection,
          "INSERT INTO "
              + STATE
              + " (id, state, slot, choices, owner, finishing) VALUES (1, 'COPYING', ?, ?, ?, ?) ON CONFLICT (id)"
              + " DO UPDATE SET choices = excluded.choices, owner = excluded.owner, finishing = excluded.finishing",
          "anabranch_" + owner.substring(0, 8),
          Json.write(choices),
          owner,
          finishing);
      Head head = lock(connection);
      connection.commit();
      return head;
    });
  }

  /** Waits for any commit that is still under way, and reads where it leaves the import. */
  Head settled() throws SQLException, InterruptedException {
    return production.call(this::lock);
  }

  Head lock(Connection connection) throws SQLException {
    Head head = head(connection, " FOR UPDATE").orElseThrow(() -> new TakenOver(false));
    if (!head.owner().equals(owner)) {
      throw new TakenOver(head.finishing());
    }
    return head;
  }

  private static Optional<Head> head(Connection connection, String locking) throws SQLException {
    return rows(
            connection,
            "SELECT * FROM " + STATE + locking,
            row ->
                new Head(
                    State.valueOf(row.getString("state")),
                    row.getString("slot"),
                    Json.readRequest(Choices.class, row.getString("choices")),
                    row.getString("owner"),
                    row.getBoolean("finishing"),
                    row.getLong("position"),
                    row.getLong("as_of_ms")))
        .stream()
        .findAny();
  }

  /** Before an import begins and after it is cancelled, there is no table to read. */
  private static <T> List<T> rows(Connection connection, String query, Sql.Reader<T> reader)
      throws SQLException {
    try {
      return Sql.query(connection, query, reader);
    } catch (SQLException e) {
      if (!SqlState.UNDEFINED_TABLE.code().equals(e.getSQLState())) {
        throw e;
      }
      connection.rollback();
      return List.of();
    }
  }

  /** Returns the items that production has, by their ids. */
  Map<String, Entry> entries() throws SQLException, InterruptedException {
    return production.call(Ledger::entries);
  }

  private static Map<String, Entry> entries(Connection connection) throws SQLException {
    Map<String, Entry> entries = new LinkedHashMap<>();
    rows(
            connection,
            "SELECT * FROM " + ITEMS + " ORDER BY id",
            row ->
                new Entry(
                    row.getString("id"),
                    Kind.valueOf(row.getString("kind")),
                    row.getString("of_table"),
                    row.getString("signature"),
                    row.getString("drop_sql"),
                    row.getString("bare_name"),
                    new Placement(row.getString("shard_key")),
                    new SourceTable.Storage(row.getLong("file"), row.getString("alterations")),
                    row.getLong("copied_at"),
                    row.getLong("rows_copied")))
        .forEach(entry -> entries.put(entry.id(), entry));
    return entries;
  }

  /** Creates those of the items that production lacks. A table is held from its first moment. */
  void create(Plan plan, List<Item> items) throws SQLException, InterruptedException {
    for (List<Item> some : Lists.partition(items, ITEMS_AT_ONCE)) {
      commit(connection -> {
        Map<String, Entry> present = entries(connection);
        List<String> ddl = new ArrayList<>();
        for (Item item : some) {
          if (!present.containsKey(item.id())) {
            boolean isTable = item.kind() == Kind.TABLE;
            Sql.update(
                connection,
                "INSERT INTO " + ITEMS + " VALUES (?, ?, ?, ?, ?, ?, ?)",
                item.id(),
                item.kind().name(),
                item.table(),
                item.signature(),
                item.drop(),
                isTable ? plan.table(item.name()).bareName() : "",
                isTable ? plan.placementOf(item.name()).shardKey() : "");
            ddl.add(item.create());
          }
        }
        change(connection, ddl);
      });
    }
  }

  void drop(List<Entry> outdated) throws SQLException, InterruptedException {
    List<String> lostTables =
        outdated.stream().filter(entry -> entry.kind() == Kind.TABLE).map(Entry::table).toList();
    if (!lostTables.isEmpty()) {
      enter(State.COPYING);
    }
    for (List<Entry> some : Lists.partition(outdated, ITEMS_AT_ONCE)) {
      commit(connection -> {
        List<String> ddl = new ArrayList<>();
        for (Entry entry : some) {
          boolean goesWithTable =
              lostTables.contains(entry.table())
                  && !List.of(Kind.TABLE, Kind.OWNERSHIP).contains(entry.kind());
          if (Sql.update(connection, "DELETE FROM " + ITEMS + " WHERE id = ?", entry.id()) == 1
              && !goesWithTable
              && !entry.drop().isEmpty()) {
            ddl.add(entry.drop());
          }
        }
        change(connection, ddl);
      });
    }
  }

  private static void change(Connection connection, List<String> ddl) throws SQLException {
    if (!ddl.isEmpty()) {
      List<String> held =
          Sql.texts(
              connection, "SELECT bare_name FROM " + ITEMS + " WHERE kind = 'TABLE' ORDER BY id");
      Sql.run(
          connection,
          ddl.stream().collect(Collectors.joining(";\n", "", ";\n"))
              + mark(Sql.literal(ImportedTables.mark(held))));
    }
  }

  private static String mark(String literal) {
    return "COMMENT ON TABLE " + STATE + " IS " + literal;
  }

  /**
   * Notes the rows of all tables so far, and those of the tables that are now whole. Production
   * must still have the chunks that it has confirmed: it may have been put back from older disks.
   */
  void noteCopied(long rows, long chunks, Map<SourceTable, Long> whole, long position)
      throws SQLException, InterruptedException {
    commit(connection -> {
      if (Long.parseLong(Sql.text(connection, "SELECT coalesce(sum(step), 0) FROM " + COPIERS))
          < chunks) {
        throw new Replan();
      }
      Sql.update(connection, "UPDATE " + STATE + " SET rows_copied = ?", rows);
      for (Map.Entry<SourceTable, Long> table : whole.entrySet()) {
        noteStorage(connection, table.getKey());
        Sql.update(
            connection,
            "UPDATE " + ITEMS + " SET copied_at = ?, rows_copied = ? WHERE id = ?",
            position,
            table.getValue(),
            table.getKey().id());
      }
    });
  }

  /** Notes the storage of tables that are known not to have been rewritten. */
  void noteStorage(List<SourceTable> tables) throws SQLException, InterruptedException {
    commit(connection -> {
      for (SourceTable table : tables) {
        noteStorage(connection, table);
      }
    });
  }

  private static void noteStorage(Connection connection, SourceTable table) throws SQLException {
    Sql.update(
        connection,
        "UPDATE " + ITEMS + " SET file = ?, alterations = ? WHERE id = ?",
        table.storage().file(),
        table.storage().alterations(),
        table.id());
  }

  /** Notes that only a new copy can make these tables right. */
  void spoil(List<SourceTable> tables) throws SQLException, InterruptedException {
    commit(connection -> {
      for (SourceTable table : tables) {
        Sql.update(connection, "UPDATE " + ITEMS + " SET signature = '' WHERE id = ?", table.id());
      }
    });
  }

  void enter(State state) throws SQLException, InterruptedException {
    set("state = ?", state.name());
  }

  void startAt(long position, long asOfMillis) throws SQLException, InterruptedException {
    set("position = ?, as_of_ms = ?, lag_ms = 0, updated_ms = " + NOW, position, asOfMillis);
  }

  /**
   * Commits a transaction's rows with the position that they bring, unless another has moved it.
   */
  void advance(Connection connection, long from, long to, long asOfMillis, long lagMillis)
      throws SQLException {
    if (Sql.update(
            connection,
            "UPDATE %s SET position = ?, as_of_ms = ?, lag_ms = ?, updated_ms = %s WHERE id = 1 AND owner = ? AND position = ?"
                .formatted(STATE, NOW),
            to,
            asOfMillis,
            lagMillis,
            owner,
            from)
        != 1) {
      throw new Replan();
    }
    connection.commit();
  }

  /** Gives the tables to their users. */
  void finish() throws SQLException, InterruptedException {
    commit(connection -> {
      Sql.update(connection, "UPDATE " + STATE + " SET state = 'FINISHED', lag_ms = 0");
      Sql.run(connection, mark("NULL"));
    });
  }

  /** Notes that a finished import has left nothing on its source. Any command may do that. */
  void noteDropped(Slot slot) throws SQLException, InterruptedException {
    production.call(connection -> {
      Sql.update(connection, "UPDATE " + STATE + " SET position = 0 WHERE slot = ?", slot.name());
      connection.commit();
      return true;
    });
  }

  /** Forgets the import, which also frees its tables. */
  void erase() throws SQLException, InterruptedException {
    production.call(connection -> {
      Sql.run(connection, "DROP TABLE IF EXISTS " + String.join(", ", STATE, ITEMS, COPIERS));
      connection.commit();
      return true;
    });
  }

  static ApiException none() {
    return new ApiException(
        Problem.Kind.REFUSED, "no import has begun. Start one with: anabranch import run URL");
  }

  private void set(String assignments, Object... values) throws SQLException, InterruptedException {
    commit(connection -> Sql.update(connection, "UPDATE " + STATE + " SET " + assignments, values));
  }

  /** Work that is safe to repeat. */
  interface Step {
    void run(Connection connection) throws SQLException;
  }

  void commit(Step step) throws SQLException, InterruptedException {
    production.call(connection -> {
      lock(connection);
      step.run(connection);
      connection.commit();
      return true;
    });
  }
}
