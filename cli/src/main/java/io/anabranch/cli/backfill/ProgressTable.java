package io.anabranch.cli.backfill;

import io.anabranch.api.ApiException;
import io.anabranch.api.BackfillPlan;
import io.anabranch.api.Json;
import io.anabranch.api.Problem;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A backfill's progress, as rows of production. Each part's row is on that part's shard and commits
 * with each of its batches, so the two never disagree.
 */
record ProgressTable(Connection connection, BackfillPlan plan) {
  /** It is outside public, where migration tools would take it for one of the application's. */
  private static final String TABLE = "anabranch.anabranch_backfills";

  private static final String ONE_ROW = "slot = ? AND id = ? AND part = ?";

  /** The part whose row stands for all. In place of a key it has the meaning and the key marks. */
  private static final int WHOLE = -1;

  /** What must still hold for the parts' places to count. An empty meaning is unknown. */
  record Premises(String target, String meaning, long schemaVersion, KeyWatch keys) {
    boolean mayMeanTheSameAs(Premises other) {
      return meaning.isEmpty() || other.meaning.isEmpty() || meaning.equals(other.meaning);
    }
  }

  record Row(int slot, int part, String target, long schemaVersion, Position position) {}

  /**
   * All that is stored of a backfill.
   *
   * @param finished whether the premises were found to hold after the last part had ended
   */
  record Saved(Premises premises, boolean finished, List<Row> parts) {}

  /**
   * How far a part is.
   *
   * @param step grows with each change, so that a writer who has missed one changes nothing
   */
  record Position(long step, List<String> lastKey, boolean finished, long passed, long changed) {}

