package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.TimeZones;
import io.anabranch.model.type.Type;
import io.anabranch.testkit.Postgres;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Reads every zone's name, and random dates in every format, here and in a real PostgreSQL. */
class TimesMatchPostgresTest {
  /** Multiplies the number of times and texts that are tried. */
  private static final int EFFORT = Integer.getInteger("effort", 1);

  private static final List<String> POSIX =
      List.of(
          ("+05:30:00|+05:30|05:30|-3|5.5|-5.755|1e1|167|168|+0530|UT+3|a3|gmt-2|<+03>-3|<>3|UTC+24|UTC+167:59|UTC+168|UTC+3:60|UTC+3:5"
                  + "|utc+3:30:15|FOO5BAR|foo5bar3|foo5bar7|+3x|CET-1CEST,M3.5.0,M10.5.0/3|AAA-10BBB,M10.1.0,M4.1.0/3|EST5EDT,J60/-1,300/26"
                  + "|<-03>3<-02>,M3.5.0/-2,M10.5.0/-1|IST-1GMT0,M10.5.0,M3.5.0/1|EST5EDT,40/0,J300/25|EST5EDT,M3.2.0|EST5EDT,M13.1.0,J1|UTC+3,"
                  + "|:Europe/Paris|eUrOpE/pArIs|SystemV/EST5EDT|Mars/Olympus|foo||interval '-1:30'|interval '1 day'")
              .split("\\|"));

  private static final List<String> DATES =
      List.of(
          ("2024-01-31|1/31/24|01/02/69|1/2/70|31-Jan-24|31-Jan-2024|Jan-31-24|2024-Jan-31|24-jan-31|January 31, 2024|31 January 2024|31jan2024"
                  + "|Sept 3 99|2024 Feb 29|2023-02-29|19970210|970210|1997.041|1997-041|1997 366|J2451187|J2451187.25|J0|1.2.2003|2003.1.2"
                  + "|13/1/2024|0000-01-01|0044-03-15|4714-11-24|294276-12-31|5874897-12-31|2024-03-10|2024-11-03|2012-06-01|2024/1/2|1 2 3|Feb 10|2024-01")
              .split("\\|"));
  private static final List<String> TIMES =
      List.of(
          "17:32:01|2:30|01:30:00.5|173201|1732|173201.789|12:00 am|4:05pm|13:00 PM|24:00|24:00:01|23:59:60|23:59:59.9999999|10:60|32:01.5|10:|allballs|996060"
              .split("\\|"));
  private static final List<String> EXTRAS =
      List.of(
          ("Z|UTC|PST|edt|MSK|MET DST|EDT DST|dst|+05|-08|-0800|+530|+05:30|-03:30:15|+16|+05:60|- 8|America/New_York|Japan|Mars/Olympus|GMT+8|FOO5BAR"
                  + "|BC|AD|Wednesday|fri|at|on|1997|7|noon|é")
              .split("\\|"));

  private static Postgres postgres;
  private static Connection connection;

  private final List<String> differences = new ArrayList<>();

