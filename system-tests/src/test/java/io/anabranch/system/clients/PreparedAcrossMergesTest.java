package io.anabranch.system.clients;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/**
 * A prepared statement keeps what was described, or gets the error by which drivers prepare again.
 */
class PreparedAcrossMergesTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);

  @Test
  void aStarOverAJoinKeepsEachSidesColumns() throws Exception {
    String views =
        "CREATE VIEW one AS SELECT id FROM sides; CREATE VIEW two AS SELECT id + 1 AS id FROM sides";
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE sides (id int PRIMARY KEY); INSERT INTO sides VALUES (1);" + views);
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      prepare(client, "both", "SELECT * FROM one, two");
      say(client, "Query PREPARE whole AS SELECT * FROM sides");
      List<String> whole = say(client, "Query EXECUTE whole");
      merge(
          "sides",
          "DROP VIEW one, two",
          "ALTER TABLE sides ADD n int",
          views.replace("FROM sides", "FROM sides WHERE id > 0"));

      assertThat(run(client, "both")).isEqualTo("1|2");
      assertThat(say(client, "Query EXECUTE whole")).isEqualTo(whole);
    }
  }

  @Test
  void aDeclaredEnumKeepsItsOrderAndLearnsNewValues() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TYPE stage AS ENUM ('new', 'sent', 'paid'); CREATE TABLE staged (id int PRIMARY KEY, seen stage[], at timestamp)");
    try (Connection connection = cluster.connect(PRODUCTION);
        var insert = connection.prepareStatement("INSERT INTO staged VALUES (?, ?, ?)")) {
      for (int id = 0; id < 7; id++) {
        insert.setInt(1, id);
        insert.setArray(2, connection.createArrayOf("stage", new String[] {"new"}));
        insert.setTimestamp(3, new Timestamp(0));
        assertThat(insert.executeUpdate()).isOne();
      }
      Sql.execute(connection, "PREPARE later (stage, stage) AS SELECT greatest($1, $2)::text");
      assertThat(Sql.query(connection, "EXECUTE later ('sent', 'paid')")).containsExactly("paid");

      merge("stages", "ALTER TYPE stage ADD VALUE 'filed'");
      assertThat(Sql.query(connection, "EXECUTE later ('sent', 'filed')")).containsExactly("filed");
    }
  }

  @Test
  void jsonAndInetAreConvertedBack() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE visits (id int PRIMARY KEY, address text, details jsonb)",
        "INSERT INTO visits VALUES (1, '10.0.0.1', '[1]')");
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      prepare(client, "visit", "SELECT address, details FROM visits");
      merge(
          "visits",
          "ALTER TABLE visits ALTER address TYPE inet USING address::inet, ALTER details TYPE json");

      assertThat(run(client, "visit")).isEqualTo("10.0.0.1|[1]");
    }
  }

  @Test
  void anIdleGatewayTypesParametersByTheNewestSchema() throws Exception {
    cluster.execute(
        PRODUCTION, "CREATE TABLE idle (id int PRIMARY KEY, a int, b int)", "SELECT * FROM idle");
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      merge("idle-a", "ALTER TABLE idle ALTER a TYPE numeric");
      say(client, "Query PREPARE add AS INSERT INTO idle VALUES (1, $1); EXECUTE add (19.6)");
      merge("idle-b", "ALTER TABLE idle ALTER b TYPE real");
      say(client, "Parse - UPDATE idle SET b = $1", "Bind - - 0x40a00000", "Execute - 0", "Sync");
    }

    assertThat(cluster.query(PRODUCTION, "SELECT a, b::int FROM idle")).containsExactly("19.6|5");
  }

  @Test
  void aReplacedViewOfConstantsGivesNoWriteErrorOrEffectByItsOldText() throws Exception {
    String view = "CREATE OR REPLACE VIEW chosen (n) AS ";
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE marked (id int PRIMARY KEY); CREATE SEQUENCE marks",
        "INSERT INTO marked VALUES (1), (2)",
        view + "SELECT 1 WHERE false",
        "SELECT * FROM chosen",
        view + "VALUES (1), (900)",
        "DELETE FROM marked USING chosen WHERE id = n");
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM marked")).containsExactly("2");

    cluster.execute(PRODUCTION, view + "VALUES (800)");
    assertThat(cluster.query(PRODUCTION, "SELECT (SELECT n FROM chosen)")).containsExactly("800");

    cluster.execute(PRODUCTION, view + "VALUES (7)", "SELECT setval('marks', n) FROM chosen");
    assertThat(cluster.query(PRODUCTION, "SELECT nextval('marks')")).containsExactly("8");
  }

  @Test
  void aDeleteThatCannotReturnItsWholeRowsDeletesNone() throws Exception {
    cluster.execute(
        PRODUCTION, "CREATE TABLE outbox (id int PRIMARY KEY)", "INSERT INTO outbox VALUES (1)");
    String taking = "WITH gone AS (DELETE FROM outbox RETURNING *) SELECT * FROM gone";
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      prepare(client, "plain", "DELETE FROM outbox RETURNING *");
      prepare(client, "with", taking);
      merge("outbox", "ALTER TABLE outbox ADD tax int DEFAULT 19");

      assertThat(run(client, "plain")).isEqualTo("E 0A000");
      assertThat(run(client, "with")).isEqualTo("E 0A000");
      assertThat(
              say(
                  client,
                  "Query COPY (" + taking + ") TO STDOUT (FORMAT csv, FORCE_QUOTE (other))"))
          .contains("E 42P10");
    }
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM outbox")).containsExactly("1|19");
  }

  @Test
  void parametersKeepTheTypesThatWereDescribed() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE charges (id int PRIMARY KEY, amount int, due date, paid timestamp, code text, small int)",
        "INSERT INTO charges VALUES (1, 20, '2024-01-31', NULL, '7', 1)");
    merge(
        "wider",
        "ALTER TABLE charges ALTER amount TYPE numeric, ALTER due TYPE timestamptz, ALTER paid TYPE timestamptz, ALTER code TYPE int USING code::int");
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      say(client, "Query SET timezone = 'UTC'");
      prepare(client, "amount", "SELECT count(*) FROM charges WHERE amount = $1");
      prepare(client, "amounts", "SELECT count(*) FROM charges WHERE amount = ANY($1)");
      prepare(client, "divided", "SELECT (amount / $1)::numeric(4,1) FROM charges");
      prepare(client, "due", "SELECT count(*) FROM charges WHERE due >= $1");
      prepare(client, "paid", "UPDATE charges SET paid = $1 RETURNING paid::timestamp::text");
      prepare(client, "code", "SELECT count(*) FROM charges WHERE code = $1");
      prepare(client, "both", "SELECT count(*) FROM charges WHERE code = $1 AND amount = $2");
      cluster.ok("merge", "revert", "wider");

      assertThat(run(client, "amount 0x000200000000000100131770")).as("19.6").isEqualTo("0");
      assertThat(run(client, "amount 20.00")).isEqualTo("1");
      assertThat(run(client, "amounts {19.6,20.4}")).isEqualTo("0");
      assertThat(run(client, "divided 8")).isEqualTo("2.5");
      assertThat(run(client, "due 2024-01-31T12:00:00Z")).isEqualTo("0");
      assertThat(run(client, "paid 2024-01-01T13:00:00+01:00")).isEqualTo("2024-01-01 12:00:00");
      // No operator compares the text column with an integer, so the values are converted.
      assertThat(run(client, "code 0x00000007")).isEqualTo("1");
      assertThat(run(client, "code 007")).isEqualTo("E 0A000");
      assertThat(run(client, "code 7")).isEqualTo("1");
      assertThat(run(client, "code 7a")).isEqualTo("0");
      assertThat(run(client, "both 7|20")).isEqualTo("1");
      assertThat(run(client, "both 7|19.6")).isEqualTo("E 0A000");

      prepare(client, "small", "UPDATE charges SET small = $1 RETURNING small::text");
      merge("larger", "ALTER TABLE charges ALTER small TYPE bigint");
      assertThat(run(client, "small 5000000000")).isEqualTo("5000000000");
    }
  }

  @Test
  void arraysFollowAMergeAndItsRevert() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE posts (id int PRIMARY KEY, ns int[] DEFAULT '{7}' CHECK (0 < ALL (ns)), tags varchar(3)[], topic text)",
        "CREATE INDEX ON posts (ns)",
        "CREATE INDEX ON posts ((ns[1]), (ns[2:] || id)) WHERE ARRAY[id] <@ ns",
        "INSERT INTO posts VALUES (1, '{1,NULL}', '{\"a,b\"}', 'x y')");
    try (var client = new RawClient(cluster.url(PRODUCTION));
        var jdbc = cluster.connect(PRODUCTION);
        var insert =
            jdbc.prepareStatement(
                "INSERT INTO posts (id, ns, tags) VALUES (2, ?, ?) RETURNING ns")) {
      prepare(client, "has", "SELECT ns, tags FROM posts WHERE ns @> $1");
      merge(
          "lists",
          "ALTER TABLE posts ALTER ns TYPE numeric[], ALTER tags TYPE text[], ALTER topic TYPE text[] USING string_to_array(topic, ' '), ADD days date[] NOT NULL DEFAULT '{}'");

      assertThat(cluster.query(PRODUCTION, "SELECT * FROM posts"))
          .containsExactly("1|{1,NULL}|{\"a,b\"}|{x,y}|{}");
      assertThat(run(client, "has {1}")).isEqualTo("{1,NULL}|{\"a,b\"}");
      assertThat(run(client, "has 0x00000001000000000000001700000001000000010000000400000001"))
          .isEqualTo("{1,NULL}|{\"a,b\"}");
      insert.setObject(1, new long[] {2, 3});
      insert.setArray(2, jdbc.createArrayOf("text", new String[] {"\"", null}));
      try (var row = insert.executeQuery()) {
        row.next();
        assertThat((Object[]) row.getArray(1).getArray())
            .containsExactly(new BigDecimal(2), new BigDecimal(3));
      }

      cluster.ok("merge", "revert", "lists");
      assertThat(
              cluster.query(
                  PRODUCTION, "SELECT *, pg_typeof(ns) FROM posts WHERE ns > '{}' ORDER BY ns"))
          .containsExactly(
              "1|{1,NULL}|{\"a,b\"}|x y|integer[]", "2|{2,3}|{\"\\\"\",NULL}|null|integer[]");
    }
  }

  @Test
  void anArrayOfAnEnumFollowsItsType() throws Exception {
    cluster.execute(PRODUCTION, "CREATE TYPE hue AS ENUM ('red', 'blue')");
    assertThat(
            cluster.query(
                PRODUCTION, "SELECT array_agg(h ORDER BY h) FROM unnest('{blue,red}'::hue[]) h"))
        .containsExactly("{red,blue}");
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE hues (id int PRIMARY KEY, h hue[] DEFAULT '{red}' CHECK (h && '{red,blue}'))",
        "CREATE INDEX ON hues (h)",
        "INSERT INTO hues VALUES (1, '{blue,NULL,red}')");
    cluster.ok("branch", "create", "old_hues");
    cluster.ok("branch", "create", "new_hues");
    cluster.execute(
        "new_hues",
        "ALTER TYPE hue RENAME VALUE 'red' TO 'rose'",
        "ALTER TYPE hue ADD VALUE 'red' BEFORE 'rose'");
    cluster.merge("new_hues");
    cluster.execute(PRODUCTION, "INSERT INTO hues VALUES (2, DEFAULT), (3, '{red,rose}')");
    String all = "SELECT h FROM hues ORDER BY h";
    assertThat(cluster.query(PRODUCTION, all))
        .containsExactly("{red,rose}", "{rose}", "{blue,NULL,rose}");
    assertThat(cluster.query(PRODUCTION, "SELECT id FROM hues WHERE h = '{rose}'"))
        .containsExactly("2");
    cluster.ok("branch", "wait", "old_hues");
    assertThat(cluster.query("old_hues", all)).containsExactly("{red}", "{blue,NULL,red}");
    cluster.execute(PRODUCTION, "DELETE FROM hues WHERE 'red' = ANY (h)");
    cluster.ok("merge", "revert", "new_hues");
    assertThat(cluster.query(PRODUCTION, all)).containsExactly("{red}", "{blue,NULL,red}");
    cluster.ok("branch", "drop", "old_hues");
  }

  @Test
  void eachResultColumnKeepsItsValue() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE invoices (id int PRIMARY KEY, tax int, fee int)",
        "INSERT INTO invoices VALUES (1, 9, 7)");
    List<String> statements =
        List.of(
            "SELECT *, coalesce(tax, 0), coalesce(id, 0) FROM invoices",
            "SELECT * FROM (SELECT *, tax + 1, tax + 2 FROM invoices) i",
            "SELECT *, tax + 1, * FROM invoices UNION ALL SELECT *, tax + 1, * FROM invoices",
            "UPDATE invoices SET tax = 9 RETURNING *, id + tax AS gross");
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      List<String> before = new ArrayList<>();
      for (int i = 0; i < statements.size(); i++) {
        prepare(client, "s" + i, statements.get(i));
        before.add(run(client, "s" + i));
      }
      assertThat(before).containsExactly("1|9|7|9|1", "1|9|7|10|11", "1|9|7|10|1|9|7", "1|9|7|10");
      merge(
          "gross",
          "ALTER TABLE invoices ADD gross int",
          "ALTER TABLE invoices RENAME fee TO old_fee",
          "ALTER TABLE invoices ADD new_fee int");
      for (int i = 0; i < statements.size(); i++) {
        assertThat(run(client, "s" + i)).as(statements.get(i)).isEqualTo(before.get(i));
      }
    }
  }

  @Test
  void aParameterThatHasTwoReadingsAsTextIsRefused() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE bills (id int PRIMARY KEY, paid boolean, at timestamptz)",
        "INSERT INTO bills VALUES (1, true, '2024-01-01 10:00Z')");
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      prepare(client, "paid", "SELECT count(*) FROM bills WHERE paid = $1");
      prepare(client, "any", "SELECT count(*) FROM bills WHERE paid = ANY($1)");
      prepare(client, "at", "SELECT count(*) FROM bills WHERE at = $1");
      merge("texts", "ALTER TABLE bills ALTER paid TYPE text, ALTER at TYPE text");
      for (String unsure : List.of("paid t", "any {t,f}", "at 2024-01-01T10:00:00.000Z")) {
        assertThat(run(client, unsure)).as(unsure).isEqualTo("E 0A000");
      }
      for (String sure : List.of("paid true", "paid 0x01", "any {true,maybe}")) {
        assertThat(run(client, sure)).as(sure).isEqualTo("1");
      }
    }
  }

  @Test
  void aParameterThatComparesInAnotherWayAsTextIsRefused() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TYPE grade AS ENUM ('low', 'high')",
        "CREATE TABLE items (id int PRIMARY KEY, price numeric(8,2), qty int, g grade)",
        "INSERT INTO items VALUES (1, 1.5, 10, 'high')");
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      prepare(client, "price", "SELECT count(*) FROM items WHERE price = $1");
      prepare(client, "prices", "SELECT count(*) FROM items WHERE price = ANY($1)");
      prepare(client, "below", "DELETE FROM items WHERE qty < $1 RETURNING id");
      prepare(client, "most", "SELECT greatest(qty, $1) FROM items");
      prepare(client, "grade", "SELECT count(*) FROM items WHERE g < $1");
      prepare(client, "qty", "SELECT count(*) FROM items WHERE qty IN ($1, $2)");
      prepare(client, "same", "SELECT count(*) FROM items WHERE g = $1");
      prepare(
          client,
          "set",
          "UPDATE items SET price = coalesce($1, price) WHERE qty = $2 RETURNING id");
      merge(
          "words",
          "ALTER TABLE items ALTER price TYPE text, ALTER qty TYPE text, ALTER g TYPE text");
      for (String other : List.of("price 1.5", "prices {1.5}", "below 9", "most 9", "grade low")) {
        assertThat(run(client, other)).as(other).isEqualTo("E 0A000");
      }
      for (String same : List.of("qty 9|10", "same high", "set 2.5|10")) {
        assertThat(run(client, same)).as(same).isEqualTo("1");
      }
    }
  }

  @Test
  void aParameterThatHasBecomeTextIsTakenOnlyWhereItKeepsItsMeaning() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE rates (id int, step numeric, code numeric, PRIMARY KEY (id, step))",
        "CREATE UNIQUE INDEX ON rates (id, code)",
        "CREATE TABLE lots (id int PRIMARY KEY, n numeric, qty int)",
        "INSERT INTO rates VALUES (1, 1.50, 1.50)",
        "INSERT INTO lots VALUES (1, 1.50, 10)");
    String upsert = "INSERT INTO lots (id, n) VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET ";
    List<String> outdated =
        List.of(
            "SELECT count(*) FROM lots WHERE n = (SELECT coalesce($1, n) FROM lots)",
            "SELECT count(*) FROM (SELECT n FROM lots UNION SELECT $1) s",
            "SELECT count(*) FROM (SELECT n, coalesce($1, n) x FROM lots) s WHERE n = x",
            "WITH s AS (SELECT coalesce(n, $1) x FROM lots) SELECT count(DISTINCT x) FROM s",
            "SELECT DISTINCT coalesce(n, $1) FROM lots",
            "SELECT id, coalesce(n, $1) x FROM lots ORDER BY x",
            "SELECT coalesce(n, $1) FROM lots GROUP BY 1",
            "SELECT id FROM lots ORDER BY coalesce(n, $1)",
            "SELECT max(coalesce(n, $1)) FROM lots",
            "SELECT row_number() OVER (ORDER BY coalesce(n, $1)) FROM (SELECT n FROM lots) s",
            upsert + "qty = lots.qty WHERE lots.n = excluded.n RETURNING id",
            "INSERT INTO rates VALUES (1, $1) ON CONFLICT (id, step) DO UPDATE SET id = 1 RETURNING id",
            "INSERT INTO rates SELECT 1, 2, $1 ON CONFLICT DO NOTHING RETURNING id",
            "UPDATE rates SET code = $1 RETURNING id");
    List<String> kept =
        List.of(
            upsert + "n = excluded.n RETURNING id",
            "INSERT INTO lots SELECT 2, $1 RETURNING id - 1",
            "DELETE FROM lots WHERE id = 2 RETURNING id - 1, coalesce(n, $1)",
            "UPDATE lots SET n = CASE WHEN id = 1 THEN $1 ELSE n END RETURNING id",
            "SELECT id, coalesce(n, $1) FROM lots ORDER BY id",
            "SELECT count(*) FROM (SELECT id FROM lots WHERE (id, qty) = (1, $1)) s",
            "SELECT count(*) FROM lots WHERE qty = coalesce($1, qty) OR $1 IS NULL",
            "SELECT count(*) FROM (SELECT $1 IN (SELECT qty FROM lots) found) s WHERE found");
    List<String> all = Stream.concat(outdated.stream(), kept.stream()).toList();
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      for (int i = 0; i < all.size(); i++) {
        prepare(client, "s" + i, all.get(i));
      }
      merge(
          "labels",
          "ALTER TABLE rates ALTER step TYPE text, ALTER code TYPE text",
          "ALTER TABLE lots ALTER n TYPE text, ALTER qty TYPE text");
      for (int i = 0; i < all.size(); i++) {
        assertThat(run(client, "s" + i + (i < outdated.size() ? " 1.5" : " 10")))
            .as(all.get(i))
            .isIn(i < outdated.size() ? List.of("E 0A000") : List.of("1", "1|10"));
      }
    }
  }

  @Test
  void aColumnIsNotShownUnderAnotherColumnsName() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
        "INSERT INTO accounts VALUES (1, 100)");
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      prepare(client, "read", "SELECT * FROM accounts");
      prepare(client, "inner", "SELECT * FROM (SELECT * FROM accounts) a");
      prepare(client, "union", "SELECT * FROM accounts UNION ALL SELECT * FROM accounts");
      prepare(client, "write", "UPDATE accounts SET balance = 110 RETURNING *");
      prepare(client, "named", "SELECT balance FROM accounts");
      merge(
          "balances",
          "ALTER TABLE accounts RENAME balance TO old_balance",
          "ALTER TABLE accounts ADD balance bigint USING old_balance + 1");
      for (String star : List.of("read", "inner", "union", "write")) {
        assertThat(run(client, star)).as(star).isEqualTo("E 0A000");
      }
      assertThat(run(client, "named")).isEqualTo("101");
    }
  }

  @Test
  void aColumnThatIsNotShownDecidesNoRowAndNoOrder() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE sales (id int PRIMARY KEY, net int)",
        "CREATE TABLE quotes (id int PRIMARY KEY, net int)",
        "INSERT INTO sales VALUES (1, 200), (2, 100)",
        "INSERT INTO quotes VALUES (1, 200), (2, 100)");
    List<String> outdated =
        List.of(
            "SELECT *, net + 1 FROM sales ORDER BY 3",
            "SELECT DISTINCT ON (3) *, net + 1 FROM sales",
            "SELECT *, net + 1 FROM sales GROUP BY id, 3",
            "SELECT * FROM (SELECT *, net + 1 FROM sales ORDER BY 3 LIMIT 1) s",
            "SELECT * FROM (SELECT *, net + 1 FROM sales) s (a, b, c) ORDER BY c",
            "WITH s (a, b, c) AS (SELECT *, net + 1 FROM sales) SELECT * FROM s ORDER BY c",
            "SELECT * FROM sales UNION SELECT * FROM quotes",
            "SELECT DISTINCT * FROM (SELECT * FROM sales UNION ALL SELECT * FROM quotes) s",
            "SELECT *, 0 FROM sales UNION ALL SELECT 0, * FROM quotes");
    List<String> kept =
        List.of(
            "SELECT * FROM sales ORDER BY 2",
            "SELECT DISTINCT * FROM sales ORDER BY net",
            "SELECT DISTINCT ON (2) * FROM sales",
            "SELECT * FROM (SELECT * FROM sales ORDER BY 2 LIMIT 1) s (a, b)",
            "SELECT * FROM sales UNION ALL SELECT * FROM quotes ORDER BY 2",
            "SELECT id, net FROM (SELECT * FROM sales UNION SELECT * FROM quotes) s ORDER BY 2");
    List<String> all = Stream.concat(outdated.stream(), kept.stream()).toList();
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      for (int i = 0; i < all.size(); i++) {
        prepare(client, "s" + i, all.get(i));
      }
      merge(
          "ranks",
          "ALTER TABLE sales ADD n int USING id, ALTER net TYPE numeric",
          "ALTER TABLE quotes ADD n int USING id + 1");
      for (int i = 0; i < all.size(); i++) {
        assertThat(run(client, "s" + i))
            .as(all.get(i))
            .isEqualTo(i < outdated.size() ? "E 0A000" : "2|100");
      }
    }
  }

  @Test
  void jdbcGoesOnThroughEachKindOfEditAndItsRevert() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE pooled (id serial PRIMARY KEY, n int, unused text, label varchar(9))");
    try (Connection text = cluster.connect(PRODUCTION);
        Connection binary = cluster.connect(PRODUCTION)) {
      text.unwrap(PGConnection.class).setPrepareThreshold(1);
      binary.unwrap(PGConnection.class).setPrepareThreshold(-1);
      int edits = 0;
      for (String edit :
          List.of(
              "DROP unused",
              "ADD added int",
              "RENAME unused TO renamed",
              "ALTER n TYPE numeric",
              "ALTER label TYPE text")) {
        String branch = "edit-" + edits++;
        insertThrough(text, binary);
        merge(branch, "ALTER TABLE pooled " + edit);
        insertThrough(text, binary);
        cluster.ok("merge", "revert", branch);
      }
      insertThrough(text, binary);
    }
    assertThat(cluster.query(PRODUCTION, "SELECT count(*), sum(n) FROM pooled"))
        .containsExactly("44|220");
  }

  @Test
  void jdbcRecoversFromAValueThatNoLongerFits() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE grown (k int PRIMARY KEY, n int)",
        "INSERT INTO grown VALUES (1, 1), (2, 2)");
    String sql = "SELECT n FROM grown ORDER BY k";
    try (Connection connection = cluster.connect(PRODUCTION)) {
      connection.unwrap(PGConnection.class).setPrepareThreshold(-1);
      assertThat(query(connection, sql)).containsExactly("1", "2");
      merge("grow", "ALTER TABLE grown ALTER n TYPE bigint");
      cluster.execute(PRODUCTION, "UPDATE grown SET n = 5000000000 WHERE k = 2");
      Sql.assertFails("22003", "no longer fits", () -> query(connection, sql));
      assertThat(query(connection, sql)).containsExactly("1", "5000000000");
    }
  }

  @Test
  void jdbcRecoversFromADateThatIsNoMidnightInItsZone() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE days (k int PRIMARY KEY, day date)",
        "INSERT INTO days VALUES (1, '2024-01-31')");
    String sql = "SELECT day FROM days";
    try (Connection connection = cluster.connect(PRODUCTION)) {
      connection.unwrap(PGConnection.class).setPrepareThreshold(1);
      Sql.execute(connection, "SET timezone = 'America/New_York'");
      assertThat(query(connection, sql)).containsExactly("2024-01-31");
      merge(
          "instants",
          "ALTER TABLE days ALTER day TYPE timestamptz USING day::timestamp AT TIME ZONE 'UTC'");
      Sql.assertFails("22003", "no longer fits", () -> query(connection, sql));
      assertThat(query(connection, sql)).containsExactly("2024-01-30 19:00:00-05");
    }
  }

  @Test
  void timesAreConvertedBackOnlyInTheZoneOfTheMerge() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE dues (id int PRIMARY KEY, due timestamp, paid timestamp, seen timestamp)",
        "INSERT INTO dues VALUES (1, '2027-01-01 12:00', '2027-07-01 12:00')");
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      prepare(client, "read", "SELECT due, max(paid) FROM dues GROUP BY due");
      prepare(client, "find", "SELECT count(*) FROM dues WHERE due = $1");
      prepare(
          client,
          "put",
          "INSERT INTO dues VALUES (2, $1) ON CONFLICT (id) DO UPDATE SET due = excluded.due RETURNING due");
      prepare(
          client,
          "pass",
          "INSERT INTO dues VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET seen = excluded.due");
      prepare(client, "pair", "SELECT 1 FROM dues FULL JOIN dues d USING (due) WHERE due = $1");
      prepare(client, "day", "SELECT date_trunc('day', due) FROM dues WHERE id = 1");
      prepare(client, "on", "SELECT count(*) FROM dues WHERE date_trunc('day', due) = $1");
      prepare(client, "cut", "SELECT max(d) FROM (SELECT date_trunc('day', due) d FROM dues) t");
      merge(
          "berlin",
          "ALTER TABLE dues ALTER due TYPE timestamptz USING due AT TIME ZONE 'Europe/Berlin'",
          "SET timezone = 'Europe/Berlin'; ALTER TABLE dues ALTER paid TYPE timestamptz");

      // Other statements would save such a time in the connection's zone, and so move it.
      for (String refused :
          List.of(
              "read",
              "find 2027-01-01T12:00",
              "put 2027-02-01T12:00",
              "day",
              "on 2027-01-01",
              "cut",
              "pass 2027-01-01",
              "pair 2027-01-01")) {
        assertThat(run(client, refused)).as(refused).isEqualTo("E 0A000");
      }
      say(client, "Query SET timezone = 'Europe/Berlin'");
      assertThat(run(client, "day")).isEqualTo("2027-01-01 00:00:00");
      assertThat(run(client, "read")).isEqualTo("2027-01-01 12:00:00|2027-07-01 12:00:00");
      assertThat(run(client, "find 2027-01-01T12:00")).isEqualTo("1");
    }
  }

  @Test
  void aParameterForTwoColumnsKeepsItsTypeWhenOneIsWidened() throws Exception {
    cluster.execute(PRODUCTION, "CREATE TABLE twins (id serial PRIMARY KEY, total int, due int)");
    String insert = "INSERT INTO twins (total, due) VALUES ($1, $1) RETURNING due";
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      prepare(client, "described", insert);
      prepare(client, "again", insert);
      say(client, "Parse plain " + insert, "Sync");
      say(client, "Query PREPARE named AS " + insert);
      merge("twins", "ALTER TABLE twins ALTER total TYPE bigint");

      assertThat(run(client, "described 5")).isEqualTo("5");
      assertThat(run(client, "plain 6")).isEqualTo("6");
      assertThat(say(client, "Describe S again", "Sync", "Query EXECUTE named(7)"))
          .noneMatch(answer -> answer.startsWith("E"));
      assertThat(say(client, "Parse fresh " + insert, "Sync")).contains("E 42P08");
    }
    assertThat(cluster.query(PRODUCTION, "SELECT sum(total), sum(due) FROM twins"))
        .containsExactly("18|18");
  }

  @Test
  void aParameterThatKeepsItsTypeLetsNoTimeBeReadInAnotherZone() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE zoned_loads (id int PRIMARY KEY, a int, b int, due timestamp, seen timestamp)");
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      say(
          client,
          "Query PREPARE beside AS UPDATE zoned_loads SET a = $1, b = $1 WHERE due = $2",
          "Query PREPARE twice AS UPDATE zoned_loads SET due = $1, seen = $1");
      merge(
          "tokyo",
          "SET timezone = 'Asia/Tokyo'; ALTER TABLE zoned_loads ALTER a TYPE bigint, ALTER due TYPE timestamptz");

      assertThat(say(client, "Query EXECUTE beside(1, '2027-01-01')")).contains("E 0A000");
      assertThat(say(client, "Query EXECUTE twice('2027-01-01')")).contains("E 42P08");
    }
  }

  @Test
  void anAliasUnderWhichAnotherColumnHasMovedIsRefused() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE bills_paid (id int PRIMARY KEY, amount int, paid int)",
        "INSERT INTO bills_paid VALUES (1, 1000, 5)");
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      prepare(client, "shown", "SELECT c FROM (SELECT * FROM bills_paid) b (a, b, c)");
      prepare(client, "summed", "WITH b (a, b) AS (SELECT * FROM bills_paid) SELECT sum(b) FROM b");
      prepare(client, "first", "SELECT a FROM (SELECT * FROM bills_paid) b (a)");
      merge("moved", "ALTER TABLE bills_paid DROP amount, ADD amount int DEFAULT 1000");

      assertThat(run(client, "shown")).isEqualTo("E 0A000");
      assertThat(run(client, "summed")).isEqualTo("E 0A000");
      assertThat(run(client, "first")).isEqualTo("1");
    }
  }

  @Test
  void aDroppedColumnGivesWayToNoNamesakeFromAnotherTableOfItsSubquery() throws Exception {
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      say(client, "Query BEGIN; CREATE TABLE buyers (id int PRIMARY KEY)");
      prepare(client, "put", "INSERT INTO buyers VALUES ($1) RETURNING *");
      say(client, "Query CREATE TABLE buys (id int PRIMARY KEY, status text); COMMIT");
      assertThat(run(client, "put 1")).isEqualTo("1");
      prepare(client, "both", "SELECT * FROM (SELECT * FROM buys JOIN buyers USING (id)) j");
      say(client, "Query INSERT INTO buys VALUES (1, 'paid')");
      merge("buyers", "ALTER TABLE buys DROP status; ALTER TABLE buyers ADD status text");

      assertThat(run(client, "both")).isEqualTo("E 0A000");
    }
  }

  @Test
  void aRolledBackTablesColumnsAreNotTakenForALaterOnes() throws Exception {
    String create = "Query BEGIN; CREATE TABLE tried (%s); INSERT INTO tried VALUES (1, 2)";
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      say(client, create.formatted("a int PRIMARY KEY, b int"));
      prepare(client, "all", "SELECT * FROM tried");
      assertThat(run(client, "all")).isEqualTo("1|2");
      say(client, "Query ROLLBACK");
      say(client, create.formatted("b int PRIMARY KEY, a int"));
      assertThat(run(client, "all")).isEqualTo("2|1");
      say(client, "Query ROLLBACK");
      say(client, create.formatted("x int PRIMARY KEY, y int"));
      assertThat(run(client, "all")).isEqualTo("E 0A000");
    }
  }

  @Test
  void aLiteralKeepsTheZoneInWhichItWasPrepared() throws Exception {
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      prepare(client, "noon", "SELECT '2027-01-01 12:00'::timestamptz");
      say(client, "Query SET timezone = 'Asia/Tokyo'");

      assertThat(run(client, "noon")).isEqualTo("2027-01-01 21:00:00+09");
    }
  }

  @Test
  void aPathAndALetterOfTheCatalogsHavePostgresTypes() throws Exception {
    try (Connection connection = cluster.connect(PRODUCTION);
        var query = connection.prepareStatement("SELECT typtype, '{}'::jsonb #> ? FROM pg_type")) {
      assertThat(query.getParameterMetaData().getParameterTypeName(1)).isEqualTo("_text");
      assertThat(query.getMetaData().getColumnTypeName(1)).isEqualTo("char");
    }
  }

  @Test
  void whatAsyncpgSendsForItsLookupsWorks() throws Exception {
    String classes =
        "SELECT count(*) > 0 FROM pg_type WHERE typtype = ? AND CAST(?::regclass AS regclass) = 'pg_type'::regclass";
    try (Connection connection = cluster.connect(PRODUCTION);
        var query = connection.prepareStatement(classes)) {
      assertThat(
              query(connection, "SELECT current_setting('jit'), set_config('jit', 'off', false)"))
          .containsExactly("off|off");
      assertThat(query.getParameterMetaData().getParameterTypeName(1)).isEqualTo("char");
      query.setString(1, "b");
      query.setString(2, "pg_catalog.pg_type");
      assertThat(Sql.rows(query.executeQuery())).containsExactly("t");
      Sql.execute(connection, "CREATE TABLE looked_up (id int PRIMARY KEY)");
      assertThat(query(connection, "SELECT 'looked_up'::regclass::regclass"))
          .containsExactly("looked_up");
      Sql.execute(connection, "BEGIN; CREATE TYPE looked_up_mood AS ENUM ('glad')");
      assertThat(query(connection, "SELECT max(typarray::bigint) < 2147483648 FROM pg_type"))
          .containsExactly("t");
    }
  }

  @Test
  void aTransactionWithDdlSeesAColumnThatIsMergedIntoAnotherTable() throws Exception {
    cluster.execute(
        PRODUCTION, "CREATE TABLE noted (id int PRIMARY KEY)", "INSERT INTO noted VALUES (1)");
    try (Connection connection = cluster.connect(PRODUCTION)) {
      Sql.execute(connection, "BEGIN; CREATE TABLE beside_noted (id int PRIMARY KEY)");
      merge("note", "ALTER TABLE noted ADD note text");
      Sql.execute(connection, "UPDATE noted SET note = 'a'; COMMIT");
      assertThat(query(connection, "SELECT note FROM noted")).containsExactly("a");
    }
  }

  @Test
  void aGatewayThatWasIdleThroughAnyDdlAnswersEveryWayInAsAFreshOne() throws Exception {
    WaysIn.crossWithEveryKindOfDdl(cluster);
  }

  /** Each use prepares anew, as an application does on a pooled connection. */
  private static void insertThrough(Connection... connections) throws SQLException {
    for (Connection connection : connections) {
      for (int i = 0; i < 2; i++) {
        try (PreparedStatement insert =
            connection.prepareStatement(
                "INSERT INTO pooled (n, label) VALUES (?, ?)", Statement.RETURN_GENERATED_KEYS)) {
          insert.setInt(1, 5);
          insert.setString(2, "five");
          assertThat(insert.executeUpdate()).isOne();
          assertThat(Sql.rows(insert.getGeneratedKeys(), "n", "label")).containsExactly("5|five");
        }
      }
    }
  }

  private static List<String> query(Connection connection, String sql) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      return Sql.rows(statement.executeQuery());
    }
  }

  private static void prepare(RawClient client, String name, String sql) throws IOException {
    assertThat(say(client, "Parse " + name + " " + sql, "Describe S " + name, "Sync"))
        .noneMatch(answer -> answer.startsWith("E"));
  }

  /** Returns the error, or the values of the only row with | between. */
  private static String run(RawClient client, String nameAndValues) throws IOException {
    String answer =
        say(client, "Bind - " + nameAndValues, "Execute - 0", "Sync").stream()
            .filter(each -> each.startsWith("D") || each.startsWith("E"))
            .findFirst()
            .orElseThrow();
    return answer.replaceFirst("^D \\.<\\d+>\\.{3}<\\d+>", "").replaceAll("\\.{3}<\\d+>", "|");
  }

  private static List<String> say(RawClient client, String... lines) throws IOException {
    return client.converse(Stream.of(lines).map(ScriptLine::parse).toList());
  }

  private static void merge(String branch, String... ddl) throws SQLException {
    cluster.ok("branch", "create", branch);
    cluster.execute(branch, ddl);
    cluster.merge(branch);
  }
}
