package io.anabranch.cli;

import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Keeps a statement from moving a terminal's cursor, and keeps the values of its strings. */
final class PlainSql {
  private static final Pattern HIDDEN =
      Pattern.compile("[\\p{Cc}\\x{2028}-\\x{202E}\\x{2066}-\\x{2069}&&[^\\t\\n]]");

  /** The strings, and all else in which a quote may stand. */
  private static final Pattern QUOTED =
      Pattern.compile(
          "--[^\\r\\n]*+|/\\*.*?\\*/|\"[^\"]*+\"|(?<escaped>[eE]'(?:[^'\\\\]++|''|\\\\.)*+')"
              + "|'(?<plain>(?:[^']++|'')*+)'|(?<tag>\\$\\w*+\\$)(?<raw>.*?)\\k<tag>|\\w[\\w$]*+",
          Pattern.DOTALL);

  private PlainSql() {}

  static String of(String sql) {
    String escaped =
        QUOTED.matcher(sql).replaceAll(part -> Matcher.quoteReplacement(spelled(part, sql)));
    return HIDDEN.matcher(escaped.lines().collect(Collectors.joining("\n"))).replaceAll("?");
  }

  private static String spelled(MatchResult part, String sql) {
    if (!HIDDEN.matcher(part.group()).find()) {
      return part.group();
    }
    String raw = part.group("raw");
    String text = raw == null ? part.group("plain") : raw.replace("'", "''");
    if (text != null) {
      boolean followsWord =
          part.start() > 0 && Character.isJavaIdentifierPart(sql.charAt(part.start() - 1));
      return (followsWord ? " " : "") + withEscapes("E'" + text.replace("\\", "\\\\") + "'");
    }
    return part.group("escaped") == null ? part.group() : withEscapes(part.group());
  }

  private static String withEscapes(String string) {
    return HIDDEN
        .matcher(string)
        .replaceAll(found -> "\\\\u%04x".formatted((int) found.group().charAt(0)));
  }
}
