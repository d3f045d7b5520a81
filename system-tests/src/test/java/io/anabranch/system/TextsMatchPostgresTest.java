package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Zone;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Parameters;
import io.anabranch.sql.bind.Scope;
import io.anabranch.sql.parse.Parser;
import io.anabranch.testkit.Postgres;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Compares random regular expressions, floating-point numbers and encodings with a real
 * PostgreSQL's. Give -Dcases for a longer run.
 */
class TextsMatchPostgresTest {
  private static final int CASES = Integer.getInteger("cases", 5_000);

  private static Postgres postgres;
  private static Connection connection;
  private final Random random = new Random(1);

  @BeforeAll
  static void start() throws SQLException {
    postgres = Postgres.start();
    connection = postgres.connect();
  }

  @AfterAll
  static void stop() throws SQLException {
    connection.close();
    postgres.close();
  }

  @Test
  void groupsShareAMatch() {
    compare(
        Stream.of(
            "regexp_replace('abcd', '(a|ab)(c|bcd)(d*)', '\\1,\\2,\\3')",
            "regexp_replace('baab', 'b([ab]*?([ab]{0,2}a|ab){0,2}?|ab)*', '\\1,\\2')"));
    compare(() ->
        "regexp_replace('%s', '%s', '<\\&|\\1|\\2|\\3|\\4>', 'g')"
            .formatted(some(8, "a a a b b c"), pattern(2)));
    compare(() -> "substring('%s', '%s')".formatted(some(6, "a a b b c"), pattern(2)));
    compare(() -> "regexp_substr('%s', '%s')".formatted(some(6, "a a b b c"), pattern(2)));
  }

  @Test
  void oddPatternsAreReadOrRefusedAlike() {
    String tokens =
        "a b é A K 😀 . - - , [ [ [^ ] ] ( ) (?: | * + ? { } {2} {1,} {,2} {256} 0 1 ^ $ \\ \\d \\D"
            + " \\w \\W \\s \\y \\Y \\m \\M \\A \\Z \\z \\b \\B \\x41 \\u00e9 \\0 \\pL \\- \\]"
            + " [:alpha:] [:upper:] [:nope:] (?i)";
    Supplier<String> text = () -> some(6, "a b é É A k K 😀 - , [ ] { } 0 1 _ \\ \u2003");
    compare(
        () -> "regexp_replace('%s', '%s', '<\\&>', 'g')".formatted(text.get(), some(6, tokens)));
    compare(() -> "'%s' %s '%s'".formatted(text.get(), one("~ ~*"), some(5, tokens)));
  }

  @Test
  void namedSetsHoldTheSameCharacters() {
    // Later blocks have characters that only some versions of Unicode know.
    String characters =
        Stream.of(
                IntStream.range(1, 0x250),
                IntStream.range(0x400, 0x483),
                IntStream.range(0x904, 0x970),
                IntStream.range(0x2000, 0x2060),
                IntStream.of(0x3000, 0x4E2D, 0x1F600))
            .flatMapToInt(range -> range)
            .mapToObj(Character::toString)
            .collect(Collectors.joining())
            .replace("'", "''");
    compare(
        Stream.of(
                "alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit"
                    .split(" "))
            .flatMap(name ->
                Stream.of("g", "gi")
                    .map(flags ->
                        "regexp_replace('%s', '[^[:%s:]]', '', '%s')"
                            .formatted(characters, name, flags))));
  }

