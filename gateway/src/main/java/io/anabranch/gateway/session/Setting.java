package io.anabranch.gateway.session;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.limits.Limits;
import io.anabranch.model.schema.TablePlacement;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.TimeZones;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The run-time settings that a session knows. Each takes only the values whose meaning is honoured.
 */
public enum Setting {
  APPLICATION_NAME("application_name", "", true, value -> value),
  BYTEA_OUTPUT("bytea_output", "hex", false, only("hex")),
  CHECK_FUNCTION_BODIES("check_function_bodies", "on", false, Setting::onOrOff),
  CLIENT_ENCODING("client_encoding", "UTF8", true, Setting::encoding),
  CLIENT_MIN_MESSAGES(
      "client_min_messages",
      "notice",
      false,
      only(
          "debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice",
          "warning", "error")),
  DATE_STYLE(
      "DateStyle",
      "ISO, MDY",
      true,
      value -> matching(value, "iso(, ?(mdy|us))?|mdy(, ?iso)?", "ISO, MDY")),
  DEFAULT_TABLE_ACCESS_METHOD("default_table_access_method", "heap", false, only("heap")),
  DEFAULT_TABLESPACE("default_tablespace", "", false, only("")),
  DEFAULT_TRANSACTION_ISOLATION(
      "default_transaction_isolation", Isolation.READ_COMMITTED, false, isolationLevels()),
  DEFAULT_TRANSACTION_READ_ONLY("default_transaction_read_only", "off", true, Setting::onOrOff),
  DEFAULT_WITH_OIDS(
      "default_with_oids", "off", false, value -> matching(value, "off|false", "off")),
  EXTRA_FLOAT_DIGITS("extra_float_digits", "1", false, only("1", "2", "3")),
  HISTORY_TABLES("anabranch.history_tables", "", false, value -> value),
  IDLE_IN_TRANSACTION_SESSION_TIMEOUT(
      "idle_in_transaction_session_timeout", "0", false, Setting::time),
  IN_HOT_STANDBY("in_hot_standby", "off", true, null),
  INTEGER_DATETIMES("integer_datetimes", "on", true, null),
  INTERVAL_STYLE("IntervalStyle", "postgres", true, only("postgres", "iso_8601")),
  IS_SUPERUSER("is_superuser", "off", true, null),
  JIT("jit", "off", false, value -> onOrOff(value).equals("off") ? "off" : null),
  LOADING("anabranch.loading", "off", false, Setting::onOrOff),
  LOCK_TIMEOUT("lock_timeout", "0", false, Setting::time),
  MAX_CONNECTIONS("max_connections", String.valueOf(Limits.CONNECTIONS), false, null),
  MAX_IDENTIFIER_LENGTH("max_identifier_length", "63", false, null),
  MAX_INDEX_KEYS("max_index_keys", "32", false, null),
  MIGRATION("anabranch.migration", "off", false, Setting::onOrOff),
  PLACEMENT(
      "anabranch.placement",
      TablePlacement.SHARDED.label(),
      false,
      value -> TablePlacement.named(value).label()),
  ROW_SECURITY("row_security", "on", false, Setting::onOrOff),
  SEARCH_PATH(
      "search_path",
      "\"$user\", public",
      false,
      value -> matching(value, "|\"\"|(.*,)?\\s*\"?public\"?\\s*(,.*)?", value)),
  SERVER_ENCODING("server_encoding", "UTF8", true, null),
  SERVER_VERSION("server_version", "15.0 (Anabranch)", true, null),
  SERVER_VERSION_NUM("server_version_num", "150000", false, null),
  STANDARD_CONFORMING_STRINGS("standard_conforming_strings", "on", true, only("on")),
  STATEMENT_TIMEOUT("statement_timeout", "0", false, Setting::time),
  SYNCHRONIZE_SEQSCANS("synchronize_seqscans", "on", false, Setting::onOrOff),
  SYNCHRONOUS_COMMIT("synchronous_commit", "on", false, only("on")),
  TIME_ZONE("TimeZone", "UTC", true, TimeZones::sessionName),
  TRANSACTION_ISOLATION(
      "transaction_isolation", Isolation.READ_COMMITTED, false, isolationLevels()),
  TRANSACTION_READ_ONLY("transaction_read_only", "off", false, Setting::onOrOff),
  TRANSACTION_TIMEOUT("transaction_timeout", "0", false, only("0")),
  XML_OPTION("xmloption", "content", false, only("content"));

