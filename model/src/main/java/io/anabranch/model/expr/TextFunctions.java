package io.anabranch.model.expr;

import static io.anabranch.model.expr.Library.ANY;
import static io.anabranch.model.type.Type.Kind.BIGINT;
import static io.anabranch.model.type.Type.Kind.BOOLEAN;
import static io.anabranch.model.type.Type.Kind.CHAR;
import static io.anabranch.model.type.Type.Kind.INTEGER;
import static io.anabranch.model.type.Type.Kind.TEXT;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Texts;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The functions of text. Positions count code points, from 1. */
final class TextFunctions {
  /** The longest text that a function makes, so that one call cannot exhaust the heap. */
  private static final int MAX_LENGTH = 16 << 20;

  private static final Pattern FORMAT_ITEM = Pattern.compile("%(?:([1-9]\\d{0,8})\\$)?(.?)");

  private TextFunctions() {}

  static void defineIn(Library library) {
    library
        .define("length char_length character_length", INTEGER, TEXT)
        .as(a -> (long) Texts.length(a.text(0)));
    library.define("octet_length", INTEGER, TEXT).as(a -> (long) Utf8.encodedLength(a.text(0)));
    library.define("octet_length", INTEGER, CHAR).as(a -> (long) Utf8.encodedLength(a.text(0)));
    library
        .define("bit_length", INTEGER, TEXT)
        .as(a -> (long) Utf8.encodedLength(a.text(0)) * Byte.SIZE);
    library.define("lower", TEXT, TEXT).as(a -> lower(a.text(0)));
    library.define("upper", TEXT, TEXT).as(a -> upper(a.text(0)));
    library.define("initcap", TEXT, TEXT).as(a -> capitalize(a.text(0)));
    library
        .define("reverse", TEXT, TEXT)
        .as(a -> new StringBuilder(a.text(0)).reverse().toString());
    library
        .define("ascii", INTEGER, TEXT)
        .as(a -> (long) a.text(0).codePoints().findFirst().orElse(0));
    library.define("chr", TEXT, INTEGER).as(a -> character(a.integer(0)));
    library.define("to_hex", TEXT, INTEGER).as(a -> Integer.toHexString((int) a.integer(0)));
    library.define("to_hex", TEXT, BIGINT).as(a -> Long.toHexString(a.integer(0)));
    library.define("starts_with ^@", BOOLEAN, TEXT, TEXT).as(a -> a.text(0).startsWith(a.text(1)));
    // position(x IN y) is written with its arguments reversed, and arrives as position(y, x).
    library.define("strpos position", INTEGER, TEXT, TEXT).as(a -> position(a.text(0), a.text(1)));
    defineParts(library);
    defineBuilders(library);
  }

  private static void defineParts(Library library) {
    library
        .define("substring substr", TEXT, TEXT, INTEGER)
        .as(a -> slice(a.text(0), a.integer(1) - 1, Long.MAX_VALUE));
    library
        .define("substring substr", TEXT, TEXT, INTEGER, INTEGER)
        .as(a -> slice(a.text(0), a.integer(1) - 1, substringEnd(a)));
    library
        .define("left", TEXT, TEXT, INTEGER)
        .as(a ->
            slice(
                a.text(0),
                0,
                a.integer(1) < 0 ? Texts.length(a.text(0)) + a.integer(1) : a.integer(1)));
    library
        .define("right", TEXT, TEXT, INTEGER)
        .as(a ->
            slice(
                a.text(0),
                a.integer(1) < 0 ? -a.integer(1) : Texts.length(a.text(0)) - a.integer(1),
                Long.MAX_VALUE));
    library
        .define("split_part", TEXT, TEXT, TEXT, INTEGER)
        .as(a -> splitPart(a.text(0), a.text(1), a.integer(2)));
    for (String names : List.of("btrim trim", "ltrim", "rtrim")) {
      boolean leading = !names.equals("rtrim");
      boolean trailing = !names.equals("ltrim");
      library.define(names, TEXT, TEXT).as(a -> trim(a.text(0), " ", leading, trailing));
      library
          .define(names, TEXT, TEXT, TEXT)
          .as(a -> trim(a.text(0), a.text(1), leading, trailing));
    }
  }

