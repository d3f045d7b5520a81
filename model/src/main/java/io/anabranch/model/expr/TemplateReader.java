package io.anabranch.model.expr;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.primitives.Ints;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.TimeTemplate.Digits;
import io.anabranch.model.type.DateTimes;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a timestamp by a template of numbers and separators, for to_date and to_timestamp. */
final class TemplateReader {
  private static final Pattern NUMBER = Pattern.compile("[+-]?\\d+");

  private final String text;
  private final Map<Digits, Integer> fields = new EnumMap<>(Digits.class);
  private int at;

  /** How many characters were skipped beyond those of the template, since the last number. */
  private int extra;

  private TemplateReader(String text) {
    this.text = text;
  }

  static long read(String template, String text, boolean escapes, Arguments call) {
    TemplateReader reader = new TemplateReader(text);
    // The whole template is checked, however little of it the text needs.
    TimeTemplate.items(template, escapes, call).forEach(_ -> {});
    PeekingIterator<MatchResult> items =
        Iterators.peekingIterator(TimeTemplate.items(template, escapes, call).iterator());
    reader.skipSpaces();
    while (items.hasNext() && reader.at < text.length()) {
      MatchResult item = Objects.requireNonNull(items.next());
      if (TimeTemplate.isPattern(item)) {
        boolean abutting =
            items.hasNext()
                && (Objects.requireNonNull(items.peek()).group("digits") != null
                    || Objects.requireNonNull(items.peek()).group().matches("(?s)\"?\\d.*"));
        reader.readNumber(item, abutting && item.group("bare") == null);
      } else {
        TimeTemplate.literal(item)
            .codePoints()
            .forEach(point -> reader.skip(item.group("quoted") == null && isSeparator(point)));
      }
    }
    return reader.timestamp();
  }

  private static boolean isSeparator(int point) {
    return point < 0x7F && !Character.isLetterOrDigit(point);
  }

  /**
   * A separator in the template stands for one separator or none, and a letter for any character.
   */
  private void skip(boolean separator) {
    if (at == text.length()) {
      return;
    }
    if (separator ? isSeparator(text.charAt(at)) : extra <= 0) {
      at = text.offsetByCodePoints(at, 1);
    } else {
      extra--;
    }
  }

  private void skipSpaces() {
    for (; at < text.length() && Character.isWhitespace(text.charAt(at)); at++) {
      extra++;
    }
  }

  private void readNumber(MatchResult item, boolean fixedWidth) {
    Digits digits = TimeTemplate.readable(item);
    skipSpaces();
    int end = fixedWidth ? at + digits.width() : text.length();
    Matcher number = NUMBER.matcher(text).region(at, Math.min(end, text.length()));
    if (!number.lookingAt() || (fixedWidth && number.end() < end)) {
      throw TimeTemplate.invalid(text.substring(at), item);
    }
    Integer value = Ints.tryParse(number.group().replace("+", ""));
    if (value == null) {
      throw DateTimes.fieldOutOfRange();
    }
    if (get(digits) != 0 && get(digits) != value) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "conflicting values for \"" + item.group() + "\" field in formatting string");
    }
    fields.put(digits, value);
    at = number.end();
    extra = 0;
    skipSpaces();
  }

  /** A part of the date that is zero counts as not given, and the year is then 1 BC. */
  private long timestamp() {
    if (get(Digits.HH24) > 23 || get(Digits.SS) > 59) {
      throw DateTimes.fieldOutOfRange();
    }
    return DateTimes.timestamp(
        DateTimes.date(
            Math.abs(orFirst(Digits.YYYY)),
            get(Digits.YYYY) <= 0,
            orFirst(Digits.MM),
            orFirst(Digits.DD)),
        DateTimes.timeOfDay(
            get(Digits.HH24), get(Digits.MI), get(Digits.SS) * DateTimes.MICROS_PER_SECOND));
  }

  private int get(Digits digits) {
    return fields.getOrDefault(digits, 0);
  }

  private int orFirst(Digits digits) {
    return get(digits) == 0 ? 1 : get(digits);
  }
}
