package io.anabranch.system.clients;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Writes a conversation in {@link ScriptLine}s. It uses few names, so that they collide, and most
 * messages fit what came before, so that it gets somewhere between its errors.
 */
final class RandomConversation {
  /** Statements, with a letter for the kind of each parameter before the colon. */
  private static final List<String> STATEMENTS =
      List.of(
          ":SELECT k, v FROM p ORDER BY k",
          ":SELECT k, v FROM p ORDER BY k",
          ":SELECT k FROM long WHERE k < 5 ORDER BY k FOR UPDATE",
          ":SELECT count(*), max(at) FROM p",
          ":SELECT k FROM p WHERE k < 0",
          ":SELECT 6 / (g - 3) FROM generate_series(1, 4) g",
          ":SELECT 6 / (k - 1) FROM p WHERE k = 1",
          "i:SELECT * FROM p WHERE k >= $1 ORDER BY k",
          "a:SELECT k FROM p WHERE k = ANY($1) ORDER BY k",
          "t:SELECT $1::timestamptz",
          ":INSERT INTO p VALUES (9, 'new')",
          "it:INSERT INTO p (k, at) VALUES ($1, $2)",
          "i:INSERT INTO p (k) VALUES ($1) RETURNING k, v",
          ":UPDATE p SET v = 'changed' WHERE k < 4 RETURNING v",
          "i:UPDATE p SET v = v || '+' WHERE k >= $1",
          "i:DELETE FROM p WHERE k = $1",
          ":COPY (SELECT k FROM p ORDER BY k) TO STDOUT",
          ":SELECT * FROM missing",
          ":SELEC",
          ":SELECT 1 / 0",
          "i:SELECT 6 / ($1 - 2)",
          ":",
          ":SHOW TimeZone",
          ":SET TimeZone = 'Asia/Tokyo'",
          ":SET LOCAL TimeZone = 'America/Lima'",
          ":SET application_name = 'other'",
          ":RESET application_name",
          ":SET TRANSACTION READ ONLY",
          ":DEALLOCATE s",
          ":DEALLOCATE ALL",
          ":CLOSE ALL",
          ":DISCARD ALL");

  private static final List<String> CONTROL =
      List.of(
          "BEGIN",
          "BEGIN",
          "COMMIT",
          "ROLLBACK",
          "SAVEPOINT x",
          "SAVEPOINT x",
          "SAVEPOINT y",
          "RELEASE x",
          "RELEASE y",
          "ROLLBACK TO x",
          "ROLLBACK TO x",
          "ROLLBACK TO x",
          "ROLLBACK TO y");

  private final SplittableRandom random;
  private final List<String> lines = new ArrayList<>();
  private final Map<String, String> parameterKinds = new HashMap<>();
  private final List<String> portals = new ArrayList<>(List.of("-"));

  private RandomConversation(long seed) {
    random = new SplittableRandom(seed);
  }

  static List<String> of(long seed) {
    return new RandomConversation(seed).write();
  }

  private List<String> write() {
    if (random.nextInt(3) > 0) {
      lines.add(pick("Query BEGIN", "Query BEGIN; SAVEPOINT x"));
    }
    while (lines.size() < 40) {
      step();
      switch (random.nextInt(8)) {
        case 0, 1 -> lines.add("Sync");
        case 2, 3 -> lines.add("Flush");
        case 4 -> lines.addAll(List.of("Sync", "Query " + pick(CONTROL)));
        default -> {}
      }
    }
    return lines;
  }

  private void step() {
    String statement = pick("-", "-", "s", "t");
    switch (random.nextInt(20)) {
      case 0, 1, 2, 3, 4, 5 -> {
        parse(statement);
        String portal = bind(statement);
        if (random.nextBoolean()) {
          lines.add("Describe P " + portal);
        }
        execute(portal);
      }
      case 6, 7 -> {
        parse(statement);
        bind(statement);
      }
      case 8 -> parse(statement);
      case 9 -> bind(statement);
      case 10, 11, 12, 13 -> execute(pick(portals));
      case 14 -> lines.add(pick("Describe S " + statement, "Describe P " + pick(portals)));
      case 15 -> lines.add(pick("Close S " + statement, "Close P " + pick(portals)));
      case 16 -> copyIn();
      case 17 -> lines.add("Query " + plainSql() + "; " + plainSql());
      default -> lines.add("Query " + plainSql());
    }
  }

  private void parse(String name) {
    String[] chosen = statement().split(":", 2);
    if (parameterKinds.put(name, chosen[0]) != null && random.nextInt(8) > 0) {
      lines.add("Close S " + name);
    }
    lines.add("Parse " + name + " " + chosen[1]);
  }

  private String bind(String statement) {
    String portal = pick("-", "-", "a", "b", "c");
    if (portals.contains(portal) && random.nextInt(8) > 0) {
      lines.add("Close P " + portal);
    }
    portals.add(portal);
    String kinds = random.nextInt(40) == 0 ? "i" : parameterKinds.getOrDefault(statement, "");
    String formats = random.nextInt(4) == 0 ? pick(":1", ":1", ":0", ":0,1") : "";
    lines.add(
        "Bind %s%s %s %s"
            .formatted(
                portal,
                formats,
                statement,
                String.join("|", kinds.chars().mapToObj(this::value).toList())));
    return portal;
  }

  private String value(int kind) {
    if (random.nextInt(8) == 0) {
      return pick("NULL", "wrong", "0x00", "0x000000000000000007");
    }
    return switch (kind) {
      case 'i' -> pick("2", "4", "7", "8", "0x00000003");
      case 'a' -> pick("{1,3,9}", "{}", "{2,NULL}", "{x}");
      default -> pick("2024-07-01 12:00", "2024-07-01 12:00+02");
    };
  }

  private void execute(String portal) {
    lines.add("Execute " + portal + " " + pick("0", "0", "1", "1", "2", "3"));
  }

  /** Begins after a Sync, since a driver sends no data for a COPY that the server has skipped. */
  private void copyIn() {
    String copy = "COPY p (k, v) FROM STDIN CSV";
    lines.add("Sync");
    lines.addAll(
        random.nextBoolean()
            ? List.of("Query " + copy)
            : List.of(
                "Close S in", "Parse in " + copy, "Close P in", "Bind in in", "Execute in 0"));
    for (int row = random.nextInt(3); row > 0; row--) {
      lines.add("Data " + pick("11,a", "12,b", "13,c", "1,taken", "x,y"));
    }
    lines.add(pick("Done", "Done", "Done", "Fail"));
  }

  private String statement() {
    return random.nextInt(4) == 0 ? ":" + pick(CONTROL) : pick(STATEMENTS);
  }

  private String plainSql() {
    String chosen = statement();
    return chosen.startsWith(":") ? chosen.substring(1) : pick(CONTROL);
  }

  private String pick(String... choices) {
    return pick(List.of(choices));
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
