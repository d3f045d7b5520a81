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
import java.util.List;

/**
 * A backfill's progress, as rows of production. Each part's row is on that part's shard and commits
 * with each of its batches, so the two never disagree.
 */
record ProgressTable(Connection connection, BackfillPlan plan) {
  /** It is outside public, where migration tools would take it for one of the application's. */
  private static final String TABLE = "anabranch.anabranch_backfills";

  /**
   * How far a part is.
   *
   * @param step grows with each change, so that a writer who has missed one changes nothing
   */
  record Position(long step, List<String> lastKey, boolean finished, long passed, long changed) {}

  void open() throws SQLException {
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
    for (BackfillPlan.Part part : plan.parts()) {
      update(
          "INSERT INTO " + TABLE + " VALUES (?, ?, ?, ?, ?, ?) ON CONFLICT DO NOTHING",
          part.slot(),
          plan.id(),
          part.number(),
          plan.head() + " WHERE " + plan.condition(),
          plan.target(),
          plan.schemaVersion());
    }
    connection.commit();
  }

  /**
   * Locks the row, and so waits for a batch whose commit is still under way.
   *
   * @param repeat whether the part may start again if it has finished
   */
  Position read(BackfillPlan.Part part, boolean repeat) throws SQLException {
    try (PreparedStatement query =
            prepare(
                "SELECT * FROM " + TABLE + " WHERE slot = ? AND id = ? AND part = ? FOR UPDATE",
                part.slot(),
                plan.id(),
                part.number());
        ResultSet row = query.executeQuery()) {
      if (!row.next()) {
        throw new ApiException(
            Problem.Kind.FAILED, "this backfill's progress was deleted from " + TABLE);
      }
      var position =
          new Position(
              row.getLong("step"),
              List.of(Json.readRequest(String[].class, row.getString("last_key"))),
              row.getBoolean("finished"),
              row.getLong("rows_passed"),
              row.getLong("rows_changed"));
      boolean midway = !position.lastKey().isEmpty();
      if ((midway || (position.finished() && !repeat))
          && !plan.target().equals(row.getString("target"))) {
        throw placeLost("its table, or a column that it sets, has been replaced");
      }
      if (midway && row.getLong("schema_version") < plan.keysKeptSince()) {
        throw placeLost("the table's keys may have changed");
      }
      return position;
    }
  }

  private ApiException placeLost(String reason) {
    return new ApiException(
        Problem.Kind.REFUSED,
        ("this backfill's place is lost, because %s since it began. Give it a WHERE that leaves out the"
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
                + " WHERE slot = ? AND id = ? AND part = ? AND step = ?",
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
