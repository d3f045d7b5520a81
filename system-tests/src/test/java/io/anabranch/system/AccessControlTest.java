package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.anabranch.testkit.cluster.CommandLine;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.File;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Users with their own tokens, on the command line, in SQL and in the example for CI. */
class AccessControlTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);

  @BeforeAll
  static void start() throws Exception {
    cluster.execute(
        PRODUCTION, "CREATE TABLE t (id bigint PRIMARY KEY)", "INSERT INTO t VALUES (1)");
  }

  @Test
  void aPasswordOpensOnlyItsOwnClusterAndOnlyWhileItsUserExists() throws Exception {
    String developer = addUser("dev", "developer");
    String application = addUser("app", "application");
    assertThat(as(developer, "branch", "create", "b").exitCode()).isZero();
    URI onBranch = URI.create(as(developer, "url", "b").output().strip());
    URI onProduction = URI.create(as(application, "url", PRODUCTION).output().strip());
    TestCluster.connect(onBranch).close();
    TestCluster.connect(onProduction).close();
    assertThat(as(developer, "url", PRODUCTION).errors()).contains("lacks the role");
    assertRejected(withCredentials(onProduction, onBranch));
    assertRejected(withCredentials(onBranch, onProduction));
    assertRejected(withCredentials(onProduction, cluster.url("b")));

    try (var session = TestCluster.connect(onProduction)) {
      cluster.ok("user", "remove", "app");
      await().atMost(Duration.ofSeconds(30)).until(() -> !session.isValid(5));
    }
    assertRejected(onProduction);
    try (Stream<Path> files = Files.walk(cluster.folder())) {
      for (Path log : files.filter(file -> file.getParent().endsWith("logs")).toList()) {
        assertThat(Files.readString(log))
            .doesNotContain(developer, application, onBranch.getUserInfo().split(":")[1]);
      }
    }
  }

  @Test
  void aReaderQueriesProductionChangesNothingAndIsRecorded() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE seen (id serial PRIMARY KEY, v int)",
        "INSERT INTO seen (v) VALUES (7)");
    String reader = addUser("analyst", "reader");
    URI url = URI.create(as(reader, "url", PRODUCTION).output().strip());
    try (var session = TestCluster.connect(url);
        var statement = session.createStatement()) {
      statement.execute("SET default_transaction_read_only = off");
      for (String change :
          List.of(
              "INSERT INTO seen (v) VALUES (1)",
              "UPDATE seen SET v = 2",
              "DELETE FROM seen",
              "TRUNCATE seen",
              "WITH gone AS (DELETE FROM seen RETURNING v) SELECT * FROM gone",
              "SELECT * FROM seen FOR UPDATE",
              "SELECT nextval('seen_id_seq')",
              "SELECT setval('seen_id_seq', 9)",
              "COPY seen FROM STDIN",
              "CREATE TABLE mine (id int PRIMARY KEY)",
              "DROP TABLE seen")) {
        assertThatExceptionOfType(SQLException.class)
            .as(change)
            .isThrownBy(() -> statement.execute(change))
            .returns("42501", SQLException::getSQLState);
      }
      assertThat(statement.execute("EXPLAIN SELECT * FROM seen")).isTrue();
      var copied = new StringWriter();
      session.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY seen TO STDOUT", copied);
      assertThat(copied).hasToString("1\t7\n");
    }
    assertThat(as(reader, "backfill", "UPDATE seen SET v = 3").errors()).contains("lacks the role");
    assertThat(as(reader, "branch", "create", "mine").errors()).contains("lacks the role");
    await()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(() ->
            assertThat(cluster.ok("audit").get("entries"))
                .filteredOn(entry -> entry.get("user").asText().equals("analyst"))
                .singleElement()
                .asString()
                .contains("\"login\"", PRODUCTION, "from 127.0.0.1"));
  }

  @Test
  void anApplicationThatBecomesAReaderLosesItsSessions() throws Exception {
    URI url = URI.create(as(addUser("demoted", "application"), "url", PRODUCTION).output().strip());
    try (var session = TestCluster.connect(url)) {
      cluster.ok("user", "roles", "demoted", "--role", "reader");
      await().atMost(Duration.ofSeconds(30)).until(() -> !session.isValid(5));
    }
    TestCluster.connect(url).close();
  }

  @Test
  void aPullRequestMergesOnlyWithAnApprovalOfItsLastPush(@TempDir Path bin) throws Exception {
    String ci = addUser("ci", "developer");
    String reviewer = addUser("reviewer", "approver");
    String launcher =
        CommandLine.prepare(Map.of(), List.of()).command().stream()
            .collect(Collectors.joining("' '", "#!/bin/sh\nexec '", "' \"$@\"\n"));
    Files.setPosixFilePermissions(
        Files.writeString(bin.resolve("anabranch"), launcher),
        PosixFilePermissions.fromString("rwx------"));
    String[] push = {
      "test", "7", "sh", "-c", "psql \"$DATABASE_URL\" -c 'ALTER TABLE t ADD note text'"
    };

    assertThat(example(bin, ci, push)).isZero();
    assertThat(as(ci, "merge", "approve", "pr-7").exitCode()).isOne();
    assertThat(as(reviewer, "merge", "approve", "pr-7").exitCode()).isZero();
    assertThat(example(bin, ci, push)).isZero();
    assertThat(example(bin, ci, "merge", "7")).isEqualTo(3);
    assertThat(as(reviewer, "merge", "approve", "pr-7").exitCode()).isZero();
    assertThat(example(bin, ci, "merge", "7")).isZero();
    assertThat(example(bin, ci, "close", "7")).isZero();

    assertThat(cluster.query(PRODUCTION, "SELECT * FROM t")).containsExactly("1|null");
    aMigrationToolsHistoryFollowsItsMerge(bin, ci, reviewer);
    assertThat(cluster.ok("merge", "history").at("/merges/0/approved_by").asText())
        .isEqualTo("reviewer");
    assertThat(cluster.ok("audit").get("entries"))
        .anyMatch(entry ->
            entry.get("user").asText().equals("ci")
                && entry.get("detail").asText().contains("ADD note"));

    String rowsAlone =
        "psql \"$DATABASE_URL\" -c \"DELETE FROM t; INSERT INTO knex_migrations (name) VALUES ('rows')\"";
    assertThat(example(bin, ci, "test", "9", "sh", "-c", rowsAlone)).as("psql's failure").isOne();
    String withoutOptions = rowsAlone.replace("$DATABASE_URL", "${DATABASE_URL%[?]*}");
    assertThat(example(bin, ci, "test", "9", "sh", "-c", withoutOptions)).isEqualTo(3);
    assertThat(example(bin, ci, "merge", "9")).isEqualTo(3);
  }

  private static void aMigrationToolsHistoryFollowsItsMerge(Path bin, String ci, String reviewer)
      throws Exception {
    String migrate =
        "psql \"$DATABASE_URL\" -c 'CREATE TABLE knex_migrations (id serial PRIMARY KEY, name text)'"
            + " -c \"UPDATE t SET note = 'edited'\""
            + " -c \"INSERT INTO knex_migrations (name) VALUES ('first')\"";
    assertThat(example(bin, ci, "test", "8", "sh", "-c", migrate)).isZero();
    assertThat(as(reviewer, "merge", "approve", "pr-8").exitCode()).isZero();

    Map<String, String> recording = new HashMap<>(environment(ci));
    recording.put("RECORD_TOKEN", addUser("recorder", "developer,application"));
    Path backfill =
        Files.writeString(
            bin.resolve("fill.sql"), "-- later\nUPDATE t SET note = note || ', filled';");
    assertThat(example(bin, ci, "merge", "8", backfill.toString()))
        .as("with no right to write production")
        .isOne();
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM knex_migrations"))
        .containsExactly("1|first");
    assertThat(example(bin, recording, "merge", "8", backfill.toString())).isZero();
    assertThat(cluster.query(PRODUCTION, "SELECT note FROM t")).containsExactly("edited, filled");
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM knex_migrations"))
        .containsExactly("1|first");
  }

  @Test
  void anApproverSeesWhatMisfitsBreakAndNoneOfTheirValues() throws Exception {
    String approver = addUser("blind", "approver");
    cluster.execute(
        PRODUCTION, "CREATE TABLE cards (holder text PRIMARY KEY, number text, pin int)");
    cluster.ok("branch", "create", "cards");
    cluster.ok("branch", "create", "copied");
    cluster.execute(
        "cards",
        "ALTER TABLE cards ALTER number TYPE bigint USING number::bigint, ALTER pin TYPE text, ADD vip boolean",
        "UPDATE cards SET vip = true WHERE pin = 'secret pin'");
    cluster.execute("copied", "INSERT INTO cards VALUES ('secret copy', 'secret digits')");
    cluster.execute(PRODUCTION, "INSERT INTO cards VALUES ('secret holder', 'secret number')");
    cluster.ok("branch", "wait", "cards");
    cluster.run("merge", "request", "cards");
    assertHidden(approver, "diff cards", "cards.vip");
    assertHidden(approver, "merge approve cards", "cards.vip");

    cluster.ok("merge", "request", "cards", "--without-rows");
    for (String command :
        List.of("branch misfits", "merge status", "merge approve", "merge apply", "merge wait")) {
      assertHidden(approver, command + " cards", "22P02");
    }
    assertThat(as(approver, "branch", "verify", "cards").errors()).contains("lacks the role");
    assertThat(as(approver, "audit").errors()).contains("lacks the role");

    cluster.execute(PRODUCTION, "UPDATE cards SET number = '1'");
    cluster.ok("merge", "apply", "cards");
    cluster.execute(PRODUCTION, "UPDATE cards SET pin = 'secret word'");
    assertHidden(approver, "merge revert cards", "the revert is blocked");
    assertHidden(approver, "branch rebase copied", "1 row in all");
    assertThat(cluster.ok("audit").toString()).doesNotContain("secret");
  }

  @Test
  void aRequestThatHasReplacedAnotherIsApprovedOnlyByItsRevision() throws Exception {
    String approver = addUser("reader", "approver");
    cluster.execute(PRODUCTION, "CREATE TABLE payments (id int PRIMARY KEY)");
    cluster.ok("branch", "create", "swapped");
    cluster.execute("swapped", "ALTER TABLE payments ADD memo text");
    cluster.ok("merge", "request", "swapped");
    cluster.ok("merge", "request", "swapped");
    assertThat(as(approver, "merge", "approve", "swapped").exitCode()).isZero();
    cluster.ok("merge", "request", "swapped", "--repeat");
    assertThat(as(approver, "merge", "approve", "swapped").exitCode()).isEqualTo(3);

    cluster.execute("swapped", "DROP TABLE payments");
    String revision = cluster.ok("merge", "request", "swapped").get("revision").asText();
    Outcome unread = as(approver, "merge", "approve", "swapped");
    assertThat(unread.exitCode()).isEqualTo(3);
    assertThat(unread.errors()).contains("DROP TABLE", "--revision " + revision);
    assertThat(cluster.run("merge", "apply", "swapped").exitCode()).isEqualTo(3);
    assertThat(as(approver, "merge", "approve", "swapped", "--revision", revision).exitCode())
        .isZero();
    cluster.ok("merge", "cancel", "swapped");
  }

  @Test
  void aRevertThatWritesProductionNeedsARoleThatMay() throws Exception {
    String developer = addUser("undoer", "developer");
    cluster.execute(PRODUCTION, "CREATE TABLE accounts (id int PRIMARY KEY, credit int NOT NULL)");
    assertThat(as(developer, "branch", "create", "undone").exitCode()).isZero();
    cluster.execute("undone", "ALTER TABLE accounts DROP credit, ADD memo text");
    cluster.merge("undone");
    cluster.execute(PRODUCTION, "INSERT INTO accounts VALUES (1, 'kept')");
    for (String option : List.of("--discard-new-data", "--fill=credit = 9")) {
      assertThat(as(developer, "merge", "revert", "undone", option).errors())
          .contains("needs the role application");
    }
    assertThat(cluster.query(PRODUCTION, "DELETE FROM accounts RETURNING memo"))
        .containsExactly("kept");
    assertThat(as(developer, "merge", "revert", "undone").exitCode()).isZero();
  }

  private static void assertHidden(String token, String command, String shown) {
    String[] words = (command + " --json").split(" ");
    Outcome redacted = as(token, words);
    assertThat(redacted.output() + redacted.errors())
        .as(command)
        .contains(shown)
        .doesNotContain("secret");
    assertThat(CommandLine.run(cluster.environment(), List.of(words)).output())
        .as(command)
        .contains("secret");
  }

  private static int example(Path bin, String token, String... arguments) throws Exception {
    return example(bin, environment(token), arguments);
  }

  private static int example(Path bin, Map<String, String> environment, String... arguments)
      throws Exception {
    ProcessBuilder script = CommandLine.prepare(environment, List.of());
    script.command(
        Stream.concat(Stream.of("../examples/pull-request.sh"), Stream.of(arguments)).toList());
    script
        .environment()
        .merge("PATH", bin.toString(), (path, first) -> first + File.pathSeparator + path);
    return script
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(new File("target/pull-request.log")))
        .start()
        .waitFor();
  }

  private static String addUser(String name, String role) {
    return cluster.ok("user", "add", name, "--role", role).get("token").asText();
  }

  private static Outcome as(String token, String... arguments) {
    return CommandLine.run(environment(token), List.of(arguments));
  }

  private static Map<String, String> environment(String token) {
    return Map.of("ANABRANCH_DIR", cluster.folder().toString(), "ANABRANCH_TOKEN", token);
  }

  private static URI withCredentials(URI target, URI from) {
    return URI.create(target.toString().replace(target.getUserInfo(), from.getUserInfo()));
  }

  private static void assertRejected(URI url) {
    assertThatThrownBy(() -> TestCluster.connect(url))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("28P01"));
  }
}
