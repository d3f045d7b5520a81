package io.anabranch.simulation.cluster;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.HashMultiset;
import io.anabranch.gateway.frontend.SqlConnection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An application's migrations, and the tool that lists them. Each leaves a value of its own in the
 * first row of a table, so one query shows both what is listed and what has taken effect.
 *
 * @param withSeeds whether some leave seed rows in a busy table instead, and in one that they
 *     create
 */
record Migrations(Tool tool, boolean withSeeds) {
  private static final int SEED_ROWS = 4;

  static final int COUNT = 12;
  static final int TABLES = 3;

  /** A tool's table, how it lists migration N, and how it strikes it out. */
  enum Tool {
    KNEX(
        "knex_migrations (id serial PRIMARY KEY, name text, batch int)",
        "INSERT INTO knex_migrations (name, batch) SELECT 'N', coalesce(max(batch), 0) + 1 FROM knex_migrations",
        "name"),
    FLYWAY(
        "flyway_schema_history (installed_rank int PRIMARY KEY, version text, script text)",
        "INSERT INTO flyway_schema_history SELECT coalesce(max(installed_rank), 0) + 1, 'N', 'VN.sql' FROM flyway_schema_history",
        "version"),
    RAILS(
        "schema_migrations (version text PRIMARY KEY)",
        "INSERT INTO schema_migrations VALUES ('N')",
        "version"),
    /** It keeps only how many it has run. */
    ALEMBIC(
        "alembic_version (version_num text PRIMARY KEY)",
        "UPDATE alembic_version SET version_num = (N + 1)::text WHERE version_num = 'N'",
        "version_num");

    private final String definition;
    private final String listing;
    private final String column;

    Tool(String definition, String listing, String column) {
      this.definition = definition;
      this.listing = listing;
      this.column = column;
    }

    private String table() {
      return definition.split(" ")[0];
    }
  }

  /** Both lists are in order, and have a migration as often as it is listed or has run. */
  record Seen(List<Integer> listed, List<Integer> run) {}

  List<String> setUp() {
    List<String> statements = new ArrayList<>();
    statements.add("CREATE TABLE IF NOT EXISTS " + tool.definition);
    if (isLinear()) {
      statements.add("INSERT INTO alembic_version VALUES ('0') ON CONFLICT DO NOTHING");
    }
    for (int table = 0; table < TABLES; table++) {
      int own = table;
      String columns =
          IntStream.range(0, COUNT)
              .filter(n -> n % TABLES == own && rewrites(n))
              .mapToObj(n -> ", c%d bigint DEFAULT %d".formatted(n, mark(n)))
              .collect(joining());
      statements.add(
          "CREATE TABLE IF NOT EXISTS t%d (id int PRIMARY KEY, n int%s)".formatted(table, columns));
      statements.add(
          "INSERT INTO t%d (id) SELECT generate_series(1, 20) ON CONFLICT DO NOTHING"
              .formatted(table));
    }
    if (withSeeds) {
      statements.add(
          "CREATE TABLE IF NOT EXISTS plans (id bigserial PRIMARY KEY, mark int, n int)");
    }
    return statements;
  }

  boolean isLinear() {
    return tool == Tool.ALEMBIC;
  }

  /** Such a migration does harm if it runs twice, and has no way back but a revert. */
  static boolean rewrites(int n) {
    return n % 4 == 1;
  }

  boolean seeds(int n) {
    return withSeeds && (n % 4 == 3 || n == 0);
  }

  /** Returns the query for the rows that a migration gives its new table, and the busy one. */
  static String seedsOf(int n) {
    return "SELECT (SELECT string_agg(id || ':' || mark, ' ' ORDER BY id) FROM s%1$d), (SELECT count(*) FROM plans WHERE mark = %1$d)"
        .formatted(n);
  }

  static List<String> seedsExpected() {
    return List.of("1:7 2:8 3:9", Integer.toString(SEED_ROWS));
  }

