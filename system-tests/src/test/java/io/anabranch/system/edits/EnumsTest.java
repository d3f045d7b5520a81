package io.anabranch.system.edits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.anabranch.testkit.cluster.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.util.PGobject;

/** Enums and comments on a real cluster: fed to branches, merged, and seen from older branches. */
class EnumsTest {
  private static final AtomicInteger NAMES = new AtomicInteger();
  private static final String PRODUCTION = TestCluster.PRODUCTION;

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);

  /** The name of the test's table, and of its branch. */
  private final String name = "e" + NAMES.incrementAndGet();

  private final String other = name + "_other";
  private final Control control = new Control(cluster);

  EnumsTest() throws IOException {}

  @Test
  void twoBranchesAddValuesToAKey() throws SQLException {
    begin(
        "CREATE TABLE @ (s @_t, id int, PRIMARY KEY (s, id))",
        "INSERT INTO @ VALUES ('new', 1), ('done', 2)");
    run(
        name,
        "ALTER TYPE @_t ADD VALUE 'mine'",
        "ALTER TYPE @_t ADD VALUE 'too'",
        "INSERT INTO @ VALUES ('mine', 3), ('too', 4)",
        "DELETE FROM @ WHERE s = 'done'");
    mergeOther(
        "ALTER TYPE @_t ADD VALUE 'theirs'", "ALTER TYPE @_t ADD VALUE 'first' BEFORE 'new'");
    run(PRODUCTION, "INSERT INTO @ VALUES ('theirs', 5), ('first', 6), ('new', 7)");

    assertThat(read(name, "SELECT * FROM @ ORDER BY s, id"))
        .containsExactly("new|1", "new|7", "mine|3", "too|4");
    assertThat(control.misfits(name)).hasSize(2);
    control.verify(name);

    // The rebase renumbers the branch's values, and so changes the key of its delete.
    assertThat(control.rebase(name)).isFalse();
    control.reset(name);
    run(name, "INSERT INTO @ VALUES ('mine', 3), ('too', 4)");
    assertThat(control.rebase(name)).isTrue();
    run(name, "DELETE FROM @ WHERE s = 'done'");
    assertThat(read(name, "SELECT * FROM @ ORDER BY s, id"))
        .containsExactly("first|6", "new|1", "new|7", "theirs|5", "mine|3", "too|4");
    assertThat(read(name, "SELECT id FROM @ WHERE s = 'mine' AND id = 3")).containsExactly("3");
    assertThat(control.misfits(name)).isEmpty();
    control.verify(name);

    assertThat(control.merge(name)).isTrue();
    run(PRODUCTION, "INSERT INTO @ VALUES ('mine', 8)");
    assertThat(read(PRODUCTION, "SELECT id FROM @ WHERE s > 'new' ORDER BY s"))
        .containsExactly("2", "5", "8");
    assertThat(read(name, "SELECT id FROM @ WHERE s > 'new' ORDER BY s, id"))
        .containsExactly("5", "3", "8", "4");
    assertThat(control.schema(PRODUCTION))
        .contains(
            "CREATE TYPE "
                + name
                + "_t AS ENUM ('first', 'new', 'done', 'theirs', 'mine', 'too');");
  }

  @Test
  void anOlderBranchKeepsItsNamesAndSetsAsideValuesThatItLacks() throws SQLException {
    begin(
        "CREATE TABLE @ (id int PRIMARY KEY, s @_t DEFAULT 'new')",
        "CREATE INDEX ON @ (s)",
        "CREATE INDEX ON @ (id) WHERE s = 'new'",
        "INSERT INTO @ VALUES (1, 'new'), (2, 'done')");
    run(name, "INSERT INTO @ VALUES (9, 'new')");
    mergeOther(
        "ALTER TYPE @_t RENAME VALUE 'new' TO 'open'",
        "ALTER TYPE @_t ADD VALUE 'new' AFTER 'open'");
    run(PRODUCTION, "INSERT INTO @ (id) VALUES (3)", "UPDATE @ SET s = 'new' WHERE id = 2");

    assertThat(read(PRODUCTION, "SELECT * FROM @ ORDER BY s, id"))
        .containsExactly("1|open", "3|open", "2|new");
    assertThat(read(PRODUCTION, "SELECT id FROM @ WHERE s = 'open' ORDER BY id"))
        .containsExactly("1", "3");
    assertThat(read(name, "SELECT * FROM @ ORDER BY s, id"))
        .containsExactly("1|new", "3|new", "9|new");
    assertThat(read(name, "SELECT count(*) FROM @ WHERE s > 'new'")).containsExactly("0");
    assertThat(control.misfits(name))
        .singleElement()
        .asString()
        .contains("invalid input value for enum");
    control.verify(name);

    run(PRODUCTION, "UPDATE @ SET s = 'done' WHERE id = 2");
    assertThat(read(name, "SELECT id FROM @ WHERE s = 'done'")).containsExactly("2");
    assertThat(control.rebase(name)).isTrue();
    assertThat(read(name, "SELECT id FROM @ WHERE s = 'open' ORDER BY id"))
        .containsExactly("1", "3", "9");
  }

  @Test
  void aTypeIsReplacedAsPrismaDoesIt() throws SQLException {
    begin(
        "CREATE TABLE @ (id int PRIMARY KEY, s @_t DEFAULT 'new', t text)",
        "INSERT INTO @ VALUES (1, 'new', 'new')");
    run(
        name,
        """
        BEGIN;
        CREATE TYPE "@_t_new" AS ENUM ('fresh', 'new');
        ALTER TABLE "@" ALTER COLUMN "s" DROP DEFAULT;
        ALTER TABLE "@" ALTER COLUMN "s" TYPE "@_t_new" USING ("s"::text::"@_t_new");
        ALTER TYPE "@_t" RENAME TO "@_t_old";
        ALTER TYPE "@_t_new" RENAME TO "@_t";
        DROP TYPE "@_t_old";
        ALTER TABLE "@" ALTER COLUMN "s" SET DEFAULT 'fresh';
        COMMIT\
        """,
        "ALTER TABLE @ ALTER t TYPE @_t USING t::@_t",
        "COMMENT ON COLUMN @.s IS 'the state'");
    run(PRODUCTION, "INSERT INTO @ VALUES (2, 'done', NULL)");
    assertThat(control.merge(name)).isFalse();
    run(PRODUCTION, "DELETE FROM @ WHERE s = 'done'");
    assertThat(control.merge(name)).isTrue();

    run(PRODUCTION, "INSERT INTO @ (id) VALUES (3)");
    assertThat(read(PRODUCTION, "SELECT *, pg_typeof(t) FROM @ ORDER BY s"))
        .containsExactly("3|fresh|null|" + name + "_t", "1|new|new|" + name + "_t");
    assertThat(control.schema(PRODUCTION))
        .contains("COMMENT ON COLUMN " + name + ".s IS 'the state';")
        .isEqualTo(control.schema(name));
  }

  @Test
  void addingTheValueThatAConversionLackedEndsItsMisfitsAndOlderBranchesStayFed()
      throws SQLException {
    begin("CREATE TABLE @ (id int PRIMARY KEY, s text)", "INSERT INTO @ VALUES (1, 'new')");
    control.create(other);
    run(other, "INSERT INTO @ VALUES (9, 'own')");
    run(name, "ALTER TABLE @ ALTER s TYPE @_t USING s::@_t");
    run(PRODUCTION, "INSERT INTO @ VALUES (2, 'late')");
    assertThat(read(name, "SELECT s FROM @")).containsExactly("new");
    assertThat(control.misfits(name)).hasSize(1);

    run(name, "ALTER TYPE @_t ADD VALUE 'late' BEFORE 'new'");
    assertThat(read(name, "SELECT s FROM @ ORDER BY s")).containsExactly("late", "new");
    assertThat(control.misfits(name)).isEmpty();
    control.verify(name);
    assertThat(control.diff(name).warnings()).isEmpty();
    assertThat(control.merge(name)).isTrue();
    run(PRODUCTION, "INSERT INTO @ VALUES (3, 'done')");
    assertThat(read(other, "SELECT s FROM @ ORDER BY s"))
        .containsExactly("done", "late", "new", "own");
  }

  @Test
  void rowsThatWaitInATransactionKeepTheirValues() throws SQLException {
    String create =
        "BEGIN; CREATE TYPE @_t AS ENUM ('a', 'b'); CREATE TABLE @ (id int PRIMARY KEY, s @_t); INSERT INTO @ VALUES (1, 'a'::@_t); ";
    assertThatThrownBy(() -> run(PRODUCTION, create + "ALTER TYPE @_t RENAME VALUE 'a' TO 'c'"))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("0A000"));
    run(PRODUCTION, create + "SELECT 'b'::@_t; COMMIT");
    assertThat(read(PRODUCTION, "SELECT s FROM @")).containsExactly("a");
  }

  @Test
  void aTypeOrCommentAloneMergesAndProductionKeepsItsRowsSafe() throws SQLException {
    begin("CREATE TABLE @ (id int PRIMARY KEY, s @_t)", "INSERT INTO @ VALUES (1, 'new')");
    assertThatThrownBy(() -> run(PRODUCTION, "ALTER TYPE @_t RENAME VALUE 'new' TO 'open'"))
        .hasMessageContaining("branch");
    run(PRODUCTION, "COMMENT ON TABLE @ IS 'direct'");
    run(name, "CREATE TYPE @_unused AS ENUM ('x')", "COMMENT ON TYPE @_unused IS 'merged'");
    assertThat(control.merge(name)).isTrue();
    assertThat(
            read(
                PRODUCTION,
                "SELECT 'x'::@_unused, obj_description('@'::regclass), obj_description('@_unused'::regtype)"))
        .containsExactly("x|direct|merged");
  }

  @Test
  void preparedStatementsAndWritersCarryOnAcrossANewValue() throws Exception {
    begin("CREATE TABLE @ (id int PRIMARY KEY, s @_t)", "CREATE INDEX ON @ (s)");
    run(name, "ALTER TYPE @_t ADD VALUE 'held' BEFORE 'done'");
    var written = new AtomicInteger();
    var stopping = new AtomicBoolean();
    try (Connection connection = cluster.connect(PRODUCTION);
        var update =
            connection.prepareStatement("UPDATE " + name + " SET s = ? WHERE id = 1 RETURNING s")) {
      var writer =
          CompletableFuture.runAsync(
              () -> write(written, stopping), Thread.ofPlatform().daemon()::start);
      try {
        await().atMost(Duration.ofMinutes(2)).until(() -> written.get() > 0 || writer.isDone());
        // The driver prepares a statement on the server from its fifth run.
        for (int run = 0; run < 7; run++) {
          update.setObject(1, "new", Types.OTHER);
          update.executeQuery().close();
        }
        assertThat(control.merge(name)).isTrue();
      } finally {
        stopping.set(true);
      }
      writer.join();
      update.setObject(1, "held", Types.OTHER);
      try (var result = update.executeQuery()) {
        assertThat(result.next()).isTrue();
        assertThat(result.getObject(1)).isEqualTo("held");
        assertThat(result.getMetaData().getColumnTypeName(1)).isEqualTo(name + "_t");
      }
    }
    assertThat(read(PRODUCTION, "SELECT count(*), min(s) FROM @ WHERE s > 'new'"))
        .containsExactly(written + "|held");
    control.catchUp(name);
    control.verify(name);
  }

  @Test
  void binaryCopyAndBatchesCarryTheText() throws Exception {
    run(
        PRODUCTION,
        "CREATE TYPE @_t AS ENUM ('new', 'done')",
        "CREATE TABLE @ (id int PRIMARY KEY, s @_t)");
    try (Connection connection = cluster.connect(PRODUCTION);
        var insert =
            connection.prepareStatement(
                "INSERT INTO " + name + " VALUES (?, ?) RETURNING s",
                Statement.RETURN_GENERATED_KEYS)) {
      for (int id = 0; id < 20; id++) {
        var value = new PGobject();
        value.setType(name + "_t");
        value.setValue(id < 15 ? "done" : "new");
        insert.setInt(1, id);
        insert.setObject(2, value);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).hasSize(20).containsOnly(1);
      var copy = connection.unwrap(PGConnection.class).getCopyAPI();
      var binary = new ByteArrayOutputStream();
      copy.copyOut("COPY " + name + " TO STDOUT (FORMAT binary)", binary);
      assertThat(binary.toString(StandardCharsets.ISO_8859_1)).contains("\4done", "\3new");
      run(PRODUCTION, "DELETE FROM @");
      copy.copyIn(
          "COPY " + name + " FROM STDIN (FORMAT binary)",
          new ByteArrayInputStream(binary.toByteArray()));
    }
    assertThat(read(PRODUCTION, "SELECT s, count(*) FROM @ GROUP BY s ORDER BY s"))
        .containsExactly("new|5", "done|15");
  }

  private void write(AtomicInteger written, AtomicBoolean stopping) {
    try (Connection connection = cluster.connect(PRODUCTION);
        var insert = connection.prepareStatement("INSERT INTO " + name + " VALUES (?, ?)")) {
      while (!stopping.get()) {
        insert.setInt(1, written.get() + 1);
        insert.setObject(2, "done", Types.OTHER);
        insert.executeUpdate();
        written.incrementAndGet();
      }
    } catch (SQLException e) {
      throw new AssertionError("a production write failed", e);
    }
  }

  private void begin(String... statements) throws SQLException {
    run(PRODUCTION, "CREATE TYPE @_t AS ENUM ('new', 'done')");
    run(PRODUCTION, statements);
    control.create(name);
  }

  private void mergeOther(String... edits) throws SQLException {
    control.create(other);
    run(other, edits);
    assertThat(control.merge(other)).isTrue();
  }

  private void run(String database, String... statements) throws SQLException {
    cluster.execute(
        database, Stream.of(statements).map(sql -> sql.replace("@", name)).toArray(String[]::new));
  }

  private List<String> read(String database, String sql) throws SQLException {
    if (!database.equals(PRODUCTION)) {
      assertThat(control.catchUp(database)).as(control::story).isTrue();
    }
    return cluster.query(database, sql.replace("@", name));
  }
}
