package io.anabranch.system.clients;

import static io.anabranch.system.clients.Sql.execute;
import static io.anabranch.system.clients.Sql.query;
import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Compares generated statements with PostgreSQL's, on uneven data where the index that the rules
 * choose is often the wrong one, so that shards change over.
 */
class IndexChoiceTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 3);
  @AutoClose private static final Postgres postgres = Postgres.start();

  private static final List<String> CONDITIONS =
      List.of(
          "status = 'paid'",
          "status = 'paid'",
          "status = 'open'",
          "status IN ('paid', 'void')",
          "carrier = 17",
          "carrier = 0",
          "carrier IN (3, 5, 199)",
          "(carrier = 4 OR carrier > 197)",
          "carrier IS NULL",
          "day >= 3",
          "day BETWEEN 40 AND 44",
          "day < 300",
          "account = 0",
          "account IN (0, 1, 2)",
          "id > 11000",
          "cents % 97 = 0",
          "cents = 77",
          "cents > 0",
          "lower(status) = 'paid'");

  private final Random random = new Random(1);

  @Test
  void everyWayGivesPostgresAnswer() throws Exception {
    String[] tables = {
      "CREATE TABLE bills (account int, id int, carrier int, status text, day int, cents int, PRIMARY KEY (account, id))",
      "CREATE INDEX ON bills (carrier)",
      "CREATE TABLE states (name text PRIMARY KEY, rank int)",
      "INSERT INTO states VALUES ('paid', 1), ('open', 2), ('void', 3)",
      """
      INSERT INTO bills SELECT CASE WHEN g % 2 = 0 THEN 0 ELSE g % 41 END, g, CASE WHEN g % 3 = 0 THEN 0 ELSE nullif(g % 200, 9) END,
        CASE WHEN g > 11300 THEN 'open' WHEN g % 50 = 0 THEN 'void' ELSE 'paid' END, nullif(g * 7 % 365, 100), g * 31 % 1009
      FROM generate_series(1, 12000) g\
      """
    };
    String[] indexes = {
      "CREATE INDEX ON bills (status, day)",
      "CREATE INDEX ON bills (day DESC)",
      "CREATE INDEX ON bills (account, status, cents)",
      "CREATE INDEX ON bills (lower(status), id)",
      "CREATE INDEX ON bills (cents) WHERE status = 'paid'"
    };
    try (Connection theirs = postgres.connect()) {
      execute(theirs, tables);
      cluster.execute(PRODUCTION, tables);
      cluster.ok("branch", "create", "indexed");
      cluster.execute("indexed", indexes);
      compare("indexed", theirs);
      cluster.merge("indexed");
      compare(PRODUCTION, theirs);
      cluster.kill(cluster.leader(PRODUCTION, 0));
      compare(PRODUCTION, theirs);

      // Such a branch runs its queries on production's rows, whose values differ from its own.
      String rewrite =
          "ALTER TABLE bills ALTER day TYPE int USING 364 - day, ALTER cents TYPE bigint USING 1008 - cents, ALTER carrier TYPE smallint";
      execute(theirs, rewrite);
      cluster.ok("branch", "create", "computed");
      cluster.execute("computed", rewrite);
      compare("computed", theirs);
    }
  }

  private void compare(String database, Connection theirs) throws SQLException {
    try (Connection ours = cluster.connect(database)) {
      for (int round = 0; round < 12; round++) {
        boolean writes = round % 2 == 1;
        List<String> statements = new ArrayList<>();
        for (int i = 0; i < 25; i++) {
          statements.add(writes && i % 8 == 0 ? write() : read());
        }
        if (writes) {
          execute(ours, round % 4 == 1 ? "BEGIN" : "BEGIN ISOLATION LEVEL REPEATABLE READ");
          execute(theirs, "BEGIN");
        }
        for (String sql : statements) {
          List<String> found = query(ours, sql);
          List<String> expected = query(theirs, sql);
          if (!sql.contains("ORDER BY")) {
            Collections.sort(found);
            Collections.sort(expected);
          }
          assertThat(found).as(sql).isEqualTo(expected);
        }
        if (writes) {
          execute(ours, "ROLLBACK");
          execute(theirs, "ROLLBACK");
        }
      }
    }
  }

  private String where() {
    List<String> all = new ArrayList<>();
    for (int i = random.nextInt(3); i >= 0; i--) {
      all.add(CONDITIONS.get(random.nextInt(CONDITIONS.size())));
    }
    return " WHERE " + String.join(" AND ", all);
  }

  private String read() {
    String page = pick("", " LIMIT 1", " LIMIT 10", " LIMIT 400 OFFSET 30");
    String direction = pick("", " DESC");
    String column = pick("day", "cents", "id", "carrier");
    return switch (random.nextInt(7)) {
      case 0 -> "SELECT count(*), sum(id) FROM bills" + where();
      case 1 -> "SELECT id, day FROM bills" + where();
      case 2 ->
          "SELECT count(*), count(DISTINCT id) FROM (SELECT id FROM bills" + where() + page + ") s";
      case 3 ->
          "SELECT account, id FROM bills"
              + where()
              + " ORDER BY account"
              + direction
              + ", id"
              + direction
              + page;
      case 4 ->
          "SELECT rank, count(*), sum(id) FROM states JOIN bills ON status = name"
              + where()
              + " AND rank <> "
              + random.nextInt(4)
              + " GROUP BY 1";
      default -> "SELECT " + column + " FROM bills" + where() + " ORDER BY 1" + direction + page;
    };
  }

  private String write() {
    String few = where() + " AND id % 11 = " + random.nextInt(11);
    return pick(
        "UPDATE bills SET day = 364 - day, carrier = 17 - carrier, status = CASE status WHEN 'paid' THEN 'open' ELSE 'paid' END"
            + few
            + " RETURNING id",
        "DELETE FROM bills" + few + " RETURNING id",
        "SELECT id FROM bills" + few + " FOR UPDATE",
        "SELECT day FROM bills" + few + " ORDER BY day LIMIT 5 FOR UPDATE");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
