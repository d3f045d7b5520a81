package io.anabranch.model.expr;

import com.google.common.base.Strings;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.DateTimes;
import java.time.LocalDateTime;
import java.time.format.TextStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalField;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The templates of to_char, to_date and to_timestamp, such as {@code YYYY-MM-DD HH24:MI}. */
final class TimeTemplate {
  private static final int NAME_WIDTH = 9;
  private static final int STEPS_OF_AN_ITEM = 50;

  /** The patterns that stand for numbers. A longer name comes before its own prefix. */
  enum Digits {
    YYYY(ChronoField.YEAR_OF_ERA, 4),
    IYYY(IsoFields.WEEK_BASED_YEAR, 4),
    YY(ChronoField.YEAR_OF_ERA, 2),
    MM(ChronoField.MONTH_OF_YEAR, 2),
    DDD(ChronoField.DAY_OF_YEAR, 3),
    DD(ChronoField.DAY_OF_MONTH, 2),
    HH24(ChronoField.HOUR_OF_DAY, 2),
    HH12(ChronoField.CLOCK_HOUR_OF_AMPM, 2),
    HH(ChronoField.CLOCK_HOUR_OF_AMPM, 2),
    MI(ChronoField.MINUTE_OF_HOUR, 2),
    SS(ChronoField.SECOND_OF_MINUTE, 2),
    MS(ChronoField.MILLI_OF_SECOND, 3),
    US(ChronoField.MICRO_OF_SECOND, 6),
    IW(IsoFields.WEEK_OF_WEEK_BASED_YEAR, 2),
    WW(ChronoField.ALIGNED_WEEK_OF_YEAR, 2),
    ID(ChronoField.DAY_OF_WEEK, 1),
    Q(IsoFields.QUARTER_OF_YEAR, 1);

    @SuppressWarnings("ImmutableEnumChecker") // The JDK's fields are immutable.
    private final TemporalField field;

    private final int width;

    Digits(TemporalField field, int width) {
      this.field = field;
      this.width = width;
    }

    int width() {
      return width;
    }
  }

  /** A backslash escapes a quote anywhere, and any character inside quotes, which may stay open. */
  private static final Pattern ITEM =
      itemPattern("\\\\\"|(?<escapes>)\"(?<quoted>(?:[^\"\\\\]++|\\\\.?)*+)\"?");

