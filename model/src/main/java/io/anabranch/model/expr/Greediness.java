package io.anabranch.model.expr;

import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Whether a regular expression wants its longest or its shortest match. In PostgreSQL the first
 * quantifier decides that for the whole pattern, and the others only share out what was matched. In
 * RE2 each decides for itself.
 */
enum Greediness {
  LONGEST,
  SHORTEST;

  private static final Pattern TOKEN =
      Pattern.compile(
          "\\\\[pP]\\{\\w+}|\\\\.|\\[\\^?]?(?:\\[:\\w+:]|\\\\.|[^]])*+]|\\(\\??|[)|]"
              + "|(?<repeat>[*+?]|\\{\\d+,\\d*})(?<lazy>\\?)?|\\{\\d+}\\??");

  static Greediness of(String pattern) {
    Greediness first = null;
    int depth = 0;
    // How many of the groups around the first quantifier are still open.
    int around = Integer.MAX_VALUE;
    for (Matcher token = TOKEN.matcher(pattern); token.find(); ) {
      switch (token.group().charAt(0)) {
        case '(' -> depth++;
        case ')' -> around = Math.min(around, first == null ? Integer.MAX_VALUE : depth - 1);
        case '|' -> {
          if (depth <= around) {
            return LONGEST;
          }
        }
        default -> {
          if (first == null && token.group("repeat") != null) {
            first = token.group("lazy") == null ? LONGEST : SHORTEST;
            around = depth;
          }
        }
      }
      depth -= token.group().equals(")") ? 1 : 0;
    }
    return first == null ? LONGEST : first;
  }

  /** Returns the pattern with every quantifier made lazy. */
  static String allLazy(String pattern) {
    return TOKEN.matcher(pattern).replaceAll(token -> Matcher.quoteReplacement(lazy(token)));
  }

  private static String lazy(MatchResult token) {
    return token.group("repeat") == null ? token.group() : token.group("repeat") + "?";
  }
}
