package io.anabranch.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.anabranch.system.clients.RawClient.Request;
import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds the same conversations with a sharded cluster and with PostgreSQL. Every answer must be the
 * same, come when it is due, and leave the same rows. Errors are compared by their SQLSTATE.
 */
class ConversationsMatchPostgresTest {
  private static final int SEEDS = Integer.getInteger("anabranch.seeds", 300);
  private static final List<String> OPENING =
      List.of(
          "Query SET TimeZone = 'UTC'; SET application_name = 'test'",
          "Query DELETE FROM p; INSERT INTO p SELECT g, 'v' FROM generate_series(1, 5) g");
  private static final List<String> ENDING =
      List.of("Sync", "Query ROLLBACK", "Query SELECT * FROM p ORDER BY k");

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);
  @AutoClose private static final Postgres postgres = Postgres.start();
  private static final URI ours = cluster.url(TestCluster.PRODUCTION);
  private static final URI theirs = URI.create(postgres.url());

  @BeforeAll
  static void createTables() throws SQLException {
    for (URI url : List.of(ours, theirs)) {
      try (Connection connection = TestCluster.connect(url)) {
        Sql.execute(
            connection,
            "CREATE TABLE p (k int PRIMARY KEY, v varchar(99), at timestamptz)",
            "CREATE TABLE lines (k int, n int, PRIMARY KEY (k, n))",
            "INSERT INTO lines SELECT 1, generate_series(1, 9)",
            "CREATE TABLE long (k int PRIMARY KEY, n int, filler text)",
            "INSERT INTO long SELECT g, 0, repeat('x', 500) FROM generate_series(1, 20000) g");
      }
    }
  }

  /** Each paragraph of the file is a conversation, under a line that says what it shows. */
  private static Stream<Named<List<String>>> read(String file) throws IOException {
    return Splitter.on("\n\n")
        .splitToStream(Files.readString(Program.RESOURCES.resolve(file)))
        .map(paragraph -> paragraph.lines().toList())
        .map(lines -> Named.of(lines.getFirst(), lines.subList(1, lines.size())));
  }

  static Stream<Named<List<String>>> scripts() throws IOException {
    return read("conversations.txt");
  }

  static Stream<Named<List<String>>> refusedCursors() throws IOException {
    return read("refused-cursors.txt");
  }

  @ParameterizedTest
  @MethodSource("refusedCursors")
  void aLockingCursorThatCannotSkipIsTheSameUntilItIsRefused(List<String> script) {
    List<String> given = answers(ours, script);
    assertThat(given).contains("E 0A000");
    List<String> before = given.subList(0, given.indexOf("E 0A000"));
    assertThat(before).anyMatch(answer -> answer.matches("C (UPDATE|DELETE).*"));
    assertThat(answers(theirs, script)).startsWith(before.toArray(String[]::new));
  }

  @ParameterizedTest
  @MethodSource("scripts")
  void aScriptedConversationIsTheSame(List<String> script) {
    assertSame(script);
  }

  static IntStream seeds() {
    return IntStream.range(0, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRandomConversationIsTheSame(int seed) {
    assertSame(RandomConversation.of(seed));
  }

  private static void assertSame(List<String> script) {
    List<String> ourAnswers = answers(ours, script);
    List<String> theirAnswers = answers(theirs, script);
    assertThat(ourAnswers)
        .withFailMessage(() -> {
          List<String> brief = shortened(script);
          return "DIFF %s\n%s\n  ours:   %s\n  theirs: %s\nEND"
              .formatted(
                  ourAnswers.size(),
                  String.join("\n", brief),
                  answers(ours, brief),
                  answers(theirs, brief));
        })
        .isEqualTo(theirAnswers);
  }

  /** Leaves out every message that the difference does not need, except those that end a COPY. */
  private static List<String> shortened(List<String> script) {
    List<String> kept = script;
    for (int line = script.size() - 1; line >= 0; line--) {
      List<String> fewer = new ArrayList<>(kept);
      if (!fewer.remove(line).matches("Done|Fail")
          && !answers(ours, fewer).equals(answers(theirs, fewer))) {
        kept = fewer;
      }
    }
    return kept;
  }

  private static List<String> answers(URI server, List<String> script) {
    try (var client = new RawClient(server)) {
      client.converse(requests(OPENING.stream()));
      List<String> answers =
          client.converse(requests(Stream.concat(script.stream(), ENDING.stream())));
      // PostgreSQL warns of its own leak when it drops a portal that was bound after an error.
      answers.removeIf(answer -> server.equals(theirs) && answer.equals("N 01000"));
      return answers;
    } catch (IOException | SQLException e) {
      throw new AssertionError("an answer never came in " + script, e);
    }
  }

  private static List<Request> requests(Stream<String> lines) {
    return lines.map(ScriptLine::parse).toList();
  }
}
