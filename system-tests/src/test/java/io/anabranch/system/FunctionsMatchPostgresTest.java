package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.testkit.Postgres;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Applies casts, operators and functions to every combination of sample values, here and in a real
 * PostgreSQL, and compares the result's type and text, or the SQLSTATE.
 */
class FunctionsMatchPostgresTest {
  private static final Environment SESSION = new Environment(0, "America/New_York");

  /** Each line is a group's name, a type, and values split by semicolons. */
  private static final String SAMPLES =
      """
      number|smallint|0;-7;32767
      number|integer|0;3;-1;-2147483648;NULL
      number|bigint|5;-1;9223372036854775807;-9223372036854775808
      number|numeric|0.00;2.5;-0.5;1234567.891;0.00012;100000000000000000000
      number|real|0;1.5;-3.4e38;NaN
      number|float8|-0;2.5;0.1;1e308;1e-300;-Infinity
      text|text|;a;Hello wörld😀; ab ;a,b,,c;NULL
      text|varchar(5)|ab;l
      text|char(4)|ab;
      small|integer|-20;-2;0;1;3;20
      base|numeric|2;100;1000;0.01;1.001;12345.678
      exponent|numeric|2.5;0.5;-1.5;11;10000
      float|float8|1e-5;1e20;0.5
      time|date|2024-02-29;1999-12-31;0044-03-15 BC;2021-01-03
      endless|date|infinity
      time|timestamp|2024-01-31 13:04:05.678;2024-03-10 02:30;2024-11-03 01:30;1969-12-31 23:59:59.999999
      endless|timestamp|-infinity
      time|timestamptz|2024-03-09 12:00-05;2024-11-03 06:30:00.5Z;1850-06-01 00:00Z
      interval|interval|1 mon;-1 day 3 hours;1 year 2 mons 3 days 04:05:06.789;30 days;0
      json|jsonb|null;1.50;"a";true;[];{};[1,"a",[2,3],{"a":null}];{"a":{"b":[1,2]},"cc":"x\\n","b":null};{"a":{}};[[3]]
      other|boolean|t;f;NULL
      other|bytea|\\x;\\x00ff5c41
      other|uuid|00000000-0000-0000-0000-000000000001;f0000000-0000-4000-8000-000000000000
      bytes|bytea|\\x;\\x00ff5c41
      unit|text|microseconds;milliseconds;second;minute;hour;day;week;month;quarter;year;decade;century;millennium
      field|text|dow;isodow;doy;isoyear;epoch;timezone;timezone_hour;timezone_minute;julian;bogus
      zone|text|UTC;Asia/Kolkata;europe/paris;PST;UTC+3;MSK;Mars/Olympus
      template|text|YYYY-MM-DD HH24:MI:SS.US;FMDay, FMDD FMMonth YYYY;Dy mon YY HH12 AM;IYYY-IW-ID "week" Q DDD;YYYYMMDD"T"HH24MISS
      like|text|;%;a%;%l_o%;_;%b;\\%;%,%,%;H%D_;ab__
      regex|text|^a;(l+)o;[[:upper:]]\\w;b$;a|a,b;,*;(;\\s+?;l*?(\\w{1,3});(.*?)(,+)(.*);(.*),(.*?);^(.*?)(l+)(.*)$;a.*?,|b+
      replacement|text|;[\\1];\\&\\\\
      flags|text|g;i;gi
      encoding|text|hex;base64;escape
      key|unknown|a;b;0
      path|unknown|{};{a};{a,b,-1};{2,0};{"cc"};{9};{a,z};{NULL};{a,null};{"NULL"};{a,};{+1};{" 2",+0};{+-1}
      literal|unknown|1; 12 ;-1.5e3;1e400;abc;;yes;NULL;2024-02-30;2024-02-03T04:05:06.1234567+05:30;Jan 8, 1999;2024-01-01 24:00:00;1/8/1999 4:05 pm;2020-01-01 +00;1.5 years 2 weeks ago;P1Y2M3DT4H;1 2:03;1-2;{"b":1, "a":[1e2], "b":2};{a;"\\u0000";a\\\\b\\001;\\x0;{A0EEBC999C0B4EF8BB6D6BB9BD380A11}
      """;

  private record Sample(String sql, Expr expr) {}

  private static Postgres postgres;
  private static Connection connection;

