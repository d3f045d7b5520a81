package io.anabranch.system.clients;

import static io.anabranch.system.clients.Sql.assertFails;
import static io.anabranch.system.clients.Sql.execute;
import static io.anabranch.system.clients.Sql.query;
import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.testkit.cluster.TestCluster;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** What statements and read-only transactions see while others write across shards. */
class OneInstantTest {
  private static final String BRANCH = "work";
  private static final int ACCOUNTS = 12;

  /** The readers go on until this many writes have passed them. */
  private static final int WRITES = 150;

  @AutoClose private static final TestCluster cluster = TestCluster.start(3, 1);

  @BeforeAll
  static void start() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE INDEX ON accounts (balance)",
        "CREATE TABLE totals (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, total bigint)",
        "CREATE TABLE wanderer (id int PRIMARY KEY, tag int)",
        "INSERT INTO accounts SELECT n, 100 FROM generate_series(1, " + ACCOUNTS + ") n",
        "INSERT INTO wanderer VALUES (0, 0)");
    cluster.ok("branch", "create", BRANCH);
  }

  @Test
  void neitherASnapshotNorAnEarlierDefinitionTakesASequenceBack() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE SEQUENCE tickets",
        "SELECT nextval('tickets')",
        "CREATE TABLE issued (id bigint PRIMARY KEY DEFAULT nextval('tickets'))",
        "ALTER SEQUENCE tickets INCREMENT 50",
        "INSERT INTO issued DEFAULT VALUES",
        "ALTER SEQUENCE tickets INCREMENT 1");
    try (Connection old = cluster.connect(PRODUCTION)) {
      Sql.execute(old, "BEGIN ISOLATION LEVEL REPEATABLE READ");
      assertThat(query(old, "SELECT nextval('tickets') > id FROM issued")).containsExactly("t");
      cluster.execute(PRODUCTION, "ALTER SEQUENCE tickets RESTART 50000");

      assertThat(query(old, "INSERT INTO issued DEFAULT VALUES RETURNING id"))
          .containsExactly("50000");
      assertThat(query(old, "SELECT nextval('tickets')")).containsExactly("50001");
    }
  }

  @Test
  void copySeesItsTransactionsDdl() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE SEQUENCE lots; CREATE TABLE report (id int); CREATE TABLE loaded (id int PRIMARY KEY, lot bigint DEFAULT nextval('lots'))");
    try (Connection connection = cluster.connect(PRODUCTION)) {
      var copy = connection.unwrap(PGConnection.class).getCopyAPI();
      Sql.execute(
          connection,
          "BEGIN",
          "ALTER SEQUENCE lots RESTART 700",
          "DROP TABLE report",
          "CREATE TABLE report (id int, tax int)",
          "INSERT INTO report VALUES (1, 19)");
      copy.copyIn("COPY loaded (id) FROM STDIN", new StringReader("1\n"));
      var written = new StringWriter();
      copy.copyOut("COPY report TO STDOUT (FORMAT csv)", written);

      assertThat(query(connection, "SELECT lot FROM loaded")).containsExactly("700");
      assertThat(written).hasToString("1,19\n");
    }
  }

  @Test
  void anExportThatIsCutShortDeletesNothing() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE exported (id int PRIMARY KEY)",
        "INSERT INTO exported SELECT generate_series(1, 300)");
    try (Connection connection = cluster.connect(PRODUCTION)) {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut(
              "COPY (WITH old AS (DELETE FROM exported RETURNING id) SELECT repeat('x', 100000 + id) FROM old) TO STDOUT")
          .readFromCopy();
      connection.abort(Runnable::run);
    }

    assertThat(cluster.query(PRODUCTION, "SELECT id FROM exported FOR UPDATE")).hasSize(300);
  }

  @ParameterizedTest
  @ValueSource(strings = {PRODUCTION, BRANCH})
  void everyWayToAddUpBalancesGivesTheTotalUnderTransfers(String database) throws Throwable {
    var random = new Random(1);
    Supplier<String> transfer =
        () -> {
          int from = random.nextInt(1, ACCOUNTS);
          return ("UPDATE accounts SET balance = balance - 7 WHERE id = %d;"
                  + "UPDATE accounts SET balance = balance + 7 WHERE id = %d")
              .formatted(from, random.nextInt(from + 1, ACCOUNTS + 1));
        };
    List<String> sums =
        List.of(
            "SELECT sum(balance) FROM accounts",
            "SELECT sum(balance) FROM accounts WHERE balance > -1000000",
            "SELECT (SELECT sum(balance) FROM accounts WHERE id <= 6) + (SELECT sum(balance) FROM accounts WHERE id > 6)",
            "SELECT sum(balance) FROM (SELECT balance FROM accounts WHERE id < 4 UNION ALL SELECT balance FROM accounts WHERE id >= 4) parts",
            "SELECT sum((SELECT balance FROM accounts WHERE id = n)) FROM generate_series(1, 12) n",
            "WITH one AS (SELECT balance FROM accounts WHERE id = 1) SELECT 1200 + (SELECT * FROM one) - (SELECT * FROM one)",
            "SELECT sum(a.balance + b.balance) FROM accounts a JOIN accounts b ON b.id = a.id + 6",
            "SELECT sum(a.balance + b.balance) FROM accounts a FULL JOIN accounts b ON b.id - 3 = a.id + 3",
            "SELECT sum(a.balance + b.balance) FROM accounts a, LATERAL (SELECT * FROM accounts WHERE id = a.id + 6 LIMIT 1) b",
            "INSERT INTO totals (total) SELECT sum(balance) FROM accounts RETURNING total");

    whileWriting(
        database,
        3,
        WRITES,
        transfer,
        reader -> {
          for (String sum : sums) {
            assertThat(query(reader, sum)).as(sum).containsExactly("1200");
          }
          var copied = new StringWriter();
          reader
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut("COPY accounts (balance) TO STDOUT", copied);
          assertThat(copied.toString().lines().mapToInt(Integer::parseInt).sum()).isEqualTo(1200);
        });
  }

  @Test
  void aLargeCommitOnSeveralShardsShowsAllAtOnce() throws Throwable {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE bulk (id int PRIMARY KEY, round int); CREATE INDEX ON bulk (round)",
        "INSERT INTO bulk SELECT n, 0 FROM generate_series(1, 24000) n");

    whileWriting(
        PRODUCTION,
        1,
        2,
        () -> "UPDATE bulk SET round = round + 1",
        reader ->
            assertThat(
                    query(
                        reader,
                        "SELECT count(*), max(round) - min(round) FROM bulk WHERE round >= 0"))
                .containsExactly("24000|0"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT CASE WHEN g > 1 THEN (SELECT count(*) FROM late) ELSE 2 END FROM generate_series(1, 2) g",
        "WITH c AS (SELECT count(*) n FROM late WHERE id < 3) SELECT * FROM (VALUES (2), ((SELECT n FROM c))) v",
        "SELECT coalesce(nullif(g + 1, 3), (SELECT v FROM late WHERE id = 1)) FROM generate_series(1, 2) g"
      })
  void aCursorHasItsInstantBeforeItsFirstRead(String sql) throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE IF NOT EXISTS late (id int PRIMARY KEY, v int)",
        "INSERT INTO late VALUES (1, 2), (2, 2)");
    try (Connection reader = cluster.connect(PRODUCTION);
        Statement statement = reader.createStatement()) {
      reader.setAutoCommit(false);
      statement.setFetchSize(1);
      ResultSet cursor = statement.executeQuery(sql);
      cluster.execute(PRODUCTION, "DELETE FROM late");
      assertThat(Sql.rows(cursor)).containsExactly("2", "2");
    }
  }

  @Test
  void aCursorWhoseCallsWaitForAFetchHasItsInstantAtOnce() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE SEQUENCE numbers",
        "CREATE TABLE numbered (id int PRIMARY KEY, v int)",
        "INSERT INTO numbered VALUES (1, 7), (2, 7)");
    try (Connection reader = cluster.connect(PRODUCTION)) {
      reader.setAutoCommit(false);
      Sql.execute(
          reader,
          "DECLARE one CURSOR FOR SELECT v, nextval('numbers') FROM numbered WHERE id = 1",
          "DECLARE every CURSOR FOR SELECT v, nextval('numbers') FROM numbered");
      cluster.execute(PRODUCTION, "DELETE FROM numbered");
      assertThat(query(reader, "FETCH ALL FROM every")).containsExactly("7|1", "7|2");
      assertThat(query(reader, "FETCH ALL FROM one")).containsExactly("7|3");
    }
  }

  @Test
  void aRowWhoseKeyKeepsChangingIsCountedOnce() throws Throwable {
    whileWriting(
        PRODUCTION,
        1,
        WRITES,
        () -> "UPDATE wanderer SET id = id + 1",
        reader -> assertThat(query(reader, "SELECT count(*) FROM wanderer")).containsExactly("1"));
  }

  @Test
  void anUpdateFindsARowWhoseKeyKeepsChangingExactlyOnce() throws Throwable {
    whileWriting(
        PRODUCTION,
        1,
        WRITES,
        () -> "UPDATE wanderer SET id = id + 1",
        updater -> {
          String update = "UPDATE wanderer SET tag = tag + 1 RETURNING tag";
          int tag = Integer.parseInt(query(updater, "SELECT tag FROM wanderer").getFirst());
          assertThat(query(updater, update)).containsExactly("" + (tag + 1));
          execute(updater, "BEGIN");
          assertThat(query(updater, update)).containsExactly("" + (tag + 2));
          execute(updater, "COMMIT");
          assertThat(query(updater, "SELECT tag FROM wanderer LIMIT 1 FOR UPDATE"))
              .containsExactly("" + (tag + 2));
        });
  }

  @Test
  void anUpdateThatChasesARowStillMeetsWholeTransactions() throws Throwable {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE flock (id int PRIMARY KEY, batch int, seen int)",
        "INSERT INTO flock VALUES (0, 0, 0)");
    var writes = new AtomicInteger();
    Supplier<String> moveOrInsert =
        () -> {
          int n = writes.incrementAndGet();
          return n % 2 == 0
              ? "UPDATE flock SET id = id - 1 WHERE batch = 0"
              : "INSERT INTO flock SELECT %d * 6 + n, %d, 0 FROM generate_series(1, 6) n"
                  .formatted(n, n);
        };

    whileWriting(
        PRODUCTION,
        2,
        2 * WRITES,
        moveOrInsert,
        updater ->
            assertThat(
                    query(
                        updater,
                        "UPDATE flock SET seen = 1 WHERE seen = 0 OR batch = 0 RETURNING batch"))
                .containsOnlyOnce("0")
                .satisfies(batches -> assertThat(batches.size() % 6).isOne()));
  }

  @Test
  void anUpdateThatWaitedForALargeChangeOfKeysFindsEveryRow() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE herd (k int, id int, v int, PRIMARY KEY (k, id))",
        "INSERT INTO herd SELECT 1, n, 0 FROM generate_series(1, 12000) n");
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        Connection mover = cluster.connect(PRODUCTION)) {
      execute(mover, "BEGIN", "UPDATE herd SET id = -id WHERE k = 1");
      Future<?> update =
          threads.submit(() -> {
            cluster.execute(PRODUCTION, "BEGIN", "UPDATE herd SET v = 1 WHERE k = 1", "COMMIT");
            return null;
          });
      assertThatThrownBy(() -> update.get(300, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      execute(mover, "COMMIT");
      update.get();
    }

    assertThat(cluster.query(PRODUCTION, "SELECT sum(v) FROM herd WHERE id < 0"))
        .containsExactly("12000");
  }

  @ParameterizedTest
  @ValueSource(strings = {PRODUCTION, BRANCH})
  void aRepeatableReadSeesNothingAfterItsFirstStatement(String database) throws SQLException {
    String table = "frozen_" + database;
    try (Connection reader = cluster.connect(database);
        Connection writer = cluster.connect(database)) {
      execute(writer, "CREATE TABLE " + table + " (id int PRIMARY KEY, v int)");
      reader.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      reader.setAutoCommit(false);
      assertThat(reader.getTransactionIsolation())
          .isEqualTo(Connection.TRANSACTION_REPEATABLE_READ);
      execute(writer, "INSERT INTO " + table + " SELECT n, 1 FROM generate_series(1, 9) n");

      assertThat(query(reader, "SELECT v FROM " + table + " WHERE id = 1")).containsExactly("1");
      execute(writer, "UPDATE " + table + " SET v = 2", "DELETE FROM " + table + " WHERE id = 1");
      assertThat(query(reader, "SELECT sum(v) FROM " + table)).containsExactly("9");
      assertThat(query(reader, "SELECT v FROM " + table + " WHERE id = 1")).containsExactly("1");

      reader.commit();
      assertThat(query(reader, "SELECT sum(v) FROM " + table)).containsExactly("16");
    }
  }

  @Test
  void aRepeatableReadWritesOnlyTheTablesThatAMergeLeftAlone() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE fees (id int PRIMARY KEY, amount int)",
        "CREATE TABLE notes (id int PRIMARY KEY, n int)",
        "INSERT INTO fees VALUES (1, 5)",
        "INSERT INTO notes VALUES (1, 0)");
    cluster.ok("branch", "create", "fees");
    cluster.execute("fees", "ALTER TABLE fees ALTER amount TYPE bigint USING amount * 100");
    try (Connection writer = cluster.connect(PRODUCTION)) {
      execute(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
      cluster.merge("fees");
      execute(
          writer,
          "INSERT INTO notes SELECT n, 0 FROM generate_series(2, 9) n",
          "UPDATE notes SET n = (SELECT amount FROM fees)",
          "SAVEPOINT s");
      for (String write : List.of("UPDATE fees SET amount = 6", "INSERT INTO fees VALUES (2, 6)")) {
        assertFails("40001", "schema", () -> execute(writer, write));
        execute(writer, "ROLLBACK TO s");
      }
      assertThat(query(writer, "SELECT sum(n + amount) FROM notes, fees")).containsExactly("90");
      execute(writer, "COMMIT");
      assertThat(query(writer, "SELECT sum(n), max(amount) FROM notes, fees"))
          .containsExactly("45|500");
    }
  }

  @Test
  void aRepeatableReadCascadesToNoChildThatItCannotSee() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE carts (id int PRIMARY KEY)",
        "CREATE TABLE items (cart int REFERENCES carts ON DELETE CASCADE, n int)",
        "INSERT INTO carts VALUES (1), (2)",
        "INSERT INTO items VALUES (1, 1), (2, 1)");
    try (Connection writer = cluster.connect(PRODUCTION)) {
      execute(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ", "DELETE FROM carts WHERE id = 1");
      cluster.execute(PRODUCTION, "INSERT INTO items VALUES (2, 2)");
      assertThat(query(writer, "SELECT * FROM items")).containsExactly("2|1");
      assertFails("40001", "concurrent update", () -> execute(writer, "DELETE FROM carts"));
    }
  }

  @Test
  void aRepeatableReadOnABranchOverwritesNothingThatWasFedSince() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE stock (id int PRIMARY KEY, n int)",
        "INSERT INTO stock VALUES (1, 1), (2, 1), (3, 1)");
    cluster.ok("branch", "create", "stock");
    try (Connection writer = cluster.connect("stock")) {
      execute(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
      cluster.execute(
          PRODUCTION, "UPDATE stock SET n = 5 WHERE id = 2", "DELETE FROM stock WHERE id = 3");
      cluster.ok("branch", "wait", "stock");
      execute(writer, "UPDATE stock SET n = n + 1 WHERE id = 1", "SAVEPOINT s");
      assertFails(
          "40001",
          "concurrent update",
          () -> execute(writer, "UPDATE stock SET n = 2 WHERE id = 2"));
      execute(writer, "ROLLBACK TO s");
      assertFails(
          "40001",
          "concurrent delete",
          () -> execute(writer, "UPDATE stock SET n = 2 WHERE id = 3"));
    }
  }

  @Test
  void aRepeatableReadKeepsItsRowsAndItsSchemaAcrossAMerge() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE prices (id int PRIMARY KEY, dollars int)",
        "INSERT INTO prices VALUES (1, 5), (2, 6), (3, 7)");
    cluster.ok("branch", "create", "cents");
    cluster.execute("cents", "ALTER TABLE prices ADD cents int USING dollars * 100, DROP dollars");
    String rows = "SELECT * FROM prices ORDER BY id";
    String columns =
        "SELECT column_name FROM information_schema.columns WHERE table_name = 'prices' ORDER BY 1";
    try (Connection reader = cluster.connect(PRODUCTION)) {
      execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY", "SELECT 1");
      cluster.merge("cents");
      assertThat(cluster.query(PRODUCTION, rows)).containsExactly("1|500", "2|600", "3|700");

      assertThat(query(reader, rows)).containsExactly("1|5", "2|6", "3|7");
      assertThat(query(reader, columns)).containsExactly("dollars", "id");
      assertFails("42703", "cents", () -> query(reader, "SELECT cents FROM prices"));
      execute(reader, "ROLLBACK");
      assertThat(query(reader, rows)).containsExactly("1|500", "2|600", "3|700");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE accounts", "CREATE TABLE refused (id int PRIMARY KEY)"})
  void aRepeatableReadRefusesWhatIgnoresItsSnapshot(String command) throws SQLException {
    try (Connection connection = cluster.connect(PRODUCTION)) {
      execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ");
      assertFails("0A000", "REPEATABLE READ", () -> execute(connection, command));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE accounts SET balance = 0",
        "INSERT INTO wanderer VALUES (-1, 0)",
        "SELECT * FROM accounts FOR UPDATE",
        "CREATE TABLE refused (id int PRIMARY KEY)"
      })
  void aReadOnlyRepeatableReadRefusesToWrite(String write) throws SQLException {
    try (Connection connection = cluster.connect(PRODUCTION)) {
      execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
      assertFails("25006", "read-only", () -> execute(connection, write));
    }
  }

  @Test
  void theLevelOfATransactionIsFixedOnceItHasRead() throws SQLException {
    String show = "SHOW transaction_isolation";
    try (Connection connection = cluster.connect(PRODUCTION)) {
      execute(
          connection,
          "BEGIN",
          "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ");
      assertThat(query(connection, show)).containsExactly("read committed");
      execute(connection, "COMMIT", "BEGIN", "RESET ALL");
      assertThat(query(connection, show)).containsExactly("repeatable read");
      execute(connection, "SELECT 1", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
      assertFails(
          "25001",
          "before any query",
          () -> execute(connection, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED"));
      execute(connection, "ROLLBACK");
      assertFails(
          "0A000", "SERIALIZABLE", () -> execute(connection, "BEGIN ISOLATION LEVEL SERIALIZABLE"));
    }
  }

  private static void whileWriting(
      String database,
      int writers,
      int atLeast,
      Supplier<String> writes,
      ThrowingConsumer<Connection> check)
      throws Throwable {
    var stopping = new AtomicBoolean();
    var written = new AtomicInteger();
    var running = new ArrayList<Future<?>>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        Connection reader = cluster.connect(database)) {
      for (int i = 0; i < writers; i++) {
        running.add(
            threads.submit(() -> {
              try (Connection writer = cluster.connect(database)) {
                for (; !stopping.get(); written.incrementAndGet()) {
                  execute(writer, writes.get());
                }
              }
              return null;
            }));
      }
      try {
        while (written.get() < atLeast && running.stream().noneMatch(Future::isDone)) {
          check.accept(reader);
        }
      } finally {
        stopping.set(true);
      }
      for (Future<?> writer : running) {
        writer.get();
      }
    }
  }
}
