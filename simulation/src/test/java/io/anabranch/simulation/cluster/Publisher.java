package io.anabranch.simulation.cluster;

import io.anabranch.base.SqlState;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Writes transactions that the shards must stage and drain. Each gives every page of every book a
 * new edition, so a reader that meets two editions has seen part of one.
 */
final class Publisher {
  static final String TABLE =
      """
      CREATE TABLE IF NOT EXISTS pages (book int, page int, edition int NOT NULL, proof text DEFAULT 'unread', PRIMARY KEY (book, page));
      CREATE UNIQUE INDEX IF NOT EXISTS by_edition ON pages (book, edition, page)\
      """;
  static final String CHANGE = "ALTER TABLE pages ALTER COLUMN edition TYPE bigint";

  /** A simulated store never compacts, so each edition makes later reads slower. */
  private static final int MOST_EDITIONS = 12;

  private static final int BOOKS = 4;
  private static final int PAGES = 16;

  private final World world;
  private final Exposure exposure;

  /** The last edition that was acknowledged, and the later ones that may have committed. */
  private final NavigableSet<Integer> possible = new TreeSet<>(Set.of(0));

  private int editions;
  private boolean publishing;

  Publisher(World world, Exposure exposure) {
    this.world = world;
    this.exposure = exposure;
  }

  private static String insert(int edition) {
    return "INSERT INTO pages SELECT i / %1$d, i %% %1$d, %2$d FROM generate_series(0, %3$d) i"
        .formatted(PAGES, edition, BOOKS * PAGES - 1);
  }

  /** Inserts one half of each book, nearly all under keys that no other edition has had. */
  private static String load(int edition, int printedAs, int half) {
    return "INSERT INTO pages SELECT i / %1$d, (i %% %1$d - 12) * 100 + 12 + %2$d, %3$d FROM generate_series(%4$d, %5$d, 2) i"
        .formatted(PAGES, edition, printedAs, half, BOOKS * PAGES - 1);
  }

  static String firstEdition() {
    return insert(0) + " ON CONFLICT DO NOTHING";
  }

  void publish(SqlConnection sql) {
    if (editions == MOST_EDITIONS) {
      return;
    }
    int edition = ++editions;
    String update = "UPDATE pages SET edition = " + edition;
    List<String> statements =
        switch (world.random().nextInt(5)) {
          case 0 -> List.of(update);
          case 1 -> List.of("BEGIN", "DELETE FROM pages", insert(edition), "COMMIT");
          case 2 -> List.of("BEGIN", "UPDATE pages SET edition = -1", "ROLLBACK", update);
          case 3 ->
              List.of(
                  "BEGIN",
                  "DELETE FROM pages",
                  load(edition, edition, 0),
                  "SAVEPOINT half",
                  load(edition, -1, 1),
                  "ROLLBACK TO half",
                  load(edition, edition, 1),
                  "COMMIT");
          default ->
              List.of(
                  "BEGIN",
                  update + " WHERE page < 12",
                  "SAVEPOINT most",
                  "UPDATE pages SET edition = -1",
                  "ROLLBACK TO most",
                  update + " WHERE page >= 12",
                  "COMMIT");
        };
    publishing = true;
    try {
      for (String statement : statements.subList(0, statements.size() - 1)) {
        sql.run(statement);
        sql.scheduler()
            .sleep(
                world.between(
                    Duration.ofMillis(1), Duration.ofMillis(world.chance(0.2) ? 800 : 5)));
      }
      possible.add(edition);
      sql.run(statements.getLast());
    } catch (SqlConnection.Failure e) {
      if (!e.state.equals(SqlState.STATEMENT_COMPLETION_UNKNOWN.code())) {
        possible.remove(edition);
      }
      world.check(
          exposure == Exposure.ALL || Application.isOvertaken(e),
          "a large transaction outlives handovers and swaps",
          statements,
          e);
      sql.run("ROLLBACK");
      throw e;
    } finally {
      publishing = false;
    }
    possible.headSet(edition).clear();
    world.count("large commit");
  }

  /** Reads production, which must show one edition: the last acknowledged, or a later one. */
  void proofread(SqlConnection sql) {
    Set<Integer> allowed = new TreeSet<>(possible);
    int newestBefore = editions;
    boolean underWay = publishing;
    Set<Integer> seen;
    try {
      seen = editionsIn(sql, "true", BOOKS);
    } catch (SqlConnection.Failure e) {
      if (exposure == Exposure.ALL && e.state.equals(SqlState.SNAPSHOT_TOO_OLD.code())) {
        return;
      }
      throw e;
    }
    world.check(
        seen.stream()
            .allMatch(edition ->
                allowed.contains(edition)
                    || edition > newestBefore
                    || (edition == newestBefore && underWay)),
        "a large commit is there once acknowledged, and never if it failed",
        seen,
        allowed);
  }

  /** A live branch's shards advance apart, but each shows a large commit whole. */
  Set<Integer> readOnBranch(SqlConnection sql) {
    int book = world.random().nextInt(BOOKS);
    editionsIn(sql, "book = " + book, 1);
    return editionsIn(sql, "book = " + book + " AND edition >= -1", 1);
  }

  /** Reads a paused branch, or any database at rest. */
  Set<Integer> readStill(SqlConnection sql) {
    return editionsIn(sql, "true", BOOKS);
  }

  private Set<Integer> editionsIn(SqlConnection sql, String condition, int books) {
    List<List<String>> rows = sql.run("SELECT edition FROM pages WHERE " + condition);
    Set<Integer> seen = new TreeSet<>();
    rows.forEach(row -> seen.add(Integer.valueOf(row.getFirst())));
    world.check(
        rows.size() == books * PAGES && seen.size() == 1 && !seen.contains(-1),
        "a reader sees all of a large commit or none",
        condition,
        rows);
    return seen;
  }
}