  /** For stored calls without a {@link Revisions revision}. */
  private static final Pattern ITEM_WITHOUT_ESCAPES = itemPattern("\"(?<quoted>[^\"]*)\"");

  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);
  private static final Pattern NUMBER = Pattern.compile("\\s*\\d{1,9}");

  /** PostgreSQL knows a pattern in upper case, in lower case and, for a name, with a capital. */
  private static final Pattern KNOWN_CASE =
      Pattern.compile("(?:FM|fm)?(?:[A-Z\\d]+|[a-z\\d]+|Month|Mon|Day|Dy)");

  private TimeTemplate() {}

  private static Pattern itemPattern(String literals) {
    return Pattern.compile(
        literals
            + "|(?<bare>FM)?(?:(?<digits>"
            + Arrays.stream(Digits.values()).map(Digits::name).collect(Collectors.joining("|"))
            + ")(?!(?<=SS)SS)|(?<name>MONTH|MON|DAY|DY|AM|PM))|(?<other>(?!T[^HMZ]|T$)[a-z]+)|.",
        Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  }

  /** Returns whether a template may read differently with escapes than without. */
  static boolean needsEscapes(String template) {
    return template.contains("\\") || template.chars().filter(each -> each == '"').count() % 2 != 0;
  }

  /** Returns a template's parts, and refuses those that PostgreSQL would split another way. */
  static Stream<MatchResult> items(String template, boolean escapes, Arguments call) {
    return split(escapes ? ITEM : ITEM_WITHOUT_ESCAPES, template, call)
        .map(item -> known(item, template));
  }

  private static Stream<MatchResult> split(Pattern item, String template, Arguments call) {
    return item.matcher(template).results().peek(_ -> call.pass(STEPS_OF_AN_ITEM));
  }

  private static MatchResult known(MatchResult item, String template) {
    if (isPattern(item) && !KNOWN_CASE.matcher(item.group()).matches()) {
      throw unsupported(item.group());
    }
    if (item.group("digits") != null
        && template.regionMatches(true, item.start("digits"), "IDDD", 0, 4)) {
      throw unsupported("IDDD");
    }
    return item;
  }

  static boolean isPattern(MatchResult item) {
    return item.group("digits") != null || item.group("name") != null;
  }

  static String format(
      String template, LocalDateTime time, boolean revised, boolean escapes, Arguments call) {
    var text = new StringBuilder();
    (revised ? items(template, escapes, call) : split(ITEM_WITHOUT_ESCAPES, template, call))
        .forEach(item -> text.append(format(item, time)));
    return text.toString();
  }

  private static String format(MatchResult item, LocalDateTime time) {
    boolean bare = item.group("bare") != null;
    if (item.group("digits") != null) {
      Digits digits = digits(item);
      int value = time.get(digits.field);
      String number =
          Integer.toString(
              digits == Digits.YY
                  ? value % 100
                  : (digits == Digits.IYYY && value <= 0) ? 1 - value : value);
      return (bare && digits != Digits.MS && digits != Digits.US)
          ? number
          : Strings.padStart(number, digits.width, '0');
    }
    String pattern = item.group("name");
    if (pattern == null) {
      return literal(item);
    }
    String name =
        switch (pattern.toUpperCase(Locale.ROOT)) {
          case "MONTH", "MON" -> time.getMonth().getDisplayName(TextStyle.FULL, Locale.US);
          case "DAY", "DY" -> time.getDayOfWeek().getDisplayName(TextStyle.FULL, Locale.US);
          default -> time.getHour() < 12 ? "Am" : "Pm";
        };
    boolean full = pattern.equalsIgnoreCase("MONTH") || pattern.equalsIgnoreCase("DAY");
    name =
        full
            ? Strings.padEnd(name, bare ? 0 : NAME_WIDTH, ' ')
            : name.substring(0, Math.min(3, name.length()));
    return Character.isUpperCase(pattern.charAt(1))
        ? name.toUpperCase(Locale.ROOT)
        : Character.isUpperCase(pattern.charAt(0)) ? name : name.toLowerCase(Locale.ROOT);
  }

  private static Digits digits(MatchResult item) {
    return Digits.valueOf(item.group("digits").toUpperCase(Locale.ROOT));
  }

  /**
   * Unquoted letters may be a pattern that PostgreSQL knows, so they are refused and not copied.
   */
  static String literal(MatchResult item) {
    if (item.group("other") != null) {
      throw unsupported(item.group());
    }
    String text = Objects.requireNonNullElse(item.group("quoted"), item.group());
    return item.namedGroups().containsKey("escapes") ? ESCAPE.matcher(text).replaceAll("$1") : text;
  }

  static Digits readable(MatchResult item) {
    if (item.group("name") != null
        || !EnumSet.of(Digits.YYYY, Digits.MM, Digits.DD, Digits.HH24, Digits.MI, Digits.SS)
            .contains(digits(item))) {
      throw unsupported(item.group());
    }
    return digits(item);
  }

  static SqlException invalid(String rest, MatchResult item) {
    return new SqlException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid value \"" + rest + "\" for \"" + item.group() + "\"");
  }

  /**
   * Reads as {@link TemplateReader} does, for expressions that have no {@link Revisions revision}.
   */
  static long readOriginally(String template, String text, Arguments call) {
    Map<Digits, Integer> fields = new EnumMap<>(Digits.class);
    PeekingIterator<MatchResult> items =
        Iterators.peekingIterator(split(ITEM_WITHOUT_ESCAPES, template, call).iterator());
    int at = 0;
    while (items.hasNext() && at < text.length()) {
      MatchResult item = Objects.requireNonNull(items.next());
      if (!isPattern(item)) {
        for (int left = literal(item).length();
            left > 0 && at < text.length() && !Character.isDigit(text.charAt(at));
            left--) {
          at++;
        }
        continue;
      }
      Digits digits = readable(item);
      boolean abutting =
          items.hasNext() && Objects.requireNonNull(items.peek()).group("digits") != null;
      Matcher number =
          NUMBER
              .matcher(text)
              .region(at, abutting ? Math.min(at + digits.width, text.length()) : text.length());
      if (!number.lookingAt()) {
        throw invalid(text.substring(at), item);
      }
      fields.put(digits, Integer.parseInt(number.group().strip()));
      at = number.end();
    }
    long date =
        DateTimes.date(
            fields.getOrDefault(Digits.YYYY, 1),
            !fields.containsKey(Digits.YYYY),
            fields.getOrDefault(Digits.MM, 1),
            fields.getOrDefault(Digits.DD, 1));
    return DateTimes.timestamp(
        date,
        DateTimes.timeOfDay(
            fields.getOrDefault(Digits.HH24, 0),
            fields.getOrDefault(Digits.MI, 0),
            fields.getOrDefault(Digits.SS, 0) * DateTimes.MICROS_PER_SECOND));
  }

  private static SqlException unsupported(String pattern) {
    return SqlException.unsupported("the template pattern \"" + pattern + "\"");
  }
}
