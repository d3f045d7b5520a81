package io.anabranch.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;

/**
 * What an open connection sees when a merge changes the schema under it, and what sessions on a
 * branch may do.
 */
class SessionsAcrossSwapsTest {
  private static final String PRODUCTION = TestCluster.PRODUCTION;
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);

  @Test
  void preparedStatementsKeepTheTypesThatWereDescribed() throws Exception {
    try (Connection connection = cluster.connect(PRODUCTION)) {
      Sql.execute(
          connection,
          "CREATE TABLE kept (k int PRIMARY KEY, n int, label text)",
          "INSERT INTO kept VALUES (1, 10, 'a')");
      PreparedStatement select = prepared(connection, "SELECT * FROM kept WHERE k = 1");
      PreparedStatement grow = prepared(connection, "UPDATE kept SET n = n * ? RETURNING n");
      grow.setInt(1, 1);
      assertThat(Sql.rows(grow.executeQuery())).containsExactly("10");
      assertThat(Sql.rows(select.executeQuery())).containsExactly("1|10|a");

      merge(
          "widen",
          "ALTER TABLE kept ALTER n TYPE bigint, ADD extra int DEFAULT 7",
          "ALTER TABLE kept RENAME label TO title");
      assertThat(Sql.rows(select.executeQuery())).containsExactly("1|10|a");
      grow.setInt(1, 1_000_000_000);
      Sql.assertFails("22003", "no longer fits", grow::executeQuery);
      assertThat(Sql.query(connection, "SELECT n, title, extra FROM kept"))
          .containsExactly("10|a|7");
      Sql.execute(connection, "UPDATE kept SET n = 10000000000");
      Sql.assertFails("22003", "no longer fits", select::executeQuery);
    }
  }

  @Test
  void aColumnKeepsItsNumberForAConnectionThatHasSeenIt() throws Exception {
    try (Connection connection = cluster.connect(PRODUCTION)) {
      Sql.execute(
          connection,
          "CREATE TABLE owed (k int PRIMARY KEY, legacy text, amount int, paid int UNIQUE) WITH (placement = 'single')",
          "INSERT INTO owed VALUES (1, '', 1000, 0)");
      pay(connection, 7);
      merge("tidy", "ALTER TABLE owed DROP legacy, ADD note text");
      pay(connection, 8);
      assertThat(Sql.query(connection, "SELECT amount, paid FROM owed")).containsExactly("1000|8");
      assertThat(
              Sql.query(
                  connection,
                  "SELECT attname, attnum FROM pg_attribute WHERE attrelid = 'owed'::regclass AND attnum > 0 ORDER BY 2"))
          .containsExactly("k|1", "amount|3", "paid|4", "note|5");
      assertThat(
              Sql.query(
                  connection, "SELECT conkey FROM pg_constraint WHERE conname = 'owed_paid_key'"))
          .containsExactly("{4}");
      assertThat(
              Sql.query(
                  connection,
                  "SELECT column_name FROM information_schema.key_column_usage WHERE constraint_name = 'owed_paid_key'"))
          .containsExactly("paid");
    }
  }

  @Test
  void theCatalogsListColumnsInTheOrderOfAStar() throws Exception {
    String listed =
        "SELECT string_agg(attname || attnum, ' ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = 'people'::regclass AND attnum > 0";
    cluster.execute(PRODUCTION, "CREATE TABLE people (id int PRIMARY KEY, phone text, mail text)");
    merge("private", "ALTER TABLE people DROP phone");
    try (Connection connection = cluster.connect(PRODUCTION)) {
      Sql.execute(connection, "SELECT id FROM people");
      cluster.ok("merge", "revert", "private");
      Sql.execute(connection, "BEGIN", "ALTER TABLE people ADD a int", listed, "COMMIT");
      Sql.execute(connection, "BEGIN", "ALTER TABLE people ADD b int");
      assertThat(Sql.query(connection, listed)).containsExactly("id1 phone3 mail4 a5 b6");
    }
  }

  @Test
  void aCopyDrawsFromItsSequenceAsARestartHasLeftIt() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE SEQUENCE tickets; CREATE TABLE queue (id bigint PRIMARY KEY DEFAULT nextval('tickets'), n int)");
    try (Connection connection = cluster.connect(PRODUCTION)) {
      var copy =
          connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY queue (n) FROM STDIN");
      copy.writeToCopy(new byte[] {'1', '\n'}, 0, 2);
      copy.flushCopy();
      cluster.execute(PRODUCTION, "ALTER SEQUENCE tickets RESTART WITH 1000");
      copy.writeToCopy(new byte[] {'2', '\n'}, 0, 2);
      copy.endCopy();
      assertThat(Sql.query(connection, "SELECT id >= 1000 FROM queue WHERE n = 2"))
          .containsExactly("t");
    }
  }

  @Test
  void aCopyGoesOnAtTheStartOfAnIdentityThatIsAddedAgain() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE arrivals (n int PRIMARY KEY, id int GENERATED ALWAYS AS IDENTITY)",
        "INSERT INTO arrivals (n) VALUES (0)");
    copyAfterNewIdentity("near", 1, "int", 1000);
    Sql.assertFails(
        "40001",
        "concurrent schema change",
        () -> copyAfterNewIdentity("far", 2, "bigint", 5_000_000_000L));
    assertThat(cluster.query(PRODUCTION, "SELECT n, id FROM arrivals WHERE n > 0"))
        .containsExactly("1|1000");
  }

  private static void copyAfterNewIdentity(String branch, int n, String type, long start)
      throws SQLException {
    try (Connection connection = cluster.connect(PRODUCTION)) {
      var copy =
          connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY arrivals (n) FROM STDIN");
      merge(
          branch,
          "ALTER TABLE arrivals ALTER id DROP IDENTITY, ALTER id TYPE " + type,
          "ALTER TABLE arrivals ALTER id ADD GENERATED ALWAYS AS IDENTITY (START " + start + ")");
      copy.writeToCopy(new byte[] {(byte) ('0' + n), '\n'}, 0, 2);
      copy.endCopy();
    }
  }

  private static void pay(Connection connection, int paid) throws SQLException {
    try (var query =
            connection.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE);
        ResultSet row = query.executeQuery("SELECT k, amount, paid FROM owed")) {
      assertThat(row.next()).isTrue();
      row.updateInt("paid", paid);
      row.updateRow();
    }
  }

  @Test
  void anArrayParameterFollowsItsColumnToANewType() throws Exception {
    try (Connection connection = cluster.connect(PRODUCTION)) {
      Sql.execute(
          connection,
          "CREATE TABLE sought (k int PRIMARY KEY)",
          "INSERT INTO sought VALUES (1), (2), (3)");
      PreparedStatement select =
          prepared(connection, "SELECT k FROM sought WHERE k = ANY(?) ORDER BY k");
      select.setObject(1, new int[] {3, 1, 4});
      assertThat(Sql.rows(select.executeQuery())).containsExactly("1", "3");
      merge("wider", "ALTER TABLE sought ALTER k TYPE bigint");
      Sql.execute(connection, "INSERT INTO sought VALUES (4)");
      assertThat(Sql.rows(select.executeQuery())).containsExactly("1", "3", "4");
    }
  }

  @Test
  void aSerialColumnIsAddedOnlyWhereNoRowNeedsANumber() throws Exception {
    cluster.execute(PRODUCTION, "CREATE TABLE vacant (k int PRIMARY KEY)");
    cluster.ok("branch", "create", "numbered");
    Sql.assertFails(
        "0A000", "serial", () -> cluster.execute("numbered", "ALTER TABLE vacant ADD s serial"));
    cluster.execute(
        "numbered", "CREATE TABLE fresh (k int PRIMARY KEY)", "ALTER TABLE fresh ADD s serial");
    cluster.execute(PRODUCTION, "ALTER TABLE vacant ADD s serial", "INSERT INTO vacant VALUES (7)");
    Sql.assertFails(
        "0A000",
        "holds rows",
        () -> cluster.execute(PRODUCTION, "ALTER TABLE vacant ADD t serial"));
    cluster.merge("numbered");
    cluster.ok("branch", "wait", "numbered");
    assertThat(cluster.query("numbered", "SELECT s FROM vacant")).containsExactly("1");
    assertThat(cluster.query(PRODUCTION, "INSERT INTO fresh VALUES (7) RETURNING s"))
        .containsExactly("1");
  }

  @Test
  void aQueryThatReadsItsTableAfterItsFirstRowIsPlannedAgainInTime() throws Exception {
    try (Connection connection = cluster.connect(PRODUCTION)) {
      Sql.execute(
          connection, "CREATE TABLE late (k int PRIMARY KEY)", "INSERT INTO late VALUES (1), (2)");
      merge("later", "ALTER TABLE late ADD extra int DEFAULT 7");
      assertThat(Sql.query(connection, "SELECT 0 UNION ALL SELECT k FROM late WHERE k = 2"))
          .containsExactly("0", "2");
    }
  }

  @Test
  void aStatementThatIsPlannedAgainLocksUnlocksAndSetsOnce() throws Exception {
    try (Connection connection = cluster.connect(PRODUCTION);
        Connection other = cluster.connect(PRODUCTION);
        ExecutorService threads = Executors.newSingleThreadExecutor()) {
      Sql.execute(
          connection,
          "CREATE TABLE again (k int PRIMARY KEY)",
          "INSERT INTO again VALUES (1)",
          "SET application_name = 'a'",
          "SET statement_timeout = '5min'",
          "SELECT pg_advisory_lock(2), pg_advisory_lock(2), pg_advisory_lock(3)");
      Sql.execute(other, "SELECT pg_advisory_lock(4)");
      Future<List<String>> overtaken =
          threads.submit(() ->
              Sql.query(
                  connection,
                  "SELECT pg_try_advisory_lock(1), pg_advisory_unlock(2), pg_advisory_unlock(3),"
                      + " set_config('application_name', current_setting('application_name') || 'b', false),"
                      + " pg_advisory_lock(4), (SELECT k FROM again WHERE k = 1)"));
      Sql.execute(other, "SELECT pg_advisory_lock(3)");
      merge("again", "ALTER TABLE again ADD extra int");
      Sql.execute(other, "SELECT pg_advisory_unlock_all()");

      assertThat(overtaken.get()).containsExactly("t|t|t|ab||1");
      String unlock = "SELECT pg_advisory_unlock(1), pg_advisory_unlock(2)";
      assertThat(Sql.query(connection, unlock)).containsExactly("t|t");
      assertThat(Sql.query(connection, unlock)).containsExactly("f|f");
    }
  }

  /** In each case the gateway's cached schema would give an answer without asking any shard. */
  @Test
  void theFirstStatementAfterAMergeSeesTheNewSchema() throws Exception {
    try (Connection connection = cluster.connect(PRODUCTION)) {
      Sql.execute(
          connection,
          "CREATE TABLE seen (k int PRIMARY KEY, n int)",
          "INSERT INTO seen VALUES (1, 1)");
      merge("one", "ALTER TABLE seen ALTER n TYPE bigint");
      Sql.execute(connection, "INSERT INTO seen VALUES (2, 10000000000)");
      merge("two", "ALTER TABLE seen ADD a int");
      assertThat(Sql.query(connection, "SELECT count(a) FROM seen")).containsExactly("0");
      merge("three", "ALTER TABLE seen ADD b int");
      assertThat(connection.prepareStatement("SELECT * FROM seen").getMetaData().getColumnCount())
          .isEqualTo(4);
      merge("four", "ALTER TABLE seen DROP a");
      assertThat(
              Sql.query(
                  connection,
                  "SELECT column_name FROM information_schema.columns WHERE table_name = 'seen' ORDER BY ordinal_position"))
          .containsExactly("k", "n", "b");
      merge("five", "ALTER TABLE seen DROP b");
      Sql.assertFails(
          "42703",
          "does not exist",
          () -> Sql.query(connection, "SELECT b FROM seen WHERE k = NULL"));
    }
  }

  /** Release 0.2.0 stored {@code <> ALL} in that form. */
  @Test
  void anIndexOfSeveralComparisonsServesAnUpsertWithAList() throws SQLException {
    String upsert =
        "INSERT INTO jobs VALUES (1, 'new') ON CONFLICT (k) WHERE state <> ALL (ARRAY['done', 'failed']) DO NOTHING";
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE jobs (k int, state text, id serial, PRIMARY KEY (k, id));"
            + "CREATE UNIQUE INDEX ON jobs (k) WHERE state <> 'done' AND state <> 'failed'",
        upsert,
        upsert);
    assertThat(cluster.query(PRODUCTION, "SELECT count(*) FROM jobs")).containsExactly("1");
  }

  @Test
  void aCopyCarriesOnAcrossASwap() throws Exception {
    try (Connection connection = cluster.connect(PRODUCTION)) {
      Sql.execute(
          connection,
          "CREATE TABLE loaded (k int PRIMARY KEY, gone text, n int)",
          "INSERT INTO loaded VALUES (0, '', 0)");
      var copy =
          connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY loaded FROM STDIN");
      for (int k = 1; k <= 60_000; k++) {
        byte[] line =
            (k + "\tpadding to fill the batches\t" + k + "\n").getBytes(StandardCharsets.UTF_8);
        copy.writeToCopy(line, 0, line.length);
        if (k == 30_000) {
          merge(
              "mid-copy",
              "ALTER TABLE loaded DROP gone, ALTER n TYPE numeric, ADD added int NOT NULL DEFAULT 5");
        }
      }
      assertThat(copy.endCopy()).isEqualTo(60_000);
      assertThat(Sql.query(connection, "SELECT count(*) FROM loaded WHERE n = k AND added = 5"))
          .containsExactly("60001");
    }
  }

  @Test
  void aCopyCarriesOnAcrossSwapsOfOtherTablesAndANewLeader() throws Exception {
    try (Connection connection = cluster.connect(PRODUCTION)) {
      Sql.execute(connection, "CREATE TABLE untouched (k int PRIMARY KEY)");
      var copy =
          connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY untouched FROM STDIN");
      cluster.execute(
          PRODUCTION,
          "CREATE TABLE first_other (k int PRIMARY KEY)",
          "CREATE TABLE second_other (k int PRIMARY KEY)");
      cluster.kill(cluster.leader(PRODUCTION, 0));
      cluster.up();
      for (int k = 1; k <= 100; k++) {
        byte[] line = (k + "\n").getBytes(StandardCharsets.UTF_8);
        copy.writeToCopy(line, 0, line.length);
      }
      assertThat(copy.endCopy()).isEqualTo(100);
      assertThat(Sql.query(connection, "SELECT count(*) FROM untouched")).containsExactly("100");
    }
  }

  @Test
  void aBranchsGeneratedKeysAvoidProductionsLaterOnes() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE counted (id serial PRIMARY KEY, origin text)",
        "INSERT INTO counted (origin) VALUES ('production')");
    cluster.ok("branch", "create", "counting");
    cluster.execute(
        "counting", "INSERT INTO counted (origin) SELECT 'branch' FROM generate_series(1, 100)");
    cluster.execute(
        PRODUCTION,
        "INSERT INTO counted (origin) SELECT 'production' FROM generate_series(1, 200)");
    cluster.ok("branch", "wait", "counting");
    assertThat(
            cluster.query("counting", "SELECT origin, count(*) FROM counted GROUP BY 1 ORDER BY 1"))
        .containsExactly("branch|100", "production|201");
  }

  @Test
  void ddlInATransactionIsAllOrNothingAndMisfitsWarn() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE edited (k int PRIMARY KEY, v text)",
        "INSERT INTO edited VALUES (1, 'long value')");
    cluster.ok("branch", "create", "atomic");
    try (Connection branch = cluster.connect("atomic")) {
      Sql.execute(
          branch,
          "BEGIN",
          "ALTER TABLE edited ADD first int",
          "ALTER TABLE edited ALTER v TYPE varchar(3)");
      Sql.assertFails("22001", "too long", () -> Sql.execute(branch, "COMMIT"));
      Sql.assertFails(
          "0A000",
          "after DDL",
          () ->
              Sql.execute(
                  branch, "ALTER TABLE edited ADD second int; UPDATE edited SET second = 1"));
      Sql.assertFails(
          "0A000",
          "DDL after writing",
          () -> Sql.execute(branch, "DELETE FROM edited; ALTER TABLE edited ADD third int"));
      assertThat(Sql.query(branch, "SELECT * FROM edited")).containsExactly("1|long value");

      Sql.execute(branch, "ALTER TABLE edited ALTER v SET NOT NULL");
      cluster.execute(PRODUCTION, "INSERT INTO edited VALUES (2, NULL)");
      cluster.ok("branch", "wait", "atomic");
      try (var statement = branch.createStatement()) {
        statement.execute("SELECT count(*) FROM edited");
        assertThat((Throwable) statement.getWarnings()).hasMessageContaining("misfits");
      }
    }
  }

  private static PreparedStatement prepared(Connection connection, String sql) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    statement.unwrap(PGStatement.class).setPrepareThreshold(-1);
    return statement;
  }

  private static void merge(String branch, String... ddl) throws SQLException {
    cluster.ok("branch", "create", branch);
    cluster.execute(branch, ddl);
    cluster.merge(branch);
  }
}