  boolean createsTable(int n) {
    return seeds(n) && n % 8 != 7;
  }

  private String seeding(int n) {
    String table =
        "CREATE TABLE s%1$d (id serial PRIMARY KEY, mark int); INSERT INTO s%1$d (mark) VALUES (7), (8), (9); "
            .formatted(n);
    return "SET LOCAL anabranch.migration = on; "
        + (createsTable(n) ? table : "")
        + "INSERT INTO plans (mark) VALUES "
        + String.join(", ", Collections.nCopies(SEED_ROWS, "(" + n + ")"));
  }

  private static long mark(int n) {
    return 100L + n;
  }

  String up(int n) {
    String change =
        rewrites(n)
            ? "ALTER c%1$d TYPE bigint USING c%1$d * 1000"
            : n % 4 == 2
                ? "ADD c%d bigint GENERATED ALWAYS AS (id * %d000) STORED"
                : "ADD c%d bigint DEFAULT %d000";
    return transaction(
        seeds(n) ? seeding(n) : altering(n, change.formatted(n, mark(n))),
        tool.listing
            .replace("'N'", "'" + n + "'")
            .replace("VN.", "V" + n + ".")
            .replace("(N ", "(" + n + " "));
  }

  String down(int n) {
    String striking =
        isLinear()
            ? "UPDATE alembic_version SET version_num = '%d' WHERE version_num = '%d'"
                .formatted(n, n + 1)
            : "DELETE FROM %s WHERE %s = '%d'".formatted(tool.table(), tool.column, n);
    return transaction(altering(n, "DROP c" + n), striking);
  }

  private static String altering(int n, String change) {
    return "ALTER TABLE t%d %s".formatted(n % TABLES, change);
  }

  /** Alembic fails unless it has moved its version, which a rebase may have moved first. */
  private String transaction(String change, String history) {
    return "BEGIN; %s; %s; COMMIT"
        .formatted(
            change,
            isLinear()
                ? "WITH moved AS (%s RETURNING 1) SELECT 1 / count(*) FROM moved".formatted(history)
                : history);
  }

  Seen look(SqlConnection sql) {
    List<String> row =
        sql.run(
                "SELECT (SELECT string_agg(%s, ' ') FROM %s), %s, t0.*, t1.*, t2.* FROM t0, t1, t2 WHERE t0.id = 1 AND t1.id = 1 AND t2.id = 1"
                    .formatted(
                        tool.column,
                        tool.table(),
                        withSeeds
                            ? "(SELECT string_agg(mark::text, ' ') FROM plans WHERE mark >= 0)"
                            : "NULL"))
            .getFirst();
    Stream<Integer> listed =
        Stream.ofNullable(row.getFirst())
            .flatMap(names -> Stream.of(names.split(" ")))
            .map(Integer::valueOf)
            .flatMap(n -> isLinear() ? IntStream.range(0, n).boxed() : Stream.of(n));
    List<Integer> run = new ArrayList<>();
    HashMultiset<Integer> seeded = HashMultiset.create();
    Stream.ofNullable(row.get(1))
        .flatMap(marks -> Stream.of(marks.split(" ")))
        .forEach(n -> seeded.add(Integer.valueOf(n)));
    // A part of a migration's rows counts as a run of one that is never listed.
    seeded.forEachEntry((n, rows) ->
        run.addAll(rows % SEED_ROWS == 0 ? Collections.nCopies(rows / SEED_ROWS, n) : List.of(-1)));
    row.stream()
        .skip(2)
        .filter(Objects::nonNull)
        .map(Long::valueOf)
        .forEach(value -> {
          int times = 0;
          long left = value;
          for (; left >= 1000; left /= 1000) {
            times++;
          }
          run.addAll(Collections.nCopies(times, (int) (left - mark(0))));
        });
    return new Seen(listed.sorted().toList(), run.stream().sorted().toList());
  }
}
