package io.anabranch.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.io.Closer;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Every kind of edit against every kind of write, with the swap after every step. Each case has a
 * table and a connection of its own, so one merge overtakes them all. A case must leave the rows of
 * a twin on which the same write ended before the merge, or fail and leave nothing.
 */
class WritesAcrossSwapsTest {
  private static final String PRODUCTION = TestCluster.PRODUCTION;
  private static final String PAD = "x".repeat(2000);

  /** What an edit may cost a write that it overtakes. */
  private enum Cost {
    NOTHING,
    LATER_STATEMENTS,
    EVERYTHING
  }

  private enum Edit {
    WIDEN(Cost.NOTHING, "ALTER TABLE @ ALTER amount TYPE bigint, ALTER id TYPE bigint"),
    CONVERT(Cost.NOTHING, "ALTER TABLE @ ALTER amount TYPE numeric(9,2)"),
    ADD_DEFAULT(Cost.NOTHING, "ALTER TABLE @ ADD fee int NOT NULL DEFAULT 7, ADD note text"),
    ADD_GENERATED(
        Cost.NOTHING, "ALTER TABLE @ ADD tax int GENERATED ALWAYS AS (amount / 5) STORED"),
    CONSTRAIN(
        Cost.NOTHING,
        "ALTER TABLE @ ADD UNIQUE (id, last), ADD CHECK (amount > 0), ALTER first SET NOT NULL"),
    ADD_INDEX(Cost.NOTHING, "CREATE INDEX ON @ (lower(last), amount) WHERE amount > 0"),
    DROP_COLUMN(Cost.NOTHING, "ALTER TABLE @ DROP twice"),
    RENAME_COLUMN(Cost.NOTHING, "ALTER TABLE @ RENAME twice TO doubled"),
    REWRITE(Cost.LATER_STATEMENTS, "ALTER TABLE @ ALTER amount TYPE bigint USING amount * 100"),
    FILL(
        Cost.LATER_STATEMENTS,
        "ALTER TABLE @ ADD whole text NOT NULL DEFAULT '' USING first || ' ' || last"),
    FILL_AND_DROP(
        Cost.LATER_STATEMENTS,
        "ALTER TABLE @ ADD whole text NOT NULL DEFAULT '' USING first || ' ' || last; ALTER TABLE @ DROP first, DROP last"),
    REPLACE(
        Cost.LATER_STATEMENTS,
        "ALTER TABLE @ ADD cents int USING amount * 100; ALTER TABLE @ DROP amount; ALTER TABLE @ RENAME cents TO amount"),
    EXCHANGE_NAMES(
        Cost.LATER_STATEMENTS,
        "ALTER TABLE @ RENAME first TO x; ALTER TABLE @ RENAME last TO first; ALTER TABLE @ RENAME x TO last"),
    DROP_EXPRESSION(Cost.LATER_STATEMENTS, "ALTER TABLE @ ALTER twice DROP EXPRESSION"),
    NEW_KEY(Cost.EVERYTHING, "ALTER TABLE @ DROP CONSTRAINT @_pkey, ADD PRIMARY KEY (id, last)"),
    NEW_TABLE(
        Cost.EVERYTHING,
        "DROP TABLE @; CREATE TABLE @ (id int PRIMARY KEY, first text, last text, amount int, pad text)");

    final Cost cost;
    final String ddl;

    Edit(Cost cost, String ddl) {
      this.cost = cost;
      this.ddl = ddl;
    }
  }

  /** Steps are SQL, or the parts of a COPY: "+n" sends n rows, and "." ends it. */
  private enum Write {
    TRANSACTION(
        "BEGIN; " + insert(10),
        "UPDATE @ SET amount = 6, first = 'changed' WHERE id < 3",
        "SAVEPOINT s; DELETE FROM @",
        "ROLLBACK TO s",
        "COMMIT"),
    READ_THEN_WRITE(
        "BEGIN; SELECT amount FROM @",
        "UPDATE @ SET amount = 6, first = 'changed' WHERE id = 1; " + insert(10),
        "COMMIT"),
    READ_ANOTHER_TABLE(
        "BEGIN; SELECT * FROM other",
        "UPDATE @ SET amount = 6, first = 'changed' WHERE id = 1; " + insert(10) + "; COMMIT"),
    UPSERT_MOVE_AND_DELETE(
        "BEGIN; " + insert(1) + " ON CONFLICT ON CONSTRAINT @_pkey DO UPDATE SET amount = 8",
        "UPDATE @ SET id = id + 20 WHERE id < 4; DELETE FROM @ WHERE id = 4",
        "COMMIT"),
    SMALL_COPY(copy(), "+5", "+5", "."),
    COPY_OF_MANY_BATCHES(copy() + "|+300", "+300", "."),
    COPY_IN_A_TRANSACTION("BEGIN|" + copy() + "|+5", ".", "COMMIT");