  private static void defineBuilders(Library library) {
    library.define("||", TEXT, TEXT, TEXT).as(a -> checked(a.text(0) + a.text(1)));
    library
        .define("concat", TEXT, ANY, ANY)
        .variadic()
        .stable()
        .calledOnNull()
        .as(a -> join(a, 0, ""));
    library
        .define("concat_ws", TEXT, TEXT, ANY, ANY)
        .variadic()
        .stable()
        .calledOnNull()
        .as(a -> a.nullable(0) == null ? null : join(a, 1, a.text(0)));
    library
        .define("format", TEXT, TEXT, ANY)
        .variadic()
        .stable()
        .calledOnNull()
        .as(a -> a.nullable(0) == null ? null : format(a));
    library
        .define("repeat", TEXT, TEXT, INTEGER)
        .as(a -> {
          a.willMake(a.text(0).length() * a.integer(1));
          return a.text(0).repeat((int) Math.max(a.integer(1), 0));
        });
    library
        .define("replace", TEXT, TEXT, TEXT, TEXT)
        .as(a -> replace(a, a.text(0), a.text(1), a.text(2)));
    library
        .define("translate", TEXT, TEXT, TEXT, TEXT)
        .as(a -> translate(a.text(0), a.text(1), a.text(2)));

    library.define("lpad", TEXT, TEXT, INTEGER).as(a -> pad(a, " ", true));
    library.define("rpad", TEXT, TEXT, INTEGER).as(a -> pad(a, " ", false));
    library.define("lpad", TEXT, TEXT, INTEGER, TEXT).as(a -> pad(a, a.text(2), true));
    library.define("rpad", TEXT, TEXT, INTEGER, TEXT).as(a -> pad(a, a.text(2), false));
    library.define("quote_literal", TEXT, TEXT).as(a -> quote(a, a.text(0)));
  }

  static String lower(String text) {
    return isAscii(text)
        ? text.toLowerCase(Locale.ROOT)
        : text(text.codePoints().map(Character::toLowerCase));
  }

  private static String upper(String text) {
    return isAscii(text)
        ? text.toUpperCase(Locale.ROOT)
        : text(text.codePoints().map(Character::toUpperCase));
  }

  private static boolean isAscii(String text) {
    int all = 0;
    for (int i = 0; i < text.length(); i++) {
      all |= text.charAt(i);
    }
    return all <= Ascii.MAX;
  }