  private static final int MOST_CHARACTERS = 16_000;

  private static final java.util.regex.Pattern TIME =
      java.util.regex.Pattern.compile(
          "\\s*(\\d{1,10}(?:\\.\\d{0,20})?|\\.\\d{1,20})\\s*(us|ms|s|min|h|d)?\\s*");

  /** Gives a value as SHOW prints it, or null if it is not supported. */
  @com.google.errorprone.annotations.Immutable
  private interface Rule {
    @Nullable String accept(String value);
  }

  private final String label;
  private final String initial;
  private final boolean reported;
  private final @Nullable Rule rule;

  Setting(String label, String initial, boolean reported, @Nullable Rule rule) {
    this.label = label;
    this.initial = initial;
    this.reported = reported;
    this.rule = rule;
  }

  public static Optional<Setting> find(String name) {
    return Stream.of(values()).filter(setting -> setting.label.equalsIgnoreCase(name)).findFirst();
  }

  public static Setting named(String name) {
    return find(name)
        .orElseThrow(() -> SqlException.unsupported("configuration parameter \"" + name + "\""));
  }

  public String label() {
    return label;
  }

  /** Returns whether clients are told of each change. */
  public boolean reported() {
    return reported;
  }

  String initial() {
    return initial;
  }

  String accept(String value) {
    if (rule == null) {
      throw new SqlException(
          SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"" + label + "\" cannot be changed");
    }
    if (value.length() > MOST_CHARACTERS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "parameter \"" + label + "\" takes at most " + MOST_CHARACTERS + " characters");
    }
    String accepted = rule.accept(value);
    if (accepted == null) {
      throw SqlException.unsupported(label + " = '" + value + "'");
    }
    return accepted;
  }

  static Duration duration(String value) {
    var parts = TIME.matcher(value);
    if (!parts.matches()) {
      throw invalid(value, "a time such as 500ms or 10s");
    }
    double amount = Double.parseDouble(parts.group(1));
    // As in PostgreSQL, a fraction is rounded to the next smaller unit.
    double millis =
        switch (Objects.requireNonNullElse(parts.group(2), "")) {
          case "us" -> amount / 1000;
          case "ms" -> Math.rint(amount * 1000) / 1000;
          case "s" -> amount * 1000;
          case "min" -> Math.rint(amount * 60) * 1000;
          case "h" -> Math.rint(amount * 60) * 60_000;
          case "d" -> Math.rint(amount * 24) * 3_600_000;
          default -> amount;
        };
    if (Math.rint(millis) > Integer.MAX_VALUE) {
      throw invalid(value, "a time under 24 days");
    }
    return Duration.ofMillis((long) Math.rint(millis));
  }

  private static String time(String value) {
    long millis = duration(value).toMillis();
    return millis == 0
        ? "0"
        : millis % 60_000 == 0
            ? millis / 60_000 + "min"
            : millis % 1000 == 0 ? millis / 1000 + "s" : millis + "ms";
  }

  private static Rule isolationLevels() {
    return only("read uncommitted", Isolation.READ_COMMITTED, Isolation.REPEATABLE_READ);
  }

  private static Rule only(String... values) {
    var allowed = com.google.common.collect.ImmutableSet.copyOf(values);
    return value ->
        allowed.contains(value.toLowerCase(Locale.ROOT)) ? value.toLowerCase(Locale.ROOT) : null;
  }

  private static @Nullable String matching(String value, String pattern, String result) {
    return value.toLowerCase(Locale.ROOT).matches(pattern) ? result : null;
  }

  /** SQL_ASCII, which psql asks for in the C locale, means that bytes pass unchanged. */
  private static @Nullable String encoding(String value) {
    return value.equalsIgnoreCase("sql_ascii")
        ? "SQL_ASCII"
        : matching(value, "'?(utf-?8|unicode)'?", "UTF8");
  }

  private static String onOrOff(String value) {
    return (Boolean) TextFormat.parse(Type.BOOLEAN, value, Zone.UTC) ? "on" : "off";
  }

  private static SqlException invalid(String value, String expected) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "invalid value for parameter: \"" + value + "\"",
        null,
        "Give " + expected + ".");
  }
}
