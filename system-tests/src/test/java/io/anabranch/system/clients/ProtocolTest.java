package io.anabranch.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.system.clients.RawClient.Request;
import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.TestCluster;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Sends exact messages, whole and damaged. */
class ProtocolTest {
  private static final short NONE = 0;
  private static final short ONE = 1;
  private static final Request SYNC = Request.of('S');
  private static final String[] TABLE = {
    "CREATE TABLE p (k int PRIMARY KEY, v text)",
    "INSERT INTO p SELECT g, 'v' FROM generate_series(1, 5) g"
  };
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);
  private static final URI production = cluster.url(TestCluster.PRODUCTION);

  @Test
  void answersAsPostgresDoes() throws Exception {
    cluster.execute(TestCluster.PRODUCTION, TABLE);
    try (Postgres postgres = Postgres.start();
        var setup = postgres.connect();
        var theirs = new RawClient(URI.create(postgres.url()));
        var ours = new RawClient(production)) {
      Sql.execute(setup, TABLE);
      for (List<Request> exchange : exchanges("p")) {
        assertThat(ours.exchange(exchange)).as("%s", exchange).isEqualTo(theirs.exchange(exchange));
      }
    }
  }

  @Test
  void aPortalOutsideABlockHoldsAllItsLocksUntilSync() throws Exception {
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE jobs (id int PRIMARY KEY)",
        "INSERT INTO jobs SELECT generate_series(1, 5)");
    String free = "SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED";
    try (var worker = new RawClient(production)) {
      worker.converse(
          Stream.of(
                  "Parse s SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE",
                  "Bind a s",
                  "Execute a 1",
                  "Flush")
              .map(ScriptLine::parse)
              .toList());
      assertThat(cluster.query(TestCluster.PRODUCTION, free)).containsExactly("4", "5");

      worker.converse(List.of(SYNC));
      assertThat(cluster.query(TestCluster.PRODUCTION, free)).hasSize(5);
    }
  }

  @Test
  void damagedMessagesGetAnErrorThatIsNeverInternal() throws Exception {
    cluster.execute(TestCluster.PRODUCTION, "CREATE TABLE damaged (k int PRIMARY KEY, v text)");
    List<List<Request>> valid = exchanges("damaged");
    fuzz(
        new SplittableRandom(1),
        3000,
        random -> {
          List<Request> requests = new ArrayList<>(valid.get(random.nextInt(valid.size())));
          int chosen = random.nextInt(requests.size());
          byte[] body = requests.get(chosen).body().clone();
          switch (body.length == 0 ? 0 : random.nextInt(6)) {
            case 0 -> Collections.swap(requests, chosen, random.nextInt(requests.size()));
            case 1 ->
                requests.set(
                    chosen, new Request("QPBDECSHFdcfp?".charAt(random.nextInt(14)), body));
            case 2 ->
                requests.set(
                    chosen,
                    new Request(
                        requests.get(chosen).type(),
                        Arrays.copyOf(body, random.nextInt(body.length + 3))));
            default -> {
              body[random.nextInt(body.length)] =
                  (byte) (random.nextBoolean() ? random.nextInt(-1, 3) : random.nextInt());
              requests.set(chosen, new Request(requests.get(chosen).type(), body));
            }
          }
          return requests;
        });
  }

  /**
   * Splices the words of valid statements, so that most get past the parser and into the planner.
   */
  @Test
  void scrambledStatementsGetAnErrorThatIsNeverInternal() throws Exception {
    List<List<String>> statements = new ArrayList<>();
    for (String script : List.of("queries", "writes", "catalogs")) {
      for (String line :
          Files.readAllLines(Program.RESOURCES.resolve("scripts/" + script + ".sql"))) {
        if (line.startsWith("CREATE") || line.startsWith("INSERT INTO q")) {
          cluster.execute(TestCluster.PRODUCTION, line);
        } else if (!line.startsWith("\\")) {
          statements.add(List.of(line.split("(?= )|(?<=\\()|(?=[,);])")));
        }
      }
    }
    fuzz(
        new SplittableRandom(2),
        20_000,
        random -> {
          int line = random.nextInt(statements.size());
          List<String> words = new ArrayList<>(statements.get(line));
          List<String> donor =
              statements.get(Math.floorMod(line + random.nextInt(-8, 9), statements.size()));
          int at = random.nextInt(words.size());
          int from = random.nextInt(donor.size());
          words.subList(at, Math.min(words.size(), at + random.nextInt(3))).clear();
          words.addAll(
              at,
              random.nextInt(8) == 0
                  ? List.of(" NULL")
                  : donor.subList(from, Math.min(donor.size(), from + random.nextInt(1, 7))));
          return List.of(Request.of('Q', "BEGIN; " + String.join("", words)));
        });
  }

  private static void fuzz(
      SplittableRandom random,
      int rounds,
      java.util.function.Function<SplittableRandom, List<Request>> next)
      throws Exception {
    for (int round = 0; round < rounds; ) {
      try (var client = new RawClient(production)) {
        for (boolean open = true; open && round < rounds; round++) {
          List<Request> requests = next.apply(random);
          List<String> answers = client.exchange(requests);
          open = !answers.contains("closed");
          assertThat(answers).as("%s", requests).doesNotContain("E XX000", "E 40003");
          if (!open) {
            assertThat(answers).as("%s", requests).contains("E 08P01");
          }
        }
      }
    }
  }

  private static List<List<Request>> exchanges(String table) {
    Request ordered = Request.of('P', "", "SELECT k FROM " + table + " ORDER BY k", NONE);
    Request insert = Request.of('P', "", "INSERT INTO " + table + " VALUES ($1)", NONE);
    Request bind = Request.of('B', "", "", NONE, NONE, NONE);
    Request execute = Request.of('E', "", 0);
    Request count = Request.of('Q', "SELECT count(*) FROM " + table);
    Request copy = Request.of('Q', "COPY " + table + " FROM STDIN (FORMAT csv)");
    return List.of(
        List.of(
            ordered,
            bind,
            Request.of('D', 'P', ""),
            Request.of('E', "", 2),
            Request.of('H'),
            Request.of('E', "", 2),
            execute,
            execute,
            SYNC,
            execute,
            SYNC),
        List.of(
            Request.of('Q', "BEGIN"),
            ordered,
            Request.of('B', "a", "", NONE, NONE, ONE, ONE),
            Request.of('E', "a", 1),
            SYNC,
            count,
            Request.of('D', 'P', "a"),
            Request.of('E', "a", 1),
            Request.of('C', 'P', "a"),
            Request.of('E', "a", 1),
            SYNC,
            ordered,
            SYNC),
        List.of(
            insert,
            Request.of('D', 'S', ""),
            bindKey(20),
            Request.of('D', 'P', ""),
            execute,
            bindKey(1),
            execute,
            bindKey(21),
            execute,
            SYNC,
            count),
        List.of(insert, bindKey(30), execute, bindKey(31), execute, SYNC, count),
        List.of(
            Request.of('P', "named", "SELECT v FROM " + table + " WHERE k = $1", ONE, 20),
            Request.of('P', "named", "SELECT 1", NONE),
            SYNC,
            Request.of('B', "", "named", NONE, NONE, NONE),
            SYNC,
            Request.of('Q', "DEALLOCATE named"),
            Request.of('D', 'S', "named"),
            SYNC),
        List.of(
            Request.of('P', "", " ", NONE),
            bind,
            Request.of('D', 'P', ""),
            execute,
            SYNC,
            Request.of('Q', ";"),
            Request.of('P', "", "SELECT 1; SELECT 2", NONE),
            bind,
            SYNC),
        List.of(copy, data("40,\"a"), data("\nb\"\n4"), data("1,c"), Request.of('c'), count),
        List.of(copy, data("50,a\n"), Request.of('f', "changed my mind"), count),
        List.of(copy, data("60,a\nx,b\n"), data("61,c\n"), Request.of('c'), count));
  }

  private static Request bindKey(int key) {
    return Request.of('B', "", "", ONE, ONE, ONE, ByteBuffer.allocate(4).putInt(key).array(), NONE);
  }

  private static Request data(String text) {
    return new Request('d', text.getBytes(StandardCharsets.UTF_8));
  }
}