  @BeforeAll
  static void start() throws SQLException {
    postgres = Postgres.start();
    connection = postgres.connect();
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET TIME ZONE '" + SESSION.timeZone() + "'");
    }
  }

  @AfterAll
  static void stop() throws SQLException {
    connection.close();
    postgres.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "boolean",
        "smallint",
        "integer",
        "bigint",
        "numeric",
        "numeric(5,2)",
        "real",
        "float8",
        "text",
        "varchar(3)",
        "char(6)",
        "bytea",
        "uuid",
        "date",
        "timestamp",
        "timestamp(1)",
        "timestamptz",
        "interval",
        "jsonb"
      })
  void casts(String type) {
    compare(
        "number+text+time+endless+interval+json+other+literal",
        sql -> sql.getFirst() + "::" + type,
        operands -> Typing.cast(operands.getFirst(), type(type)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ':',
      value = {
        "+ - * / % < = & | # : number number",
        "<< >> : small small",
        "- @ : number",
        "^ : small small",
        "^ : base exponent",
        "- : interval",
        "< = <> >= : text+key text+key",
        "< = : time+endless+interval time+endless+interval",
        "< = : json+other json+other",
        "+ - : time+endless+interval time+interval+small",
        "* / : interval small",
        "|| : text+json+small text+json+key",
        "|| : bytes bytes",
        "~~ ~~* !~~ : text like",
        "~ ~* !~ : text regex",
        "@> <@ : json json",
        "-> ->> - : json key+small",
        "? : json key",
        "#> #>> #- ?| ?& : json path"
      })
  void operators(String symbols, String groups) {
    for (String symbol : symbols.split(" ")) {
      compare(
          groups,
          sql -> (sql.size() == 2 ? sql.getFirst() : "") + " " + symbol + " " + sql.getLast(),
          operands -> Typing.operator(symbol, operands));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ':',
      value = {
        "abs sign round trunc ceil floor sqrt ln log scale trim_scale to_hex : number",
        "exp chr : small",
        "round trunc : number small",
        "mod div nullif greatest coalesce : number number",
        "length octet_length bit_length lower upper initcap reverse ascii btrim ltrim rtrim md5 quote_literal : text",
        "strpos starts_with btrim least coalesce nullif concat : text text",
        "left right repeat substr lpad : text small",
        "substring : text+bytes small small",
        "replace translate concat_ws : text text key",
        "split_part : text key small",
        "rpad : text small key",
        "substring regexp_substr regexp_like : text regex",
        "regexp_replace : text regex replacement flags",
        "encode : bytes encoding",
        "length md5 sha256 : bytes",
        "date_trunc : unit time",
        "date_part pg_catalog.extract : unit+field time+interval",
        "timezone : zone time",
        "age : time time",
        "isfinite date : time+endless",
        "to_char : time template",
        "make_date : small small small",
        "to_timestamp : small",
        "justify_interval : interval",
        "jsonb_typeof jsonb_array_length jsonb_strip_nulls : json",
        "jsonb_set : json path json",
        "jsonb_extract_path_text : json key key",
        "to_jsonb jsonb_build_array concat : number+text+time+interval+json+other",
        "nullif : time time",
        "quote_literal : number+time+other",
        "jsonb_build_object : text+small+float other"
      })
  void functions(String names, String groups) {
    for (String name : names.split(" ")) {
      compare(
          groups,
          sql -> name + "(" + String.join(", ", sql) + ")",
          arguments -> Typing.function(name.replace("pg_catalog.", ""), arguments));
    }
  }

  private static void compare(
      String groups, Function<List<String>, String> write, Function<List<Expr>, Expr> build) {
    List<String> differences = new ArrayList<>();
    int compared = 0;
    for (List<Sample> operands :
        Lists.cartesianProduct(
            Arrays.stream(groups.split(" ")).map(FunctionsMatchPostgresTest::samples).toList())) {
      String sql = write.apply(Lists.transform(operands, Sample::sql));
      String ours = ours(() -> build.apply(Lists.transform(operands, Sample::expr)));
      String theirs = theirs(sql);
      if (!ours.equals(theirs) && !isDocumentedGap(sql, ours, theirs)) {
        differences.add(sql + " gave " + ours + ", not " + theirs);
      }
      compared++;
    }
    assertThat(compared).isPositive();
    assertThat(differences).isEmpty();
  }

  /** A numeric cannot be NaN or infinite here, and inexact functions may differ in the last bit. */
  private static boolean isDocumentedGap(String sql, String ours, String theirs) {
    if (sql.matches("(ln|log|exp|date_part)\\(.*|.* \\^ .*")
        && Stream.of(ours, theirs).allMatch(result -> result.matches("float8 -?\\d.*"))) {
      double expected = Double.parseDouble(theirs.split(" ")[1]);
      return Math.abs(Double.parseDouble(ours.split(" ")[1]) - expected) <= Math.ulp(expected);
    }
    return ours.equals(SqlState.FEATURE_NOT_SUPPORTED.code())
        && (theirs.matches("(numeric|float8) (NaN|-?Infinity)")
            || sql.contains("Infinity'::float8::numeric"));
  }

  private static String ours(Supplier<Expr> build) {
    try {
      Expr expr = build.get();
      Object value = Evaluator.constant(expr, List.of(), SESSION);
      return expr.type().kind().catalogName()
          + " "
          + (value == null ? null : TextFormat.format(expr.type(), value, SESSION.zone()));
    } catch (SqlException e) {
      return e.state().code();
    }
  }

  private static String theirs(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      ResultSet result = statement.executeQuery("SELECT " + sql);
      result.next();
      return result.getMetaData().getColumnTypeName(1) + " " + result.getString(1);
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private static List<Sample> samples(String groups) {
    List<String> wanted = List.of(groups.split("\\+"));
    return SAMPLES
        .lines()
        .map(line -> line.split("\\|", 3))
        .filter(line -> wanted.contains(line[0]))
        .flatMap(line -> Arrays.stream(line[2].split(";", -1)).map(value -> sample(line[1], value)))
        .toList();
  }

  private static Sample sample(String type, String value) {
    Sample literal =
        value.equals("NULL")
            ? new Sample(value, Exprs.NULL)
            : new Sample("'" + value + "'", Exprs.literal(value));
    return type.equals("unknown")
        ? literal
        : new Sample(literal.sql() + "::" + type, Typing.cast(literal.expr(), type(type)));
  }

  private static Type type(String declaration) {
    List<String> words = List.of(declaration.split("[(,)]"));
    return Type.named(words.getFirst(), words.stream().skip(1).map(Integer::valueOf).toList());
  }
}
