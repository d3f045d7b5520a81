package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Problem;
import io.anabranch.api.Waiver;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.net.URI;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What a merge request refuses or warns of, and how a migration tool's history follows a merge. */
class MergeRequestTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);
  private static ApiClient api;

  @BeforeAll
  static void start() {
    String[] link = cluster.ok("console").get("url").asText().split("/#token=");
    api = new ApiClient(List.of(URI.create(link[0])), link[1], null);
    branch("keeps-the-mirror");
  }

  @Test
  void aBackfillIsRefusedAfterACrashAndItsUsingGivesTheSameRows() throws Exception {
    table("inv", "dollars int");
    branch("filled");
    String add = "ALTER TABLE inv ADD cents bigint NOT NULL DEFAULT 0";
    String drop = "ALTER TABLE inv DROP dollars";
    cluster.execute("filled", add);
    try (var connection = cluster.connect("filled");
        var fill = connection.prepareStatement("UPDATE inv SET cents = dollars * ? WHERE id > ?")) {
      fill.setInt(1, 100);
      fill.setLong(2, 1);
      assertThat(fill.executeUpdate()).isEqualTo(2);
    }
    cluster.kill(cluster.leader("branch", 0));
    cluster.up();
    cluster.execute("filled", drop, "ALTER TABLE inv RENAME cents TO amount");

    Outcome refusal = cluster.run("merge", "request", "filled");
    assertThat(refusal.exitCode()).isEqualTo(3);
    String message = refusal.json().get("message").asText();
    assertThat(message).contains("inv.amount", "dollars * 100", "branch reset", "--without-rows");
    assertThat(cluster.run("merge", "approve", "filled").exitCode()).isEqualTo(3);

    branch("using");
    cluster.execute("using", add, message.replaceAll("(?s).*as a USING: ([^\n]*)\n.*", "$1"), drop);
    merge("using");
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM inv ORDER BY id"))
        .isEqualTo(cluster.query("filled", "SELECT * FROM inv ORDER BY id"))
        .containsExactly("1|0", "2|200", "3|300");
  }

  @Test
  void onlyCommittedFillsOfEditedColumnsCount() throws Exception {
    table("items", "price int");
    branch("tests");
    cluster.execute(
        "tests",
        "ALTER TABLE items ADD tax int",
        "CREATE TABLE fresh (id int PRIMARY KEY, n int)",
        "INSERT INTO fresh VALUES (1, 1)",
        "UPDATE fresh SET n = 2",
        "UPDATE items SET price = 1 WHERE id IN (1, 2)",
        "UPDATE items SET price = 0 WHERE price = 1",
        "BEGIN; UPDATE items SET tax = 2; ROLLBACK",
        "BEGIN; SAVEPOINT s; UPDATE items SET tax = 3; ROLLBACK TO s; COMMIT");
    assertThat(refusal("tests").message()).contains("rows of items").doesNotContain("It filled");
    assertThat(api.diff("tests").ownRows())
        .containsExactly(new MergeStatus.OwnRows("fresh", 1), new MergeStatus.OwnRows("items", 2));

    cluster.execute(
        "tests",
        "ALTER TABLE fresh ADD m int",
        "UPDATE items SET tax = (SELECT max(price) FROM items) WHERE tax IS NULL");
    assertThat(refusal("tests").message()).contains("items.tax", "No USING");
    api.await(api.resetBranch("tests"), _ -> {});
    assertThat(api.requestMerge("tests").ownRows()).isEmpty();
  }

  @Test
  void aFillRowByRowIsRefusedWhetherOrNotTheMergeDestroysItsSource() throws Exception {
    table("orm", "dollars int");
    table("orm_other", "n int");
    for (String fill :
        List.of(
            "UPDATE orm SET cents = 100 WHERE id = 1",
            "INSERT INTO orm (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET cents = 100")) {
      for (String drop : List.of("ALTER TABLE orm DROP dollars", "DROP TABLE orm_other")) {
        branch("orm");
        cluster.execute("orm", "ALTER TABLE orm ADD cents int", fill);
        assertThat(refusal("orm").message()).contains("rows of orm");
        cluster.execute("orm", drop);
        assertThat(refusal("orm").message()).contains("rows of orm", "--without-rows");
        api.await(api.dropBranch("orm"), _ -> {});
      }
    }
  }

  @Test
  void rowsCopiedToAnotherTableAreRefusedOnceTheMergeDestroysTheirSource() throws Exception {
    table("homes", "zip int");
    for (String drop : List.of("ALTER TABLE homes DROP zip", "DROP TABLE homes")) {
      branch("moved");
      cluster.execute(
          "moved",
          "CREATE TABLE zips (id int PRIMARY KEY, zip int)",
          "INSERT INTO zips SELECT id, zip FROM homes");
      assertThat(refusal("moved").message()).contains("rows of zips");
      cluster.execute("moved", drop, "ALTER TABLE zips RENAME TO codes");
      assertThat(refusal("moved").message()).contains("rows of codes", "--without-rows");
      api.await(api.resetBranch("moved"), _ -> {});
      assertThat(api.requestMerge("moved").state()).isEqualTo(MergeStatus.State.REQUESTED);
      api.await(api.dropBranch("moved"), _ -> {});
    }
  }

  @Test
  void aBackfillFollowsItsValuesThroughLaterEdits() throws Exception {
    table("sizes", "size int");
    branch("edits");
    cluster.execute(
        "edits",
        "ALTER TABLE sizes ADD doubled int",
        "UPDATE sizes SET doubled = size * 2",
        "ALTER TABLE sizes ADD copy int USING doubled",
        "ALTER TABLE sizes DROP doubled");
    assertThat(refusal("edits").message()).contains("sizes.copy");
    cluster.execute("edits", "ALTER TABLE sizes ALTER copy TYPE int USING size * 2");
    assertThat(refusal("edits").message())
        .contains("before its merge was requested")
        .doesNotContain("sizes.copy");
    api.await(api.resetBranch("edits"), _ -> {});
    assertThat(api.requestMerge("edits").warnings()).isEmpty();

    cluster.execute(
        "edits", "UPDATE sizes SET size = size + 1", "ALTER TABLE sizes ALTER size TYPE bigint");
    assertThat(refusal("edits").waivers()).containsExactly(Waiver.WITHOUT_ROWS);
    JsonNode waived = cluster.ok("merge", "request", "edits", "--without-rows");
    assertThat(waived.get("warnings").toString()).contains("sizes.size");
    merge("edits");
    cluster.execute("edits", "ALTER TABLE sizes ALTER size TYPE numeric");
    assertThat(api.requestMerge("edits").state()).isEqualTo(MergeStatus.State.REQUESTED);
  }

  @Test
  void aRewriteIsRefusedTheSecondTimeWhateverItsTypesAndNames() throws Exception {
    table("bills", "amount int");
    branch("twice");
    cluster.execute("twice", "ALTER TABLE bills ALTER amount TYPE numeric USING amount * 100");
    merge("twice");
    cluster.execute("twice", "ALTER TABLE bills RENAME amount TO cents");
    merge("twice");
    cluster.execute("twice", "ALTER TABLE bills ALTER cents TYPE numeric USING cents + 1");
    merge("twice");

    branch("again");
    cluster.execute(
        "again",
        "ALTER TABLE bills ADD next numeric USING cents * 100",
        "ALTER TABLE bills DROP cents",
        "ALTER TABLE bills RENAME next TO cents");
    assertThat(refusal("again").message()).contains("bills.cents", "branch twice", "--repeat");
    cluster.ok("merge", "request", "again", "--repeat");
    merge("again");
    assertThat(cluster.query(PRODUCTION, "SELECT cents FROM bills WHERE id = 1"))
        .containsExactly("10100");
  }

  @Test
  void misfitsAreListedAndOnlyWarnedOf() throws Exception {
    table("people", "age int");
    branch("strict");
    cluster.execute("strict", "ALTER TABLE people ALTER age SET NOT NULL");
    cluster.execute(PRODUCTION, "INSERT INTO people VALUES (77, NULL)");
    JsonNode request = cluster.ok("merge", "request", "strict");
    assertThat(request.get("warnings").toString()).contains("misfits");
    assertThat(request.at("/misfits/0/key/id").asInt()).isEqualTo(77);
    assertThat(request.at("/estimate/scanned_tables/0").asText()).isEqualTo("people");
  }

  @Test
  void aValueSharedWithAnOwnRowIsNoMisfitOfTheMerge() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE tags (k int, id int, tag text, PRIMARY KEY (k, id), UNIQUE (k, tag))");
    branch("shared");
    cluster.execute(
        "shared", "ALTER TABLE tags ADD note text", "INSERT INTO tags VALUES (1, 1, 'a')");
    cluster.execute(PRODUCTION, "INSERT INTO tags VALUES (1, 2, 'a')");
    JsonNode request = cluster.ok("merge", "request", "shared", "--without-rows");
    assertThat(cluster.ok("branch", "misfits", "shared").get("total").asInt()).isOne();
    assertThat(request.get("misfit_rows").asInt()).isZero();
  }

  @Test
  void twoBranchesMergeTheirHistoriesSideBySideAndNoRowOfATest() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE knex_migrations (id serial PRIMARY KEY, name text, at timestamptz)",
        "INSERT INTO knex_migrations (name) VALUES ('base'), ('undone')",
        "CREATE TABLE flyway_schema_history (installed_rank int PRIMARY KEY, script text)",
        "CREATE TABLE schema_migrations (version bigint PRIMARY KEY, dirty boolean)",
        "INSERT INTO schema_migrations VALUES (1, false)",
        "CREATE TABLE \"My log\" (step text PRIMARY KEY)",
        "CREATE TABLE migrations (id int PRIMARY KEY, bird text)");
    for (String name : List.of("h2", "h3")) {
      branch(name);
      cluster.execute(
          name,
          "CREATE TABLE " + name + " (id int PRIMARY KEY)",
          "INSERT INTO knex_migrations (name, at) VALUES ('" + name + " it''s \\ {x}', now())",
          "INSERT INTO flyway_schema_history VALUES (1, '" + name + "')",
          "INSERT INTO \"My log\" VALUES ('" + name + "')");
    }
    cluster.execute(
        "h3",
        "DELETE FROM knex_migrations WHERE name = 'undone'",
        "TRUNCATE schema_migrations; INSERT INTO schema_migrations VALUES (3, false)");
    assertThat(cluster.run("record-migrations", "h2").exitCode()).isEqualTo(3);
    for (String name : List.of("h2", "h3")) {
      cluster.ok("merge", "request", name, "--history-table", "My log");
      cluster.execute(name, "INSERT INTO migrations VALUES (1, 'stork')");
      api.approveMerge(name, null);
      cluster.ok("merge", "apply", name);
    }
    for (String name : List.of("h2", "h3")) {
      assertThat(cluster.ok("record-migrations", name, "--table", "My log").get("statements"))
          .isNotEmpty();
    }
    assertThat(
            cluster.query(
                PRODUCTION, "SELECT name FROM knex_migrations WHERE id < 1000 ORDER BY id"))
        .containsExactly("base", "h2 it's \\ {x}", "h3 it's \\ {x}");
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM flyway_schema_history ORDER BY 1"))
        .containsExactly("1|h2", "2|h3");
    assertThat(cluster.query(PRODUCTION, "SELECT version FROM schema_migrations"))
        .containsExactly("3");
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM \"My log\" ORDER BY 1"))
        .containsExactly("h2", "h3");
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM migrations")).isEmpty();
  }

  @Test
  void theEstimateOfDiskCountsValuesThatGrowAsTheyCompress() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE grows (id int PRIMARY KEY, body text)",
        "INSERT INTO grows SELECT g, g FROM generate_series(1, 10000) g");
    String convert = "ALTER TABLE grows ALTER body TYPE text USING ";
    branch("hashes");
    cluster.execute("hashes", convert + "md5(body) || md5(body || 'a') || md5(body || 'b')");
    branch("blanks");
    cluster.execute("blanks", convert + "body || repeat(' ', 1000)");
    branch("same");
    cluster.execute("same", convert + "upper(body)");
    long same = api.requestMerge("same").estimate().diskBytes();

    // The hashes take 0.96 MB, and the blanks 10 MB until they are compressed. For a revert,
    // either also keeps 0.32 MB of fingerprints. The estimate is 1.5 times all that.
    assertThat(api.requestMerge("hashes").estimate().diskBytes() - same)
        .isBetween(960_000L, 2_500_000L);
    assertThat(api.requestMerge("blanks").estimate().diskBytes() - same).isLessThan(960_000L);
  }

  private static void table(String name, String column) throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE " + name + " (id bigint PRIMARY KEY, " + column + ")",
        "INSERT INTO " + name + " VALUES (1, 1), (2, 2), (3, 3)");
  }

  private static void branch(String name) {
    api.await(api.createBranch(name, false, null), _ -> {});
  }

  private static void merge(String name) {
    api.requestMerge(name);
    api.approveMerge(name, null);
    api.applyMerge(name, false);
    assertThat(api.awaitMerge(name, _ -> {}).state()).isEqualTo(MergeStatus.State.MERGED);
  }

  private static Problem refusal(String name) {
    Problem problem =
        catchThrowableOfType(ApiException.class, () -> api.requestMerge(name)).problem();
    assertThat(problem.kind()).isEqualTo(Problem.Kind.REFUSED);
    return problem;
  }
}