    final ImmutableList<String> steps;

    Write(String... steps) {
      this.steps = ImmutableList.copyOf(steps);
    }

    boolean startsAWriteFrom(int step) {
      return steps.stream().skip(step).anyMatch(sql -> sql.contains("@"));
    }
  }

  /** One connection's way through the steps of a write. */
  private static final class Client {
    final String table;
    final Connection connection = cluster.connect(PRODUCTION);
    private @Nullable CopyIn copy;
    private int nextId = 100;

    Client(String table) throws SQLException {
      this.table = table;
    }

    void run(List<String> steps) throws SQLException {
      for (String step : Splitter.on('|').omitEmptyStrings().split(String.join("|", steps))) {
        String sql = step.replace("@", table);
        if (sql.startsWith("COPY")) {
          copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql);
        } else if (sql.startsWith("+")) {
          send(Objects.requireNonNull(copy), Integer.parseInt(sql));
        } else if (sql.equals(".")) {
          assertThat(Objects.requireNonNull(copy).endCopy()).isEqualTo(nextId - 100L);
        } else {
          Sql.execute(connection, sql);
        }
      }
    }

    private void send(CopyIn to, int rows) throws SQLException {
      for (int i = 0; i < rows; i++) {
        byte[] line =
            (nextId++ + "\tAda\tByron\t5\t" + PAD + "\n").getBytes(StandardCharsets.UTF_8);
        to.writeToCopy(line, 0, line.length);
      }
      to.flushCopy();
    }
  }

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);

  private final Map<String, Edit> tables = new LinkedHashMap<>();
  private final List<Executable> afterTheSwap = new ArrayList<>();
  @AutoClose private final Closer clients = Closer.create();

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newCachedThreadPool();

  @Test
  void aWriteIsTranslatedLikeAStoredRowOrFailsWhole() throws Exception {
    cluster.execute(PRODUCTION, "CREATE TABLE other (k int PRIMARY KEY)");
    for (Edit edit : Edit.values()) {
      for (String kind : List.of("untouched", "pipeline", "pipeline_twin", "lone", "lone_twin")) {
        tables.put(name(edit, kind), edit);
      }
      for (Write write : Write.values()) {
        IntStream.rangeClosed(1, write.steps.size())
            .forEach(step -> tables.put(name(edit, write + "_" + step), edit));
      }
    }
    createTables();
    Client holder = client("");
    holder.run(List.of("BEGIN; SELECT pg_advisory_xact_lock(1)"));
    afterTheSwap.add(() -> holder.run(List.of("ROLLBACK")));
    for (Edit edit : Edit.values()) {
      startPipeline(edit);
      startLoneStatement(edit);
      for (Write write : Write.values()) {
        start(edit, write);
      }
    }
    merge(
        "edits",
        tables.entrySet().stream()
            .map(table -> table.getValue().ddl.replace("@", table.getKey()))
            .collect(Collectors.joining("; ")));
    Assertions.assertAll(afterTheSwap);
  }

  @Test
  void aCopyIsTranslatedThroughEverySwapThatItCrosses() throws Exception {
    tables.put("crossed", Edit.REWRITE);
    createTables();
    Client client = client("crossed");
    client.run(List.of(copy(), "+300"));
    merge("first", "ALTER TABLE crossed ALTER amount TYPE bigint USING amount * 100");
    cluster.execute(PRODUCTION, "CREATE TABLE between_merges (k int PRIMARY KEY)");
    client.run(List.of("+300"));
    merge(
        "second",
        "ALTER TABLE crossed ADD total bigint USING amount + twice / id; ALTER TABLE crossed RENAME TO renamed");
    client.run(List.of("+300", "."));
    assertThat(
            cluster.query(PRODUCTION, "SELECT amount, total, count(*) FROM renamed GROUP BY 1, 2"))
        .containsExactly("500|502|904");
  }

  @Test
  void aCopyThatDoesNotFitTheNewSchemaLeavesNoRow() throws Exception {
    tables.put("narrowed", Edit.CONSTRAIN);
    createTables();
    Client client = client("narrowed");
    client.run(List.of(copy(), "+5"));
    merge("narrow", "ALTER TABLE narrowed ADD CHECK (id < 103)");
    Sql.assertFails("40001", "do not fit", () -> client.run(List.of(".")));
    assertThat(cluster.query(PRODUCTION, "SELECT count(*) FROM narrowed")).containsExactly("4");
  }

  @Test
  void aCopyFailsIfItsTableIsDroppedBeforeItsFirstRow() throws Exception {
    tables.put("dropped", Edit.NEW_TABLE);
    createTables();
    Client client = client("dropped");
    client.run(List.of(copy()));
    merge("drop", Edit.NEW_TABLE.ddl.replace("@", "dropped"));
    Sql.assertFails("40001", "was dropped", () -> client.run(List.of("+5", ".")));
  }

  private void start(Edit edit, Write write) throws SQLException {
    int steps = write.steps.size();
    String twin = name(edit, write + "_" + steps);
    for (int done = 1; done <= steps; done++) {
      Client client = client(name(edit, write + "_" + done));
      client.run(write.steps.subList(0, done));
      List<String> rest = write.steps.subList(done, steps);
      boolean later = write.startsAWriteFrom(done);
      afterTheSwap.add(() -> judge(edit, client.table, twin, later, () -> client.run(rest)));
    }
  }

  /** The driver sends all three statements before its Sync, and the second waits. */
  private void startPipeline(Edit edit) throws SQLException {
    Client twin = client(name(edit, "pipeline_twin"));
    twin.run(List.of(insert(10), insert(11)));
    Client client = client(name(edit, "pipeline"));
    Future<?> sent =
        inBackground(client, insert(10) + "; SELECT pg_advisory_xact_lock(1); " + insert(11));
    afterTheSwap.add(() -> judge(edit, client.table, twin.table, true, () -> finish(sent)));
  }

  /** A statement that waits for a lock at the swap is run again, as if it had come after it. */
  private void startLoneStatement(Edit edit) throws SQLException {
    String update = "UPDATE @ SET amount = amount + 1";
    Client client = client(name(edit, "lone"));
    Client holder = client(client.table);
    holder.run(List.of("BEGIN; SELECT 1 FROM @ WHERE id = 3 FOR UPDATE"));
    Future<?> sent = inBackground(client, update);
    Client twin = client(name(edit, "lone_twin"));
    afterTheSwap.add(() -> {
      holder.run(List.of("ROLLBACK"));
      finish(sent);
      twin.run(List.of(update));
      assertThat(rows(client.table)).as(client.table).isEqualTo(rows(twin.table));
    });
  }

  private void judge(Edit edit, String table, String twin, boolean laterStatements, Executable rest)
      throws Throwable {
    String expected = twin;
    try {
      rest.execute();
    } catch (SQLException e) {
      assertThat(
              edit.cost == Cost.EVERYTHING
                  || (edit.cost == Cost.LATER_STATEMENTS && laterStatements))
          .as("%s failed with %s", table, e)
          .isTrue();
      // A later statement that names a dropped column is simply wrong.
      assertThat(e.getSQLState())
          .as("%s: %s", table, e)
          .isIn("40001", edit == Edit.FILL_AND_DROP ? "42703" : "40001");
      expected = name(edit, "untouched");
    }
    assertThat(rows(table)).as(table).isEqualTo(rows(expected));
  }

  private void createTables() throws SQLException {
    var create = new StringBuilder();
    var fill = new StringBuilder();
    for (String table : tables.keySet()) {
      create.append(
          "CREATE TABLE "
              + table
              + " (id int PRIMARY KEY, first text, last text, amount int, pad text, twice bigint GENERATED ALWAYS AS (id * 2) STORED);");
      fill.append(
          "INSERT INTO " + table + " SELECT n, 'Alan', 'Turing', 5 FROM generate_series(1, 4) n;");
    }
    cluster.execute(PRODUCTION, create.toString(), fill.toString());
  }

  private Client client(String table) throws SQLException {
    var client = new Client(table);
    clients.register(() -> {
      try {
        client.connection.abort(Runnable::run);
      } catch (SQLException e) {
        throw new IOException(e);
      }
    });
    return client;
  }

  private Future<?> inBackground(Client client, String sql) {
    return threads.submit(() -> {
      client.run(List.of(sql));
      return null;
    });
  }

  private static void finish(Future<?> sent) throws Throwable {
    try {
      sent.get(1, TimeUnit.MINUTES);
    } catch (ExecutionException e) {
      throw Objects.requireNonNull(e.getCause());
    }
  }

  private static List<String> rows(String table) throws SQLException {
    return cluster.query(PRODUCTION, "SELECT * FROM " + table + " ORDER BY id").stream()
        .map(row -> row.replace(PAD, "pad"))
        .toList();
  }

  private static String name(Edit edit, String kind) {
    return (edit + "_" + kind).toLowerCase(Locale.ROOT);
  }

  private static String insert(int id) {
    return "INSERT INTO @ (id, first, last, amount) VALUES (" + id + ", 'Grace', 'Hopper', 5)";
  }

  private static String copy() {
    return "COPY @ (id, first, last, amount, pad) FROM STDIN";
  }

  private static void merge(String branch, String ddl) throws SQLException {
    cluster.ok("branch", "create", branch);
    cluster.execute(branch, ddl);
    cluster.merge(branch);
    cluster.ok("branch", "drop", branch);
  }
}
