package io.anabranch.cli;

import io.anabranch.api.config.ConfigException;
import io.anabranch.base.TextTable;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Numbers, sizes and times as people read and write them. */
final class Words {
  private static final Pattern DURATION = Pattern.compile("(\\d{1,6})([smhd])");

  private Words() {}

  static String name(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** Lays out the items under headings, which are given with commas between them. */
  static <T> String table(String headings, List<T> items, Function<T, List<?>> cells) {
    var table = new TextTable(headings.split(","));
    items.forEach(item -> table.add(cells.apply(item).stream().map(Words::cell).toArray()));
    return table.toString();
  }

  private static String cell(@Nullable Object value) {
    return switch (value) {
      case null -> "";
      case Enum<?> constant -> name(constant);
      case List<?> items -> items.stream().map(Words::cell).collect(Collectors.joining(","));
      default -> plain(value.toString());
    };
  }

  static String count(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  static String counted(long count, String noun) {
    return count(count) + " " + noun + (count == 1 ? "" : "s");
  }

  static String bytes(long bytes) {
    int unit = Math.min((63 - Long.numberOfLeadingZeros(bytes | 1)) / 10, 4);
    return unit == 0
        ? bytes + " B"
        : String.format(
            Locale.ROOT, "%.1f %cB", bytes / Math.pow(1024, unit), "KMGT".charAt(unit - 1));
  }

  static String seconds(double seconds) {
    var time = Duration.ofSeconds((long) Math.ceil(seconds));
    if (time.toHours() > 0) {
      return time.toHours() + " h " + time.toMinutesPart() + " min";
    }
    return (time.toMinutes() > 0 ? time.toMinutes() + " min " : "") + time.toSecondsPart() + " s";
  }

  /** Rounding a short time up to whole seconds would make it several times too long. */
  static String expectedTime(double seconds) {
    return seconds < 10
        ? new BigDecimal(seconds, new MathContext(2)).toPlainString() + " s"
        : seconds(seconds);
  }

  /** Reads RFC 3339, or an age. */
  static Instant parseTime(String text) {
    try {
      return DURATION.matcher(text).matches()
          ? Instant.now().truncatedTo(ChronoUnit.MILLIS).minus(parseDuration(text))
          : Instant.parse(text.replace(' ', 'T'));
    } catch (DateTimeParseException _) {
      throw new ConfigException(
          "'" + text + "' is neither a time such as 2027-01-08T14:03:10Z nor an age such as 10m");
    }
  }

  static Duration parseDuration(String text) {
    if (text.equals("0")) {
      return Duration.ZERO;
    }
    var parts = DURATION.matcher(text);
    if (!parts.matches()) {
      throw new ConfigException("'" + text + "' is not a time, such as 90s, 30m, 12h or 7d");
    }
    long count = Long.parseLong(parts.group(1));
    return switch (parts.group(2)) {
      case "s" -> Duration.ofSeconds(count);
      case "m" -> Duration.ofMinutes(count);
      case "h" -> Duration.ofHours(count);
      default -> Duration.ofDays(count);
    };
  }

  /** Keeps users' text from moving a terminal's cursor, faking a line or reversing one. */
  static String plain(String text) {
    return text.replaceAll("\\R", " ")
        .replaceAll("[\\p{Cc}\\x{202A}-\\x{202E}\\x{2066}-\\x{2069}]", "?");
  }

  static String plainLines(String text) {
    return text.lines().map(Words::plain).collect(Collectors.joining("\n"));
  }
}
