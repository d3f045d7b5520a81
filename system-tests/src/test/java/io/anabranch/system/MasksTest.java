package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import io.anabranch.testkit.cluster.CommandLine;
import io.anabranch.testkit.cluster.NodeStatus;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Masks as users meet them: commands, roles, sessions and merges. */
class MasksTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 3);
  private static String developer;

  @BeforeAll
  static void start() {
    developer = cluster.ok("user", "add", "dev", "--role", "developer").get("token").asText();
  }

  @Test
  void aNewMaskReachesOpenBranchesAndEndsTheirSessions() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE pins (id int PRIMARY KEY, pin bigint)",
        "INSERT INTO pins SELECT i, 424242424242 FROM generate_series(1, 9) i");
    for (String branch : List.of("live", "gone", "written")) {
      assertThat(asDeveloper("branch create " + branch).exitCode()).isZero();
    }
    assertThat(asDeveloper("branch create still --paused").exitCode()).isZero();
    cluster.ok("branch", "lock", "still");
    read("written", "CREATE TABLE copy (id int PRIMARY KEY, pin bigint)");
    read("written", "INSERT INTO copy SELECT * FROM pins");

    assertThat(asDeveloper("mask set pins.pin --as digits").errors()).contains("lacks the role");
    assertRefused("pins.pin --as digits", "branch written");
    assertThat(masksOf(cluster, "pins")).isEmpty();

    cluster.ok("branch", "reset", "written");
    try (Connection live = connect("live");
        Connection gone = connect("gone")) {
      for (Connection session : List.of(live, gone)) {
        read(session, "DECLARE held CURSOR WITH HOLD FOR SELECT pin FROM pins");
        assertThat(read(session, "FETCH held")).containsExactly("424242424242");
      }
      cluster.ok("branch", "drop", "gone");
      cluster.ok("mask", "set", "pins.pin", "--as", "digits");
      for (Connection session : List.of(live, gone)) {
        assertThatThrownBy(() -> read(session, "FETCH held")).isInstanceOf(SQLException.class);
      }
    }
    String masked = read("live", "SELECT DISTINCT pin FROM pins").getFirst();
    assertThat(masked).matches("\\d{12}").isNotEqualTo("424242424242");
    assertThat(read("still", "SELECT DISTINCT pin FROM pins")).containsExactly(masked);

    cluster.ok("mask", "set", "pins.pin", "--as", "clear");
    assertThat(read("still", "SELECT DISTINCT pin FROM pins")).containsExactly("424242424242");
    assertThat(cluster.ok("audit").get("entries").toString()).contains("mask.set", "pins.pin");
    List.of("live", "still", "written").forEach(branch -> cluster.ok("branch", "drop", branch));
  }

  @Test
  void aSilentGatewayIsAwaitedAndThenKeepsTheBranchClosed() throws SQLException {
    cluster.execute(PRODUCTION, "CREATE TABLE slow (id int PRIMARY KEY, a bigint)");
    asDeveloper("branch create shut");
    NodeStatus gateway =
        cluster.nodes().stream()
            .filter(node -> node.cluster().equals("branch") && node.role().equals("gateway"))
            .findFirst()
            .orElseThrow();
    cluster.pause(gateway);
    try {
      Stopwatch waited = Stopwatch.createStarted();
      assertRefused("slow.a --as hash", gateway.id() + " does not answer");
      assertThat(waited.elapsed()).isGreaterThan(Duration.ofSeconds(9));
    } finally {
      cluster.resume(gateway);
    }
    assertFails("42501", () -> connect("shut"));

    cluster.execute("shut", "INSERT INTO slow VALUES (1)");
    assertRefused("slow.a --as hash", "the mask is set, but branch shut could not take it");
    assertFails("42501", () -> connect("shut"));
    cluster.ok("branch", "reset", "shut");
    cluster.ok("mask", "set", "slow.a", "--as", "hash");
    assertThat(read("shut", "SELECT a FROM slow")).isEmpty();
    cluster.ok("branch", "drop", "shut");
  }

  @Test
  void aMaskKeepsKeysTypesAndLengthsOrIsRefused() throws SQLException {
    cluster.execute(
        PRODUCTION,
        """
        CREATE TABLE users (id int PRIMARY KEY, mail varchar(40) NOT NULL UNIQUE, zip char(5),
          nick varchar(8), loud text GENERATED ALWAYS AS (upper(mail)) STORED, born timestamp)
          WITH (placement = 'single')\
        """,
        "CREATE UNIQUE INDEX nicks ON users (lower(nick))",
        "CREATE TABLE posts (id int PRIMARY KEY, mail text REFERENCES users (mail), author int REFERENCES users) WITH (placement = 'single')",
        "INSERT INTO users (id, mail) SELECT i, 'real' || i || '@shop.test' FROM generate_series(1, 50) i",
        "INSERT INTO posts SELECT id, mail, id FROM users");
    assertRefused("users.id --as hash", "primary key");
    assertRefused("posts.author --as hash", "joins it to users.id");
    assertRefused("users.zip --as hash", "try digits");
    assertRefused("users.born --as digits", "try null");
    assertRefused("users.mail --as null", "NOT NULL");
    assertRefused("users.nick --as digits", "unique index nicks");
    assertRefused("users.loud --as clear", "inputs are: mail");
    assertThat(cluster.run("mask", "set", "users.none", "--as", "hash").errors())
        .contains("no column users.none");

    cluster.ok("mask", "set", "posts.mail", "--as", "email");
    assertRefused("posts.mail --as clear", "values of users.mail");
    assertThat(masksOf(cluster, "users")).contains("mail email true", "loud email true");
    asDeveloper("branch create joined");
    assertThat(
            read(
                "joined",
                "SELECT loud FROM users u JOIN posts p USING (mail) WHERE u.id = p.id AND loud = upper(mail)"))
        .hasSize(50)
        .doesNotHaveDuplicates()
        .allMatch(mail -> mail.matches("[A-Z2-7]{16}@EXAMPLE.COM"));
    assertFails(
        "23505",
        () -> read("joined", "INSERT INTO users (id, mail) SELECT 0, min(mail) FROM users"));
    assertFails("23503", () -> read("joined", "INSERT INTO posts VALUES (0, 'real1@shop.test')"));
    read("joined", "INSERT INTO users (id, mail) VALUES (0, 'real1@shop.test')");
    assertThat(asDeveloper("merge request joined --history-table users").errors())
        .contains("has masked columns");
    cluster.ok("branch", "drop", "joined");
  }

  @Test
  void aNewForeignKeyBringsItsParentsMask() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE staff (id int PRIMARY KEY, tax bigint UNIQUE, mail text UNIQUE) WITH (placement = 'single')",
        "INSERT INTO staff VALUES (1, 424242424242, 'real@shop.test')");
    cluster.ok("mask", "set", "staff.tax", "--as", "digits");
    cluster.ok("mask", "set", "staff.mail", "--as", "email");
    cluster.execute(
        PRODUCTION,
        """
        CREATE TABLE wages (id int PRIMARY KEY, tax bigint REFERENCES staff (tax),
          mail text REFERENCES staff (mail)) WITH (placement = 'single')\
        """,
        "INSERT INTO wages SELECT * FROM staff");
    asDeveloper("branch create paid");
    assertThat(read("paid", "SELECT wages.tax FROM wages JOIN staff USING (tax, mail)"))
        .hasSize(1)
        .doesNotContain("424242424242");

    assertThat(cluster.run("mask", "set", "staff.tax", "--as", "clear").output())
        .contains("wages", "foreign key to staff.tax does not hold");
    cluster.ok("mask", "set", "wages.tax", "--as", "clear");
    assertThat(read("paid", "SELECT tax FROM wages JOIN staff USING (tax, mail)"))
        .containsExactly("424242424242");

    read("paid", "CREATE TABLE grades (code text PRIMARY KEY)");
    assertThat(asDeveloper("diff paid").output()).contains("will show no row of grades");
    cluster.ok("branch", "drop", "paid");
  }

  @Test
  void aMigrationIsToldNoMaskedValueAndStillMergesItsSeedRows() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE guests (id int PRIMARY KEY, mail text, visits int)",
        "INSERT INTO guests VALUES (1, 'real@shop.test', 7)",
        "CREATE TABLE hosts (id int PRIMARY KEY, mail text)",
        "CREATE VIEW mails AS SELECT mail FROM guests");
    cluster.ok("mask", "set", "guests.mail", "--as", "email");
    cluster.ok("mask", "set", "hosts.mail", "--as", "email");
    asDeveloper("branch create copying");
    cluster.ok("branch", "create", "plain", "--unmasked");
    try (Connection session = connect("copying")) {
      read(session, "PREPARE earlier AS SELECT mail FROM guests");
      assertThat(read(session, "EXECUTE earlier").getFirst()).endsWith("@example.com");
      read(session, "SET anabranch.migration = on");
      read(session, "ALTER TABLE guests ADD loud text");
      read(session, "UPDATE guests SET loud = upper(mail)");
      read(session, "ALTER TABLE guests ADD size int GENERATED ALWAYS AS (length(loud)) STORED");
      for (String query :
          List.of(
              "EXECUTE earlier",
              "SELECT * FROM guests",
              "SELECT * FROM mails",
              "SELECT loud FROM guests WHERE id = 1",
              "SELECT size FROM guests",
              "SELECT max(mail) FROM guests",
              "SELECT string_agg(mail, ',' ORDER BY id) FROM guests",
              "SELECT DISTINCT left(mail, 3) FROM guests",
              "SELECT (SELECT mail FROM guests g WHERE g.id = n) FROM generate_series(1, 2) n",
              "SELECT a.mail FROM guests a JOIN guests b USING (visits) LIMIT 1 FOR UPDATE",
              "DECLARE held CURSOR WITH HOLD FOR SELECT mail FROM guests")) {
        assertThatThrownBy(() -> read(session, query), query)
            .hasMessageContaining("reading the masked column")
            .isInstanceOfSatisfying(
                SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("0A000"));
      }
      assertThat(read(session, "SELECT visits FROM guests")).containsExactly("7");
      assertThat(read(session, "SELECT 1 FROM hosts WHERE mail = 'new@shop.test'")).isEmpty();
      assertThat(read(session, "INSERT INTO hosts VALUES (1, 'new@shop.test') RETURNING mail"))
          .containsExactly("new@shop.test");
    }
    try (Connection session = cluster.connect("plain")) {
      read(session, "SET anabranch.migration = on");
      assertThat(read(session, "SELECT mail FROM guests")).containsExactly("real@shop.test");
    }
    cluster.merge("copying");
    assertThat(cluster.query(PRODUCTION, "SELECT loud FROM guests UNION SELECT mail FROM hosts"))
        .containsExactlyInAnyOrder("REAL@SHOP.TEST", "new@shop.test");
    List.of("copying", "plain").forEach(branch -> cluster.ok("branch", "drop", branch));
  }

  @Test
  void aColumnThatAMergeHasMaskedWasStillShownBefore() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE phones (id int PRIMARY KEY, home bigint, work bigint)",
        "INSERT INTO phones VALUES (1, 1, 424242424242)");
    cluster.ok("mask", "set", "phones.home", "--as", "digits");
    asDeveloper("branch create before --paused");
    asDeveloper("branch create filling");
    read("filling", "ALTER TABLE phones ALTER work TYPE bigint USING coalesce(work, home)");
    cluster.merge("filling");
    try (Connection session = connect("before")) {
      read(session, "DECLARE held CURSOR WITH HOLD FOR SELECT work FROM phones");
      cluster.ok("mask", "set", "phones.work", "--as", "digits");
      assertThatThrownBy(() -> read(session, "FETCH held")).isInstanceOf(SQLException.class);
    }
    assertThat(read("before", "SELECT work FROM phones")).hasSize(1).doesNotContain("424242424242");
    List.of("before", "filling").forEach(branch -> cluster.ok("branch", "drop", branch));
  }

  @Test
  void aMergeMeetsTheRealValuesAndNeverShowsThem() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE cards (id int PRIMARY KEY, number text)",
        "INSERT INTO cards VALUES (1, 'secret')");
    cluster.ok("mask", "set", "cards.number", "--as", "null");
    asDeveloper("branch create typed");
    read("typed", "ALTER TABLE cards ALTER number TYPE bigint USING number::bigint, ADD memo text");
    JsonNode request = asDeveloper("merge request typed --json").json();
    assertThat(request.get("misfit_rows").asInt()).isZero();
    assertThat(request.get("warnings").toString()).contains("cards.number", "proves little");
    cluster.ok("merge", "approve", "typed");
    Outcome blocked = asDeveloper("merge apply typed");
    assertThat(blocked.exitCode()).isEqualTo(3);
    assertThat(blocked.output() + blocked.errors()).contains("22P02").doesNotContain("secret");
    assertThat(cluster.run("merge", "status", "typed").output()).contains("secret");

    cluster.execute(PRODUCTION, "UPDATE cards SET number = '4111'");
    assertThat(asDeveloper("merge apply typed").exitCode()).isZero();
    cluster.execute(PRODUCTION, "UPDATE cards SET memo = 'secret'");
    cluster.ok("branch", "wait", "typed");
    assertThat(cluster.query(PRODUCTION, "SELECT number FROM cards")).containsExactly("4111");
    assertThat(read("typed", "SELECT memo FROM cards WHERE number IS NULL").getFirst()).hasSize(16);
    assertThat(masksOf(cluster, "cards")).containsExactly("number null true", "memo hash false");
    try (var browser = Browser.onClusterPage(cluster)) {
      browser.click("Masks");
      browser.see("main", "memo hash not yet");
    }
    cluster.ok("mask", "set", "cards.memo", "--as", "clear");
    assertThat(read("typed", "SELECT memo FROM cards")).containsExactly("secret");
    cluster.ok("branch", "drop", "typed");
  }

  @Test
  void anOlderBranchMasksAColumnThatIsNoLongerGenerated() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE codes (id int PRIMARY KEY, code bigint GENERATED ALWAYS AS (id * 2) STORED)",
        "INSERT INTO codes VALUES (1)");
    asDeveloper("branch create older");
    asDeveloper("branch create newer");
    read("newer", "ALTER TABLE codes ALTER code DROP EXPRESSION");
    cluster.merge("newer");
    cluster.ok("mask", "set", "codes.code", "--as", "hash");
    cluster.execute(PRODUCTION, "UPDATE codes SET code = 424242424242");
    cluster.ok("branch", "wait", "older");
    assertThat(read("older", "SELECT code FROM codes")).hasSize(1).doesNotContain("424242424242");
    List.of("older", "newer").forEach(branch -> cluster.ok("branch", "drop", branch));
  }

  @Test
  void anUnmaskedBranchIsOnlyForThoseWhoMayReadProduction() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE notes (id int PRIMARY KEY, note text)",
        "INSERT INTO notes VALUES (1, 'secret')");
    cluster.ok("mask", "set", "notes.note", "--as", "hash");
    assertThat(asDeveloper("branch create mine --unmasked").errors())
        .contains("may read production");
    cluster.ok("branch", "create", "real", "--unmasked");
    assertThat(asDeveloper("url real").errors()).contains("may read production");

    cluster.ok("user", "roles", "dev", "--role", "developer,reader");
    URI url = URI.create(asDeveloper("url real").output().strip());
    try (Connection session = TestCluster.connect(url)) {
      assertThat(read(session, "SELECT note FROM notes")).containsExactly("secret");
      cluster.ok("user", "roles", "dev", "--role", "developer");
      await().atMost(Duration.ofSeconds(60)).until(() -> !session.isValid(5));
    }
    assertFails("42501", () -> TestCluster.connect(url));
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() ->
            cluster
                .ok("audit")
                .get("entries")
                .valueStream()
                .anyMatch(entry ->
                    entry.get("action").asText().equals("login")
                        && entry.get("subject").asText().equals("real")));
    cluster.ok("branch", "drop", "real");
  }

  @Test
  void aRestoreBringsTheMasksAndTheirKey(@TempDir Path folder) throws SQLException {
    List<String> masked;
    try (var first = TestCluster.start(1, 1)) {
      first.execute(
          PRODUCTION,
          "CREATE TABLE t (id int PRIMARY KEY, name text)",
          "INSERT INTO t VALUES (1, 'secret')");
      first.ok("mask", "set", "t.name", "--as", "hash");
      first.ok("branch", "create", "b");
      masked = first.query("b", "SELECT name FROM t");
      first.ok("backup", "start", "--to", folder.toString());
      await().atMost(Duration.ofMinutes(2)).until(() -> first.ok("backup", "status").has("latest"));
    }
    try (var restored = TestCluster.start(1, 1)) {
      restored.ok("restore", "--from", folder.toString());
      restored.ok("branch", "create", "b");
      assertThat(masksOf(restored, "t")).containsExactly("name hash true");
      assertThat(restored.query("b", "SELECT name FROM t"))
          .isEqualTo(masked)
          .doesNotContain("secret");
    }
  }

  private static List<String> masksOf(TestCluster from, String table) {
    return from.ok("mask", "list")
        .get("masks")
        .valueStream()
        .filter(mask -> mask.get("table").asText().equals(table))
        .map(mask ->
            "%s %s %s"
                .formatted(
                    mask.get("column").asText(), mask.get("kind").asText(), mask.get("reviewed")))
        .toList();
  }

  private static void assertRefused(String arguments, String reason) {
    Outcome outcome = cluster.run(("mask set " + arguments).split(" ", -1));
    assertThat(outcome.errors()).contains(reason);
    assertThat(outcome.exitCode()).isEqualTo(3);
  }

  private static void assertFails(String state, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo(state));
  }

  private static Outcome asDeveloper(String command) {
    return CommandLine.run(
        Map.of("ANABRANCH_DIR", cluster.folder().toString(), "ANABRANCH_TOKEN", developer),
        List.of(command.split(" ", -1)));
  }

  private static Connection connect(String branch) throws SQLException {
    return TestCluster.connect(URI.create(asDeveloper("url " + branch).output().strip()));
  }

  private static List<String> read(String branch, String sql) throws SQLException {
    try (Connection session = connect(branch)) {
      return read(session, sql);
    }
  }

  /** Returns the first column, if the statement gives rows. */
  private static List<String> read(Connection session, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = session.createStatement()) {
      if (statement.execute(sql)) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          values.add(rows.getString(1));
        }
      }
    }
    return values;
  }
}