  private static String text(IntStream codePoints) {
    return codePoints
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  private static String capitalize(String text) {
    int[] points = text.codePoints().toArray();
    return text(
        IntStream.range(0, points.length)
            .map(i ->
                (i > 0 && Character.isLetterOrDigit(points[i - 1]))
                    ? Character.toLowerCase(points[i])
                    : Character.toUpperCase(points[i])));
  }

  private static String character(long point) {
    if (point <= 0
        || point > Character.MAX_CODE_POINT
        || Character.getType((int) point) == Character.SURROGATE) {
      throw new SqlException(
          point < 0 ? SqlState.INVALID_PARAMETER_VALUE : SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested character not valid for encoding: " + point);
    }
    return Character.toString((int) point);
  }

  private static long position(String text, String part) {
    int at = new TextSearch(part).in(text, 0);
    return at < 0 ? 0 : text.codePointCount(0, at) + 1L;
  }

  /** Returns the code points between two offsets, either of which may lie outside the text. */
  private static String slice(String text, long from, long to) {
    int length = Texts.length(text);
    int first = Math.clamp(from, 0, length);
    return text.substring(
        text.offsetByCodePoints(0, first),
        text.offsetByCodePoints(0, Math.clamp(to, first, length)));
  }

  /** Returns the offset at which substring(value, start, length) ends. */
  static long substringEnd(Arguments a) {
    if (a.integer(2) < 0) {
      throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }
    return a.integer(1) - 1 + a.integer(2);
  }

  private static String splitPart(String text, String delimiter, long position) {
    if (position == 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
    }
    if (delimiter.isEmpty()) {
      return Math.abs(position) == 1 ? text : "";
    }
    TextSearch search = new TextSearch(delimiter);
    long before = position > 0 ? position - 1 : search.allIn(text).count() + 1 + position;
    int from = before < 0 ? -1 : 0;
    for (long i = 0; i < before && from >= 0; i++) {
      int at = search.in(text, from);
      from = at < 0 ? -1 : at + delimiter.length();
    }
    if (from < 0) {
      return "";
    }
    int to = search.in(text, from);
    return text.substring(from, to < 0 ? text.length() : to);
  }

  private static String trim(String text, String characters, boolean leading, boolean trailing) {
    BitSet unwanted = new BitSet();
    characters.codePoints().forEach(unwanted::set);
    int from = 0;
    int to = text.length();
    while (leading && from < to && unwanted.get(text.codePointAt(from))) {
      from = text.offsetByCodePoints(from, 1);
    }
    while (trailing && from < to && unwanted.get(text.codePointBefore(to))) {
      to = text.offsetByCodePoints(to, -1);
    }
    return text.substring(from, to);
  }

  private static String pad(Arguments a, String fill, boolean left) {
    a.willMake(a.integer(1));
    String kept = slice(a.text(0), 0, a.integer(1));
    int missing = (int) Math.max(a.integer(1) - Texts.length(kept), 0);
    String padding =
        fill.isEmpty()
            ? ""
            : slice(fill.repeat(Math.ceilDiv(missing, Texts.length(fill))), 0, missing);
    return left ? padding + kept : kept + padding;
  }

  private static String replace(Arguments a, String text, String from, String to) {
    if (from.isEmpty()) {
      return text;
    }
    TextSearch search = new TextSearch(from);
    long length = text.length() + search.allIn(text).count() * (to.length() - from.length());
    a.willBuild(length);
    StringBuilder out = new StringBuilder(Math.max(0, (int) length));
    int copied = 0;
    for (int at = search.in(text, 0); at >= 0; at = search.in(text, copied)) {
      out.append(text, copied, at).append(to);
      copied = at + from.length();
    }
    return out.append(text, copied, text.length()).toString();
  }

  private static String translate(String text, String from, String to) {
    int[] sources = from.codePoints().toArray();
    int[] targets = to.codePoints().toArray();
    Map<Integer, Integer> replacements = new HashMap<>();
    for (int i = 0; i < sources.length; i++) {
      replacements.putIfAbsent(sources[i], i < targets.length ? targets[i] : -1);
    }
    return text(
        text.codePoints()
            .map(point -> replacements.getOrDefault(point, point))
            .filter(point -> point >= 0));
  }

  private static String join(Arguments a, int first, String separator) {
    List<String> parts = a.notNull(first).mapToObj(a::printed).toList();
    a.willBuild(parts.stream().mapToLong(part -> (long) part.length() + separator.length()).sum());
    return String.join(separator, parts);
  }

  private static String format(Arguments a) {
    StringBuilder out = new StringBuilder();
    Matcher item = FORMAT_ITEM.matcher(a.text(0));
    int index = 0;
    while (item.find()) {
      String kind = item.group(2);
      item.appendReplacement(out, "");
      if (kind.equals("%")) {
        out.append('%');
        continue;
      }
      if (!kind.equals("s") && !kind.equals("L")) {
        throw SqlException.unsupported("the format() specifier " + item.group());
      }
      index = item.group(1) == null ? index + 1 : Integer.parseInt(item.group(1));
      if (index >= a.count()) {
        throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "too few arguments for format()");
      }
      if (kind.equals("s")) {
        out.append(a.nullable(index) == null ? "" : a.printed(index));
      } else {
        out.append(a.nullable(index) == null ? "NULL" : quote(a, a.printed(index)));
      }
      a.willBuild(out.length());
    }
    return item.appendTail(out).toString();
  }

  private static String quote(Arguments a, String text) {
    return Texts.quote(text.contains("\\") ? "E'" : "'", text, "\\'", "'", a::willBuild);
  }

  static String checked(String text) {
    checkLength(text.length());
    return text;
  }

  static void checkLength(long length) {
    if (length > MAX_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a computed value is longer than " + (MAX_LENGTH >> 20) + " MB");
    }
  }
}