  void create() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("CREATE SCHEMA IF NOT EXISTS anabranch");
      statement.execute(
          """
          CREATE TABLE IF NOT EXISTS %s (
            slot integer, id text, part integer, statement text NOT NULL,
            target text NOT NULL, schema_version bigint NOT NULL,
            step bigint NOT NULL DEFAULT 0, last_key text NOT NULL DEFAULT '[]',
            finished boolean NOT NULL DEFAULT false,
            rows_passed bigint NOT NULL DEFAULT 0, rows_changed bigint NOT NULL DEFAULT 0,
            updated_at timestamptz NOT NULL DEFAULT now(),
            PRIMARY KEY (slot, id, part)) WITH (shard_key = 'slot')
          """
              .formatted(TABLE));
    }
    connection.commit();
  }

  /** Locks and reads all of the backfill's rows, whatever number of shards wrote them. */
  Locked lock() throws SQLException {
    boolean isNew = insert(0, WHOLE) == 1;
    return new Locked(isNew, row(0, WHOLE), select("id = ? AND part <> ?", plan.id(), WHOLE));
  }

  /** The rows of a backfill, and whether the one for the whole has just been made. */
  record Locked(boolean isNew, Row whole, List<Row> parts) {
    /**
     * Where 0.4.0 kept no premises, takes what the parts say, and the present ones for the rest.
     */
    Saved saved(Premises now) {
      boolean partsFinished = parts.stream().allMatch(row -> row.position().finished());
      // The command of 0.4.0 may have started the parts again, without a word to the whole.
      if (!isNew && (partsFinished || !whole.position().finished())) {
        List<String> noted = whole.position().lastKey();
        var keys = new KeyWatch(noted.stream().skip(1).map(Long::valueOf).toList());
        return new Saved(
            new Premises(whole.target(), noted.getFirst(), whole.schemaVersion(), keys),
            whole.position().finished(),
            parts);
      }
      return parts.stream()
          .min(Comparator.comparingLong(Row::schemaVersion))
          .map(oldest ->
              new Saved(
                  new Premises(oldest.target(), now.meaning(), oldest.schemaVersion(), now.keys()),
                  partsFinished,
                  parts))
          .orElse(new Saved(now, false, parts));
    }
  }

  boolean hasThePlansParts(List<Row> rows) {
    return rows.size() == plan.parts().size()
        && rows.stream()
            .allMatch(row ->
                row.part() < rows.size() && plan.parts().get(row.part()).slot() == row.slot());
  }

  /** Commits a pass from the first row, which counts on from so many changed rows. */
  void begin(Saved saved, Premises premises, long changed) throws SQLException {
    long step = saved.parts().stream().mapToLong(row -> row.position().step()).max().orElse(0) + 1;
    for (Row row : saved.parts()) {
      if (plan.parts().stream()
          .noneMatch(part -> part.number() == row.part() && part.slot() == row.slot())) {
        update("DELETE FROM " + TABLE + " WHERE " + ONE_ROW, row.slot(), plan.id(), row.part());
      }
    }
    for (BackfillPlan.Part part : plan.parts()) {
      insert(part.slot(), part.number());
      advance(
          part,
          read(part),
          new Position(step, List.of(), false, 0, part.number() == 0 ? changed : 0));
    }
    save(premises, /* finished= */ false);
  }

  /** Commits the premises under which the parts' places hold. */
  void save(Premises premises, boolean finished) throws SQLException {
    update(
        "UPDATE "
            + TABLE
            + " SET last_key = ?, finished = ?, target = ?, schema_version = ?, updated_at = now()"
            + " WHERE "
            + ONE_ROW,
        Json.write(
            Stream.concat(
                    Stream.of(premises.meaning()),
                    premises.keys().marks().stream().map(String::valueOf))
                .toList()),
        finished,
        premises.target(),
        premises.schemaVersion(),
        0,
        plan.id(),
        WHOLE);
    connection.commit();
  }

  /** Locks the row, and so waits for a batch whose commit is still under way. */
  Position read(BackfillPlan.Part part) throws SQLException {
    return row(part.slot(), part.number()).position();
  }

  private Row row(int slot, int part) throws SQLException {
    return select(ONE_ROW, slot, plan.id(), part).stream()
        .findAny()
        .orElseThrow(() ->
            new ApiException(
                Problem.Kind.FAILED, "this backfill's progress was deleted from " + TABLE));
  }

  private int insert(int slot, int part) throws SQLException {
    return update(
        "INSERT INTO " + TABLE + " VALUES (?, ?, ?, ?, ?, ?) ON CONFLICT DO NOTHING",
        slot,
        plan.id(),
        part,
        plan.head() + " WHERE " + plan.condition(),
        plan.target(),
        plan.schemaVersion());
  }

  private List<Row> select(String condition, Object... values) throws SQLException {
    List<Row> rows = new ArrayList<>();
    try (PreparedStatement query =
            prepare("SELECT * FROM " + TABLE + " WHERE " + condition + " FOR UPDATE", values);
        ResultSet row = query.executeQuery()) {
      while (row.next()) {
        rows.add(
            new Row(
                row.getInt("slot"),
                row.getInt("part"),
                row.getString("target"),
                row.getLong("schema_version"),
                new Position(
                    row.getLong("step"),
                    List.of(Json.readRequest(String[].class, row.getString("last_key"))),
                    row.getBoolean("finished"),
                    row.getLong("rows_passed"),
                    row.getLong("rows_changed"))));
      }
    }
    return rows;
  }

  ApiException placeLost(String reason) {
    return new ApiException(
        Problem.Kind.REFUSED,
        ("this backfill's place is lost, because %s since it began. It has changed no row twice. Give it a WHERE that leaves out the"
                + " rows which are done. To start it over as it is, run: DELETE FROM %s WHERE id = '%s'")
            .formatted(reason, TABLE, plan.id()));
  }

  /** Returns false if the part is no longer where it was. */
  boolean advance(BackfillPlan.Part part, Position from, Position to) throws SQLException {
    return update(
            "UPDATE "
                + TABLE
                + " SET step = ?, last_key = ?, finished = ?, rows_passed = ?, rows_changed = ?,"
                + " target = ?, schema_version = ?, updated_at = now()"
                + " WHERE "
                + ONE_ROW
                + " AND step = ?",
            to.step(),
            Json.write(to.lastKey()),
            to.finished(),
            to.passed(),
            to.changed(),
            plan.target(),
            plan.schemaVersion(),
            part.slot(),
            plan.id(),
            part.number(),
            from.step())
        == 1;
  }

  private int update(String sql, Object... values) throws SQLException {
    try (PreparedStatement statement = prepare(sql, values)) {
      return statement.executeUpdate();
    }
  }

  private PreparedStatement prepare(String sql, Object... values) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int i = 0; i < values.length; i++) {
      statement.setObject(i + 1, values[i]);
    }
    return statement;
  }
}