  @BeforeAll
  static void start() throws SQLException {
    postgres = Postgres.start();
    connection = postgres.connect();
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE FUNCTION answers(zone text, expression text, inputs text[]) RETURNS SETOF text LANGUAGE plpgsql AS $$
          DECLARE input text; answer text;
          BEGIN
            FOREACH input IN ARRAY inputs LOOP
              BEGIN
                PERFORM set_config('timezone', zone, true);
                EXECUTE 'SELECT (' || expression || ')::text' INTO answer USING input;
              EXCEPTION WHEN OTHERS THEN answer := SQLSTATE;
              END;
              RETURN NEXT answer;
            END LOOP;
          END $$\
          """);
    }
  }

  @AfterAll
  static void stop() throws SQLException {
    connection.close();
    postgres.close();
  }

  /**
   * Builds of the IANA database differ before 1970, in zones that it has merged, and in the newest
   * years. So this compares the years between, and leaves out places whose past was corrected.
   */
  @Test
  void everyRegion() throws SQLException {
    List<String> names =
        column("SELECT name FROM pg_timezone_names WHERE name !~ '^(posix|localtime)'");
    assertThat(names).hasSizeGreaterThan(500);
    compareZones(names, times(1997, 2025, 6 * EFFORT));
  }

  @Test
  void everyAbbreviation() throws SQLException {
    List<String> names = column("SELECT abbrev FROM pg_timezone_abbrevs");
    assertThat(names).hasSizeGreaterThan(150);
    compareZones(names, times(1997, 2025, 20 * EFFORT));
  }

  @Test
  void posixRules() throws SQLException {
    compareZones(POSIX, times(1700, 2400, 50 * EFFORT));
  }

  @Test
  void hoursAroundChanges() throws SQLException {
    List<String> times =
        Stream.of(
                "2005-10-29",
                "2011-03-26",
                "2014-10-25",
                "2024-03-09",
                "2024-03-30",
                "2024-10-26",
                "2024-11-02")
            .map(day -> LocalDateTime.parse(day + "T21:00"))
            .flatMap(first -> Stream.iterate(first, time -> time.plusMinutes(30)).limit(24))
            .map(LocalDateTime::toString)
            .toList();
    compareZones(
        List.of(
            "MSK",
            "CET",
            "MET",
            "VOLT",
            "EST5EDT",
            "foo5bar",
            "foo5bar7",
            "CET-1CEST,M3.5.0,M10.5.0/3",
            "IST-1GMT0,M10.5.0,M3.5.0/1"),
        times);
  }

  @Test
  void randomTexts() throws SQLException {
    SplittableRandom random = new SplittableRandom(1);
    List<String> texts =
        Stream.concat(DATES.stream(), Stream.generate(() -> text(random)).limit(5000L * EFFORT))
            .toList();
    for (Type type : List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ)) {
      compare("America/New_York", "$1::" + type.sqlName(), texts, text -> typed(text, type));
    }
    assertThat(differences).isEmpty();
  }

  /** Returns a date with perhaps a time and other fields, mostly in their usual order. */
  private static String text(SplittableRandom random) {
    List<String> fields = new ArrayList<>(List.of(oneOf(DATES, random)));
    if (random.nextInt(4) > 0) {
      fields.add(random.nextInt(8) > 0 ? 1 : 0, oneOf(TIMES, random));
    }
    for (int extras = random.nextInt(3); extras > 0; extras--) {
      fields.add(
          random.nextBoolean() ? fields.size() : random.nextInt(fields.size()),
          oneOf(EXTRAS, random));
    }
    return fields.stream()
        .map(field -> field + (random.nextInt(4) > 0 ? " " : oneOf(List.of("", ", ", "T"), random)))
        .collect(Collectors.joining());
  }

  private static String oneOf(List<String> choices, SplittableRandom random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static List<String> times(int firstYear, int endYear, int count) {
    LocalDateTime first = LocalDateTime.of(firstYear, 1, 1, 0, 0);
    return new SplittableRandom(1)
        .longs(count, 0, Duration.between(first, first.withYear(endYear)).toMinutes())
        .mapToObj(minutes -> first.plusMinutes(minutes).toString())
        .toList();
  }

  private void compareZones(List<String> names, List<String> times) throws SQLException {
    List<String> instants = times.stream().map(time -> time + "Z").toList();
    for (String name : names) {
      Expr zone = Exprs.literal(name);
      String quoted = "'" + name.replace("'", "''") + "'";
      compare(
          name,
          "$1::timestamptz",
          Stream.concat(times.stream(), instants.stream()).toList(),
          text -> typed(text, Type.TIMESTAMPTZ));
      compare(
          "UTC",
          "$1::timestamptz",
          times.stream().map(time -> time + " " + name).toList(),
          text -> typed(text, Type.TIMESTAMPTZ));
      for (Type type : List.of(Type.TIMESTAMP, Type.TIMESTAMPTZ)) {
        compare(
            "UTC",
            "$1::" + type.sqlName() + " AT TIME ZONE " + quoted,
            times,
            text -> Typing.function("timezone", List.of(zone, typed(text, type))));
      }
      compare(
          "UTC",
          "date_trunc('day', $1::timestamptz, " + quoted + ")",
          instants,
          text ->
              Typing.function(
                  "date_trunc",
                  List.of(Exprs.literal("day"), typed(text, Type.TIMESTAMPTZ), zone)));
    }
    assertThat(differences).isEmpty();
  }

  private static Expr typed(String text, Type type) {
    return Typing.cast(Exprs.literal(text), type);
  }

  private void compare(String zone, String sql, List<String> inputs, Function<String, Expr> build)
      throws SQLException {
    List<String> expected =
        column(
            "SELECT answers(?, ?, ?)",
            zone,
            sql,
            connection.createArrayOf("text", inputs.toArray()));
    assertThat(expected).hasSameSizeAs(inputs);
    for (int i = 0; i < inputs.size(); i++) {
      String input = inputs.get(i);
      String actual = ours(zone, () -> build.apply(input));
      if (!actual.equals(expected.get(i))) {
        differences.add(
            "in %s, %s of '%s' gave %s, not %s%n"
                .formatted(zone, sql, input, actual, expected.get(i)));
      }
    }
  }

  private static String ours(String zone, Supplier<Expr> build) {
    try {
      Environment session = new Environment(0, TimeZones.sessionName(zone));
      Expr expr = build.get();
      Object value = Objects.requireNonNull(Evaluator.constant(expr, List.of(), session));
      return TextFormat.format(expr.type(), value, session.zone());
    } catch (SqlException e) {
      return e.state().code();
    }
  }

  private static List<String> column(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < parameters.length; i++) {
        statement.setObject(i + 1, parameters[i]);
      }
      ResultSet result = statement.executeQuery();
      List<String> values = new ArrayList<>();
      while (result.next()) {
        values.add(result.getString(1));
      }
      return values;
    }
  }
}
