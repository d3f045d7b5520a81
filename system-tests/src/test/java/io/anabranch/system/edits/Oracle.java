package io.anabranch.system.edits;

import io.anabranch.testkit.Postgres;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A real PostgreSQL, which says what DDL should do. Each of its schemas stands for one database.
 */
final class Oracle implements AutoCloseable {
  private static final Pattern BACKFILL =
      Pattern.compile(
          "ADD COLUMN (\\S+) ((?:(?! NOT NULL| DEFAULT|, ).)+?)( NOT NULL)?( DEFAULT \\S+)? USING (.+)");

  private final Postgres postgres = Postgres.start();
  private final Session session = new Session(postgres.connect());

  Oracle() throws SQLException {
    session.execute("SET TIME ZONE 'UTC'", "SET synchronous_commit = off");
  }

  /** Makes a database anew, empty, and turns to it. */
  Session fresh(String database) {
    session.execute("DROP SCHEMA IF EXISTS " + database + " CASCADE", "CREATE SCHEMA " + database);
    return use(database);
  }

  Session session() {
    return session;
  }

  Session use(String database) {
    session.execute("SET search_path = " + database);
    return session;
  }

  /** Runs a statement in the present database, and returns its SQLSTATE. */
  String attempt(String sql) {
    return session.attempt(inPostgresTerms(sql));
  }

  /** PostgreSQL has no ADD COLUMN ... USING, but can convert a column that it has just added. */
  static String inPostgresTerms(String sql) {
    var backfill = BACKFILL.matcher(sql);
    if (!backfill.find()) {
      return sql;
    }
    String table = sql.substring(0, backfill.start());
    String alter = "ALTER COLUMN " + backfill.group(1);
    return table
        + "ADD COLUMN %s %s; ".formatted(backfill.group(1), backfill.group(2))
        + table
        + alter
        + " TYPE "
        + backfill.group(2)
        + " USING "
        + backfill.group(5)
        + (backfill.group(3) == null ? "" : ", " + alter + " SET NOT NULL")
        + (backfill.group(4) == null ? "" : ", " + alter + " SET" + backfill.group(4));
  }

  /**
   * Lists the present database's columns, indexes and constraints, without the text of their
   * expressions.
   */
  List<String> outline() {
    return session.query(
        """
        SELECT concat_ws(' ', c.relname, row_number() OVER (PARTITION BY c.oid ORDER BY attnum), attname,
            format_type(atttypid, atttypmod), attnotnull, atthasdef, attgenerated, attidentity)
          FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
          WHERE relnamespace = current_schema::regnamespace AND relkind = 'r' AND attnum > 0 AND NOT attisdropped
        UNION ALL SELECT concat_ws(' ', indrelid::regclass, relname, indisunique, indoption, indpred IS NULL,
            ARRAY(SELECT attname FROM unnest(indkey) WITH ORDINALITY k (num, place)
              JOIN pg_attribute ON attrelid = indrelid AND attnum = num ORDER BY place))
          FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE relnamespace = current_schema::regnamespace
        UNION ALL SELECT concat_ws(' ', conrelid::regclass, conname, contype, convalidated)
          FROM pg_constraint WHERE connamespace = current_schema::regnamespace
        ORDER BY 1
        """);
  }

  @Override
  public void close() throws SQLException {
    try (postgres) {
      session.close();
    }
  }

  /**
   * Returns whether the statements all succeed in an empty database, which is then the present one.
   */
  boolean replay(List<String> statements) {
    return fresh("replay")
        .attempt(
            statements.stream()
                .map(Oracle::inPostgresTerms)
                .collect(Collectors.joining(";\n"))
                .replace(" CONCURRENTLY", ""))
        .equals(Session.SUCCESS);
  }
}
