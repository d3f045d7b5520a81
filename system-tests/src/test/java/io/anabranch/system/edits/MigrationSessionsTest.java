package io.anabranch.system.edits;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.api.ApiClient;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.bench.workload.Database;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * In a migration session an UPDATE is an edit, and no write but an INSERT of seed rows runs
 * besides.
 */
class MigrationSessionsTest {
  /** An UPDATE that mends a misfit writes what a column is filled from, and not that column. */
  private static final Messages.RequestMerge MENDING_AN_INPUT =
      Messages.RequestMerge.CHECKED.allowingBreaking();

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);
  private static final AtomicInteger tests = new AtomicInteger();
  private static ApiClient api;

  /** Of this test's branch and its table. It stands for "@" in statements. */
  private final String name = "m" + tests.incrementAndGet();

  @BeforeAll
  static void start() throws Exception {
    api = Control.client(cluster);
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE django_migrations (id serial PRIMARY KEY, name text)",
        "CREATE TABLE \"our log\" (name text PRIMARY KEY)");
    create("keeps-the-mirror");
  }

  @BeforeEach
  void branch() throws SQLException {
    onProduction(
        "CREATE TABLE @ (id int PRIMARY KEY, n int, s text, code text UNIQUE, seq serial) WITH (placement = 'single')",
        "INSERT INTO @ SELECT g, g, 's0', 'c' || g FROM generate_series(1, 3) g");
    create(name);
  }

  @Test
  void anUpdateFollowsProductionAndIsMergedAndReverted() throws SQLException {
    String update = "update @ set cents = n*100 where s <> 'free'";
    migrate(
        name,
        "BEGIN",
        "ALTER TABLE @ ADD cents bigint NOT NULL DEFAULT 0",
        update,
        "ALTER TABLE @ DROP n",
        "ALTER TABLE @ RENAME cents TO n",
        "INSERT INTO django_migrations (name) VALUES ('@')",
        "COMMIT");
    assertThat(api.diff(name).changes())
        .extracting(change -> change.sql().replace(name, "@"))
        .containsExactly(
            "ALTER TABLE @ ADD COLUMN cents bigint NOT NULL DEFAULT 0",
            update,
            "ALTER TABLE @ DROP COLUMN n",
            "ALTER TABLE @ RENAME COLUMN cents TO n",
            "INSERT INTO django_migrations (name) VALUES ('@')");
    assertThat(api.diff(name).ownRows()).isEmpty();
    onProduction("UPDATE @ SET n = 7 WHERE id = 1", "UPDATE @ SET s = 'free' WHERE id = 2");
    cluster.killAll();
    cluster.up();
    api.waitForBranch(name);
    assertThat(rows(name, "n")).containsExactly("700", "0", "300");
    merge(name);
    assertThat(rows(PRODUCTION, "n")).containsExactly("700", "0", "300");
    assertThat(api.diff(name).changes()).isEmpty();
    revert();
    assertThat(rows(PRODUCTION, "n")).containsExactly("7", "2", "3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          n = n * 100                  | 900, 'new' | 9,new   | 950, 'new'
          n = n * 100 WHERE s = 's0'   | 900, 's0'  | 9,s0    | 950, 's0'
          n = n * 100 WHERE s = 's0'   | 900, 'new' | 900,new | 950, 's0'
          n = n + 100 WHERE n < 50     | 170, 'new' | 170,new | 120, 'new'
          n = n * -1 WHERE n < 0       | 0, 'new'   | 0,new   | 7, 'new'
          n = 0 WHERE n IS NULL        | 7, 'new'   | 7,new   | 0, 'new'
          n = n / 10 WHERE s = 's0'    | 7, 'new'   | 7,new   | 7, 's0'
          n = n * 0.1 WHERE s = 's0'   | 7, 'new'   | 7,new   | 7, 's0'
          n = nullif(n, 9) WHERE s = 's0' | 7, 'new' | 7,new  | NULL, 's0'
          s = 'done' WHERE s = 's0'    | 7, 'new'   | 7,new   | 7, 'done'
          s = 'big' WHERE n > 1        | 1, 'big'   | 1,big   | 7, 'big'
          s = upper(s)                 | 7, NULL    | 7       | 7, 'NEW'
          s = now() WHERE n > 1        | 1, 'new'   | 1,new   | 7, 'new'
          """)
  void aRevertTakesALaterValueBackOnlyIfOneOldValueLeadsToIt(
      String set, String clear, String reverted, String unclear) throws Exception {
    migrate(name, "ALTER TABLE @ ALTER n TYPE bigint", "UPDATE @ SET " + set);
    merge(name);
    onProduction("INSERT INTO @ VALUES (4, %s), (5, %s)".formatted(clear, unclear));
    assertThat(new Control(cluster).revert(name, List.of(), false))
        .extracting(misfit -> String.valueOf(misfit.key().get("id")))
        .containsExactly("5");
    onProduction("DELETE FROM @ WHERE id = 5");
    revert();
    assertThat(rows(PRODUCTION, "concat_ws(',', n, s)"))
        .containsExactly("1,s0", "2,s0", "3,s0", reverted);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE @ ADD x int; UPDATE @ SET x = n * 100; UPDATE @ SET n = x; ALTER TABLE @ DROP x",
        "UPDATE @ SET n = 2 WHERE n = 950; UPDATE @ SET n = 950 WHERE n = 1",
        "UPDATE @ SET n = seq, seq = n"
      })
  void aRevertKeepsNoValueOfAColumnWhoseMeaningChanged(String migration) throws SQLException {
    migrate(name, migration);
    merge(name);
    onProduction("INSERT INTO @ VALUES (4, 950)");
    assertThatThrownBy(this::revert).hasMessageContaining("blocked");
  }

  @ParameterizedTest
  @ValueSource(strings = {"int", "numeric"})
  void aFillKeepsALaterValueThatTwoOldOnesLeadTo(String type) throws SQLException {
    migrate(name, "ALTER TABLE @ ALTER n TYPE " + type, "UPDATE @ SET n = n * -1 WHERE n < 0");
    merge(name);
    onProduction("INSERT INTO @ VALUES (4, 7)");
    assertThatThrownBy(this::revert).hasMessageContaining("blocked");
    api.await(api.revertMerge(name, new Messages.Revert(List.of("n = n"), false)), _ -> {});
    assertThat(rows(PRODUCTION, "n")).containsExactly("1", "2", "3", "7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          UPDATE @ SET code = lower(code)              | UPDATE @ SET code = NULL
          UPDATE @ SET code = lower(code)              | ALTER TABLE @ DROP CONSTRAINT @_code_key
          ALTER TABLE @ ADD UNIQUE (n)                 | UPDATE @ SET n = id
          ALTER TABLE @ ADD FOREIGN KEY (n) REFERENCES @ | UPDATE @ SET n = 1
          UPDATE @ SET s = 6 / n                       | ALTER TABLE @ DROP s
          UPDATE @ SET s = 6 / n                       | ALTER TABLE @ ALTER s TYPE text USING coalesce(code, s)
          ALTER TABLE @ ALTER n SET NOT NULL           | ALTER TABLE @ ALTER n TYPE int USING coalesce(n, 0)
          CREATE INDEX @_i ON @ ((6 / n))              | DROP INDEX @_i
          """)
  void onlyAnOrdinarySessionMayHideARowThatFailsHalfWay(String first, String second)
      throws SQLException {
    assertThatThrownBy(() -> migrate(name, first + ";" + second)).hasMessageContaining("half way");
    migrate(name, first);
    assertThatThrownBy(() -> migrate(name, second)).hasMessageContaining("half way");
    cluster.execute(name, second.replace("@", name));
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER TABLE @ ADD CHECK (n = id), ALTER TABLE @ DROP n",
    "ALTER TABLE @ ADD CHECK (n < 9), DROP TABLE @"
  })
  void noSessionMayDestroyARowThatFailsHalfWay(String first, String second) throws SQLException {
    assertThatThrownBy(() -> migrate(name, first + ";" + second)).hasMessageContaining("half way");
    migrate(name, first);
    assertThatThrownBy(() -> migrate(name, second)).hasMessageContaining("half way");
    assertThatThrownBy(() -> cluster.execute(name, second.replace("@", name)))
        .hasMessageContaining("destroys values");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER DOMAIN @_d ADD CONSTRAINT c CHECK (VALUE > 0) | ALTER DOMAIN @_d DROP CONSTRAINT c
          ALTER TABLE @ ALTER id TYPE int USING id + 100      | ALTER TABLE @_child DROP CONSTRAINT fk
          ALTER TABLE @ ALTER id TYPE int USING id + 100      | ALTER TABLE @ ALTER id TYPE int USING id - 100
          ALTER TABLE @_child ADD x int UNIQUE NULLS NOT DISTINCT | UPDATE @_child SET x = id
          """)
  void norMayAMigrationHideARowThatFailsADomainOrAParent(String first, String second)
      throws SQLException {
    onProduction(
        "CREATE DOMAIN @_d AS int",
        "CREATE TABLE @_child (id int PRIMARY KEY, d @_d, up int CONSTRAINT fk REFERENCES @) WITH (placement = 'single')");
    api.await(api.rebaseBranch(name), _ -> {});
    migrate(name, first);
    assertThatThrownBy(() -> migrate(name, second)).hasMessageContaining("half way");
  }

  @Test
  void anUpdateThatCouldClashWithARowItHasYetToReachIsRefused() throws SQLException {
    String unique = "ALTER TABLE @ ADD CONSTRAINT @_n UNIQUE (n)";
    migrate(name, unique);
    merge(name);
    for (String set : List.of("n = n + 1", "n = 4 - seq", "code = 'c' || (n + 1) WHERE n > 0")) {
      assertThatThrownBy(() -> migrate(name, "UPDATE @ SET " + set), set)
          .hasMessageContainingAll("could break unique key", "add it again");
    }
    migrate(name, "UPDATE @ SET code = upper(trim(code))");
    migrate(name, "ALTER TABLE @ DROP CONSTRAINT @_n", "UPDATE @ SET n = n + 1", unique);
    merge(name);
    assertThat(rows(PRODUCTION, "n, code")).containsExactly("2|C1", "3|C2", "4|C3");
    assertThatThrownBy(() -> onProduction("INSERT INTO @ VALUES (4, 4)"))
        .hasMessageContaining("duplicate key");
  }

  @Test
  void aForeignKeyMayBeDroppedAndAddedAgainAroundItsColumnsChange() throws SQLException {
    String add = "ALTER TABLE @ ADD CONSTRAINT fk FOREIGN KEY (up) REFERENCES @ INITIALLY DEFERRED";
    String drop = "ALTER TABLE @ DROP CONSTRAINT fk";
    migrate(name, "ALTER TABLE @ ADD up int", add, "UPDATE @ SET up = n");
    for (String hiding :
        List.of(drop, drop + "; UPDATE @ SET up = 1;" + add, drop + ";" + add + " NOT VALID")) {
      assertThatThrownBy(() -> migrate(name, hiding), hiding).hasMessageContaining("half way");
    }
    migrate(name, drop + "; ALTER TABLE @ ALTER up SET NOT NULL;" + add);
    onProduction("UPDATE @ SET n = 9 WHERE id = 1");
    assertThat(apply(name, MENDING_AN_INPUT)).isEqualTo(MergeStatus.State.BLOCKED);
    onProduction("UPDATE @ SET n = 1 WHERE id = 1");
    api.applyMerge(name, false);
    api.awaitMerge(name, _ -> {});
    api.waitForBranch(name);

    migrate(name, drop, add, drop, add);
    String twice = drop + "; UPDATE @ SET up = n + 9;" + add + "; UPDATE @ SET up = 1";
    assertThatThrownBy(() -> migrate(name, twice)).hasMessageContaining("half way");
  }

  @Test
  void theUsualStepsOfAMigrationHideNothing() throws SQLException {
    migrate(
        name,
        "ALTER TABLE @ ADD slug text UNIQUE, ADD up int REFERENCES @ INITIALLY DEFERRED",
        "UPDATE @ SET slug = code WHERE n > 1",
        "UPDATE @ SET slug = id WHERE slug IS NULL",
        "ALTER TABLE @ ADD CONSTRAINT filled CHECK (slug IS NOT NULL) NOT VALID",
        "ALTER TABLE @ VALIDATE CONSTRAINT filled",
        "ALTER TABLE @ ALTER slug SET NOT NULL",
        "ALTER TABLE @ DROP CONSTRAINT filled",
        "ALTER TABLE @ ALTER slug TYPE varchar(9)",
        "UPDATE @ SET up = 1 WHERE n = 2; UPDATE @ SET up = 2 WHERE n = 3",
        "ALTER TABLE @ ADD at timestamptz NOT NULL DEFAULT now(), ADD z int DEFAULT 0 CHECK (z >= 0)",
        "UPDATE @ SET n = n * 100",
        "ALTER TABLE @ ADD cents int USING n + 1, ADD CHECK (cents > 0)",
        "ALTER TABLE @ ALTER cents TYPE bigint",
        "ALTER TABLE @ DROP at, DROP z, DROP n, DROP code");
    merge(name);
    assertThat(rows(PRODUCTION, "slug, cents")).containsExactly("1|101", "c2|201", "c3|301");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE @ ADD g int GENERATED ALWAYS AS (6 / n) STORED",
        "CREATE INDEX ON @ ((6 / n))"
      })
  void aRowWithNoGeneratedValueOrIndexEntryHalfWayBlocksTheMerge(String ddl) throws SQLException {
    migrate(name, ddl, "UPDATE @ SET n = seq", "UPDATE @ SET n = 1");
    onProduction("UPDATE @ SET seq = 0 WHERE id = 1");
    assertThat(apply(name)).isEqualTo(MergeStatus.State.BLOCKED);
  }

  @Test
  void everyOtherWriteFailsWithAHintAndLeavesNothing() {
    for (String write :
        List.of(
            "INSERT INTO @ SELECT 9",
            "DELETE FROM @ WHERE n > 1",
            "TRUNCATE @",
            "COPY @ FROM STDIN",
            "WITH u AS (UPDATE @ SET n = 1 RETURNING id) SELECT * FROM u",
            "WITH d AS (DELETE FROM @) UPDATE django_migrations SET name = ''",
            "CREATE TABLE seeds (id int PRIMARY KEY); INSERT INTO seeds SELECT id FROM @",
            "ALTER TABLE @ ADD x int; INSERT INTO @ (id, x) VALUES (9, 9)",
            "UPDATE @ SET n = 1 WHERE id = 1",
            "UPDATE @ SET n = 1 WHERE id IN (1, 2) AND n > 0",
            "UPDATE @ SET n = 1 WHERE id = ANY ('{1,2}') OR n < 0",
            "UPDATE @ SET n = 1 WHERE 'c1' = code",
            "UPDATE @ SET n = 1 WHERE (code, s) IN (('c1', 's0'), ('c2', 's0'))",
            "UPDATE @ SET n = 1 WHERE seq = 1",
            "UPDATE @ SET n = 1 WHERE id BETWEEN 1 AND 1000",
            "UPDATE @ SET n = 1 WHERE n > 0 AND 1000 > seq",
            "UPDATE @ SET n = 1 WHERE id = ANY (string_to_array('1,2', ',')::int[])",
            "UPDATE @ SET n = CASE id WHEN 1 THEN 5 WHEN 2 THEN 7 ELSE n END",
            "UPDATE @ SET id = id + 10",
            "UPDATE @ SET seq = DEFAULT",
            "UPDATE @ SET n = nextval('@_seq_seq')",
            "UPDATE @ SET n = 1 WHERE random() < 0.5",
            "UPDATE @ SET n = 1 RETURNING id",
            "UPDATE @ SET n = (SELECT max(n) FROM @)",
            "UPDATE @ SET n = d.id FROM django_migrations d")) {
      assertThatThrownBy(
              () -> migrate(name, "BEGIN", "INSERT INTO django_migrations DEFAULT VALUES", write),
              write)
          .hasMessageContainingAll("not supported in a migration", "Hint: ")
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("0A000"));
    }
    assertThat(api.diff(name).changes()).isEmpty();
    assertThat(api.diff(name).ownRows()).isEmpty();
  }

  @Test
  void anUpdateMakesNoOrphanAndLeavesReferencedKeysAlone() throws SQLException {
    migrate(name, "ALTER TABLE @ ADD parent text REFERENCES @ (code)");
    assertThatThrownBy(() -> migrate(name, "UPDATE @ SET code = code"))
        .hasMessageContaining("referenced column");
    assertThatThrownBy(() -> migrate(name, "UPDATE @ SET parent = s"))
        .hasMessageContaining("violates foreign key");
    migrate(name, "UPDATE @ SET parent = 'c' || n");
    onProduction("UPDATE @ SET n = 9 WHERE id = 1");
    assertThat(apply(name, MENDING_AN_INPUT)).isEqualTo(MergeStatus.State.BLOCKED);
    onProduction("UPDATE @ SET n = 2 WHERE id = 1");
    api.applyMerge(name, false);
    api.awaitMerge(name, _ -> {});
    assertThat(rows(PRODUCTION, "parent")).containsExactly("c2", "c2", "c3");

    migrate(name, "UPDATE @ SET parent = 'c' || (n - 1)");
    onProduction("UPDATE @ SET n = 1 WHERE id = 1");
    assertThat(apply(name)).isEqualTo(MergeStatus.State.BLOCKED);
  }

  @Test
  void aMistakeAfterDdlIsNamed() {
    assertThatThrownBy(
            () -> migrate(name, "BEGIN", "ALTER TABLE @ ADD x int", "UPDATE @ SET y = 1"))
        .hasMessageContaining("column \"y\"");
  }

  @Test
  void aToolsTableOfAnotherNameIsWrittenOnceItIsNamed() throws SQLException {
    String insert = "INSERT INTO \"our log\" VALUES ('ran')";
    assertThatThrownBy(() -> migrate(name, "DELETE FROM \"our log\""))
        .hasMessageContaining("history_tables");
    String url =
        cluster.ok("url", name, "--migration", "--history-table", "our log").get("url").asText();
    Database.of(url, List.of()).execute(insert, "UPDATE " + name + " SET n = 0");
    assertThat(api.diff(name).ownRows()).containsExactly(new MergeStatus.OwnRows("our log", 1));
  }

  @Test
  void aToolsTableCannotCascadeIntoTheApplications() throws SQLException {
    String named = "SET anabranch.history_tables = '@_log'";
    migrate(
        name,
        named,
        "CREATE TABLE @_log (id int PRIMARY KEY, note text)",
        "CREATE TABLE @_child (id int REFERENCES @_log ON DELETE CASCADE ON UPDATE CASCADE)",
        "INSERT INTO @_log VALUES (1)",
        "UPDATE @_log SET note = 'no key changes'");
    for (String write :
        List.of(
            "DELETE FROM @_log",
            "UPDATE @_log SET id = 2",
            "INSERT INTO @_log VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 2",
            "WITH gone AS (DELETE FROM @_log) SELECT 1",
            "TRUNCATE @_log CASCADE")) {
      assertThatThrownBy(() -> migrate(name, named, write))
          .hasMessageContaining("is not supported in a migration");
    }
  }

  @Test
  void parametersAreWrittenIntoTheEditOfAStatementPreparedBeforeTheSetting() throws SQLException {
    try (Connection connection = cluster.connect(name);
        Statement plain = connection.createStatement();
        PreparedStatement update =
            connection.prepareStatement(
                "UPDATE " + name + " SET n = n -?, s = ? WHERE n = ANY (?)")) {
      update.setInt(1, -5);
      update.setString(2, "it's $1");
      update.setObject(3, new int[] {});
      for (int run = 0; run < 6; run++) {
        update.execute();
      }
      plain.execute("SET anabranch.migration = on");
      update.setObject(3, new int[] {1, 3});
      update.execute();
    }
    api.await(api.resetBranch(name), _ -> {});
    merge(name);
    assertThat(rows(PRODUCTION, "n, s")).containsExactly("6|it's $1", "2|s0", "8|it's $1");
  }

  @Test
  void simpleQueriesThatDifferOnlyInTheirLiteralsKeepTheirOwn() throws SQLException {
    Database.of(api.migrationUrl(name, List.of()).url() + "&preferQueryMode=simple", List.of())
        .execute(
            "UPDATE " + name + " SET s = 'one' WHERE n = 1",
            "UPDATE " + name + " SET s = 'two' WHERE n = 2");
    assertThat(rows(name, "s")).containsExactly("one", "two", "s0");
  }

  @Test
  void aLongSeriesOfUpdatesOfOneColumnMerges() throws SQLException {
    migrate(
        name,
        IntStream.range(0, 30)
            .mapToObj(i -> "UPDATE @ SET s = 's%d', n = n + 1 WHERE s = 's%d'".formatted(i + 1, i))
            .collect(Collectors.joining(";", "ALTER TABLE @ ALTER s SET NOT NULL;", "")));
    assertThat(api.diff(name).changes()).hasSize(31);
    merge(name);
    assertThat(rows(PRODUCTION, "n, s")).containsExactly("31|s30", "32|s30", "33|s30");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ALTER TABLE @ DROP n                    | true
          ALTER TABLE @ RENAME n TO m             | true
          ALTER TABLE @ ALTER n TYPE bigint       | true
          UPDATE @ SET n = 0                      | true
          UPDATE @ SET s = 'other'                | true
          ALTER TABLE @ DROP s                    | true
          ALTER TABLE @ ALTER s SET NOT NULL      | true
          ALTER TABLE @ ADD CHECK (s <> 'big')    | true
          ALTER TABLE @ ADD UNIQUE (s, n)         | true
          ALTER TABLE @ ADD CHECK (id < 2) NOT VALID | true
          ALTER TABLE @ ADD FOREIGN KEY (s) REFERENCES @ (code) NOT VALID | true
          ALTER TABLE @ ADD x int, DROP seq       | false
          UPDATE @ SET code = upper(code)         | false
          UPDATE @ SET s = 'big' WHERE n > 1      | false
          """)
  void itConflictsWithAChangeOfItsColumns(String change, boolean conflicts) throws SQLException {
    create(name + "-other");
    migrate(name + "-other", change);
    migrate(name, "UPDATE @ SET s = 'big' WHERE n > 1");
    merge(name + "-other");
    assertThat(api.diff(name).conflicts().isEmpty()).isEqualTo(!conflicts);
    if (!conflicts) {
      merge(name);
      assertThat(rows(PRODUCTION, "s")).containsExactly("s0", "big", "big");
    }
  }

  @Test
  void itConflictsWithANewKeyThatWouldCascade() throws SQLException {
    create(name + "-other");
    migrate(name + "-other", "ALTER TABLE @ ADD parent text REFERENCES @ (code) ON UPDATE CASCADE");
    migrate(name, "UPDATE @ SET code = upper(code)");
    merge(name + "-other");
    assertThat(api.diff(name).conflicts()).hasSize(1);
  }

  @Test
  void aMergedUpdateReachesTheOwnRowsOfABranchThatWidenedItsInput() throws SQLException {
    String other = name + "-other";
    create(other);
    cluster.execute(
        other,
        "ALTER TABLE " + name + " ALTER n TYPE bigint",
        "INSERT INTO " + name + " VALUES (9, 5000000000)");
    migrate(name, "UPDATE @ SET s = n + 1 WHERE n > 2");
    merge(name);
    api.await(api.rebaseBranch(other), _ -> {});
    assertThat(rows(other, "s")).containsExactly("s0", "s0", "4", "5000000001");
  }

  @Test
  void anUpdateThatWasMergedBeforeIsRefusedAsARepeat() throws SQLException {
    migrate(name, "UPDATE @ SET n = n * 100", "ALTER TABLE @ ADD CHECK (n > seq)");
    merge(name);
    migrate(name, "UPDATE @ SET n = n * 100");
    assertThatThrownBy(() -> api.requestMerge(name)).hasMessageContaining("--repeat");
  }

  private static void create(String branch) {
    api.await(api.createBranch(branch, false, null), _ -> {});
    api.waitForBranch(branch);
  }

  private void migrate(String branch, String... statements) throws SQLException {
    try (Connection connection =
            Database.of(api.migrationUrl(branch, List.of()).url(), List.of()).connect();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql.replace("@", name));
      }
    }
  }

  private void onProduction(String... statements) throws SQLException {
    for (String sql : statements) {
      cluster.execute(PRODUCTION, sql.replace("@", name));
    }
  }

  private List<String> rows(String database, String columns) throws SQLException {
    return cluster.query(database, "SELECT " + columns + " FROM " + name + " ORDER BY id");
  }

  private static void merge(String branch) {
    assertThat(apply(branch)).isEqualTo(MergeStatus.State.MERGED);
  }

  private static MergeStatus.State apply(String branch) {
    return apply(branch, Messages.RequestMerge.CHECKED);
  }

  private static MergeStatus.State apply(String branch, Messages.RequestMerge request) {
    api.requestMerge(branch, request);
    api.approveMerge(branch, null);
    api.applyMerge(branch, false);
    return api.awaitMerge(branch, _ -> {}).state();
  }

  private void revert() {
    api.await(api.revertMerge(name, new Messages.Revert(List.of(), false)), _ -> {});
  }
}
