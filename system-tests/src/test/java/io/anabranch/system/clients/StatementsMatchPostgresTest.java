package io.anabranch.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the same statements on a sharded cluster and on PostgreSQL, and wants the same answers. */
class StatementsMatchPostgresTest {
  private static TestCluster cluster;
  private static Postgres postgres;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(3, 1);
    postgres = Postgres.start();
  }

  @AfterAll
  static void stop() {
    cluster.close();
    postgres.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"queries", "keys", "writes", "transactions", "copy", "catalogs"})
  void psqlPrintsTheSame(String script) throws Exception {
    URI production = cluster.url(TestCluster.PRODUCTION);
    assertThat(transcript(production, script))
        .isEqualTo(transcript(URI.create(postgres.url()), script));
  }

  /** A wrong key range or a wrong claim of order shows as a missing or misplaced row. */
  @Test
  void randomConditionsFindTheSameRowsInTheSameOrder() throws Exception {
    try (Connection ours = cluster.connect(TestCluster.PRODUCTION);
        Connection theirs = postgres.connect()) {
      for (Connection connection : List.of(ours, theirs)) {
        Sql.execute(
            connection,
            "CREATE TABLE r (a int, b bigint, c smallint, d numeric, t varchar(4), PRIMARY KEY (a, b))",
            "CREATE INDEX ON r (c DESC, d)",
            "CREATE INDEX ON r (t NULLS FIRST, a DESC)",
            "CREATE INDEX ON r ((b + c)) WHERE d > 2",
            "CREATE UNIQUE INDEX ON r (b, a, d)",
            "CREATE INDEX ON r (d) WHERE d IS NOT NULL",
            "INSERT INTO r SELECT g % 8 - 1, g / 8, nullif(g % 7, 6), nullif(g % 11, 3) / 2.0, nullif(g % 5, 2)::text FROM generate_series(0, 79) g");
      }
      var random = new SplittableRandom(1);
      for (int i = 0; i < 3000; i++) {
        String sql = randomQuery(random);
        assertThat(Sql.query(ours, sql)).as(sql).isEqualTo(Sql.query(theirs, sql));
      }
    }
  }

  private static String transcript(URI database, String script) throws Exception {
    return Program.psql(
            database, "-aA", "-v", "VERBOSITY=sqlstate", "-f", "scripts/" + script + ".sql")
        .succeeded()
        .replace("|" + database.getUserInfo().split(":")[0], "|owner");
  }

  /** Only the sort keys are selected under a limit, since ties may come in any order. */
  private static String randomQuery(SplittableRandom random) {
    String where =
        IntStream.range(0, random.nextInt(1, 4))
            .mapToObj(_ -> condition(random, 2))
            .collect(Collectors.joining(" AND "));
    if (random.nextBoolean()) {
      return "SELECT * FROM r WHERE " + where + " ORDER BY a, b";
    }
    List<String> keys =
        pick(
            random,
            List.of("a", "b"),
            List.of("b"),
            List.of("c", "d"),
            List.of("c"),
            List.of("d"),
            List.of("t", "a"),
            List.of("b + c"));
    String order =
        keys.stream()
            .map(key ->
                key
                    + pick(random, "", " DESC")
                    + pick(random, "", "", " NULLS FIRST", " NULLS LAST"))
            .collect(Collectors.joining(", "));
    return "SELECT "
        + String.join(", ", keys)
        + " FROM r WHERE "
        + where
        + " ORDER BY "
        + order
        + pick(random, "", " LIMIT 3", " LIMIT 7 OFFSET 2");
  }

  private static String condition(SplittableRandom random, int depth) {
    String column = pick(random, "a", "a", "b", "c", "d", "t", "b + c");
    Supplier<String> value =
        () ->
            random.nextInt(20) == 0
                ? "NULL"
                : column.equals("t")
                    ? "'" + random.nextInt(6) + pick(random, "", "", "12345") + "'"
                    : random.nextInt(-2, 9) + pick(random, "", "", "", "", "", ".5", "0000000000");
    String comparison = pick(random, " = ", " = ", " < ", " <= ", " > ", " >= ", " <> ");
    return switch (random.nextInt(depth == 0 ? 7 : 9)) {
      case 0, 1 -> column + comparison + value.get();
      case 2 -> value.get() + comparison + column;
      case 3 -> column + " IN (" + value.get() + ", " + value.get() + ", " + value.get() + ")";
      case 4 -> column + " BETWEEN " + value.get() + " AND " + value.get();
      case 5 -> pick(random, column + " IS NULL", column + " IS NOT NULL", "d > 2");
      case 6 -> "(a, b)" + comparison + "(" + random.nextInt(7) + ", " + random.nextInt(9) + ")";
      default ->
          "("
              + condition(random, depth - 1)
              + pick(random, " OR ", " OR ", " AND ")
              + condition(random, depth - 1)
              + ")";
    };
  }

  @SafeVarargs
  private static <T> T pick(SplittableRandom random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