  @Test
  void floatsHaveTheSameDigits() {
    compare(IntStream.rangeClosed(-324, 308).mapToObj("'5e%d'::float8 || ' '"::formatted));
    compare(IntStream.rangeClosed(-1074, 1023).mapToObj(n -> asFloat(Math.scalb(1.0, n), 8)));
    compare(IntStream.rangeClosed(-149, 127).mapToObj(n -> asFloat(Math.scalb(1.0f, n), 4)));
    compare(() -> asFloat(Double.longBitsToDouble(random.nextLong() >> random.nextInt(64)), 8));
    compare(() -> asFloat(Float.intBitsToFloat(random.nextInt() >> random.nextInt(32)), 4));
    // Short decimals are those that can lie halfway between two numbers.
    compare(() ->
        one("%s %s::text concat(%s) to_jsonb(%s)")
            .formatted(
                asFloat(
                    random.nextInt(1 << random.nextInt(30)) + "e" + random.nextInt(28),
                    random.nextBoolean() ? 4 : 8)));
  }

  @Test
  void malformedInputIsRefused() {
    compare(() -> "decode('%s', 'base64')".formatted(some(9, "Y Q w / = = YWJj YQ== \n \f -")));
    compare(
        Stream.of("59.9999999", "60", "60.0000001", "60.000001", "60.5", "61")
            .map("make_timestamp(2024, 1, 1, 12, 0, %s)"::formatted));
    compare(
        Stream.of("P1Y", "p1y", "P1y", "PT1H", "Pt1H", " P1D", "P1D ", "p0001-00-02t03:00:00")
            .map("'%s'::interval"::formatted));
    compare(
        Stream.of("2147483647 months 29 days", "2147483647 months 30 days", "-1 month 45 days")
            .map("justify_interval(interval '%s')"::formatted));
    assertThat(ours("'\\101'::\"char\"")).isEqualTo("0A000");
  }

  private static String asFloat(Object number, int bytes) {
    return "'%s'::float%d".formatted(number, bytes);
  }

  private String pattern(int depth) {
    StringBuilder out = new StringBuilder();
    for (int i = random.nextInt(4); i >= 0; i--) {
      if (random.nextInt(12) == 0) {
        out.append(one("| | | ^ $ \\y"));
        continue;
      }
      out.append(
          depth > 0 && random.nextInt(5) < 2
              ? one("(%s) (%s) (%s|ab) (a|%s) (?:%s)").formatted(pattern(depth - 1))
              : one("a a b c . [ab]"));
      if (random.nextBoolean()) {
        out.append(one("* * + + ? {2} {0,2} {1,3} {2,} {0}")).append(some(1, "?"));
      }
    }
    return out.toString();
  }

  private String one(String choices) {
    String[] all = choices.split(" ");
    return all[random.nextInt(all.length)];
  }

  private String some(int most, String choices) {
    return Stream.generate(() -> one(choices))
        .limit(random.nextInt(most + 1))
        .collect(Collectors.joining());
  }

  private static void compare(Supplier<String> cases) {
    compare(Stream.generate(cases).limit(CASES));
  }

  private static void compare(Stream<String> expressions) {
    List<String> differences =
        expressions
            .map(sql -> {
              String ours = ours(sql);
              String theirs = theirs(sql);
              // What is refused as unsupported is in the docs, and random tokens can spell it.
              boolean refused =
                  ours.equals("0A000") && sql.matches(".*(\\\\[1-9]|\\[\\.|'\\*{3}|'\\(\\?\\pL).*");
              return ours.equals(theirs) || refused
                  ? null
                  : sql + " gave " + ours + ", not " + theirs;
            })
            .filter(Objects::nonNull)
            .limit(20)
            .toList();
    assertThat(differences).isEmpty();
  }

  private static String ours(String sql) {
    try {
      Expr expr = new Binder(Scope.EMPTY, Parameters.none()).bind(Parser.parseTerm(sql));
      Object value = Evaluator.constant(expr, List.of(), Environment.DEFAULT);
      return value == null ? "null" : TextFormat.format(expr.type(), value, Zone.UTC);
    } catch (SqlException e) {
      return e.state().code();
    } catch (RuntimeException e) {
      return e.toString();
    }
  }

  private static String theirs(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      ResultSet result = statement.executeQuery("SELECT " + sql);
      result.next();
      return String.valueOf(result.getString(1));
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
