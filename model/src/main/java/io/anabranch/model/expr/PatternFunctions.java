package io.anabranch.model.expr;

import static io.anabranch.model.type.Type.Kind.BOOLEAN;
import static io.anabranch.model.type.Type.Kind.CHAR;
import static io.anabranch.model.type.Type.Kind.TEXT;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.regex.Regex;
import io.anabranch.model.regex.Search;
import io.anabranch.model.type.Texts;
import io.anabranch.model.type.Type.Kind;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * LIKE and regular expressions. Both run without backtracking blow-ups, since shards evaluate them
 * while applying commits. The price is that back-references and lookaround are refused.
 */
final class PatternFunctions {
  private static final int MAX_LIKE_STEPS = 100_000_000;

  private static final Predicate<List<Expr>> MATCHES_DIFFER =
      Revisions.whenArgument(1, String.class, Regex::differsInRe2);

  /** RE2 gives a group the first alternative that fits, and PostgreSQL the longest. */
  private static final Predicate<List<Expr>> GROUPS_DIFFER =
      Revisions.whenArgument(
          1, String.class, pattern -> pattern.contains("(") || Regex.differsInRe2(pattern));

  private PatternFunctions() {}

  static void defineIn(Library library) {
    // A char(n) keeps its padding when it is matched, unlike when it is cast to text.
    for (Kind subject : List.of(TEXT, CHAR)) {
      library.define("~~", BOOLEAN, subject, TEXT).as(a -> like(a, a.text(0), a.text(1)));
      library
          .define("~~*", BOOLEAN, subject, TEXT)
          .as(a -> like(a, TextFunctions.lower(a.text(0)), TextFunctions.lower(a.text(1))));
      library.define("~", BOOLEAN, subject, TEXT).revised(MATCHES_DIFFER).as(a -> matches(a, ""));
      library.define("~*", BOOLEAN, subject, TEXT).revised(_ -> true).as(a -> matches(a, "i"));
    }
    library.define("like_escape", TEXT, TEXT, TEXT).as(a -> withBackslashes(a.text(0), a.text(1)));
    library
        .define("regexp_like", BOOLEAN, TEXT, TEXT)
        .revised(MATCHES_DIFFER)
        .as(a -> matches(a, ""));
    library
        .define("regexp_like", BOOLEAN, TEXT, TEXT, TEXT)
        .revised(MATCHES_DIFFER.or(whenIgnoringCase(2)))
        .as(a -> matches(a, a.text(2)));
    library
        .define("regexp_substr", TEXT, TEXT, TEXT)
        .revised(MATCHES_DIFFER)
        .as(a -> firstMatch(a, 0));
    library.define("substring", TEXT, TEXT, TEXT).revised(GROUPS_DIFFER).as(a -> firstMatch(a, 1));
    library
        .define("regexp_replace", TEXT, TEXT, TEXT, TEXT)
        .revised(GROUPS_DIFFER)
        .as(a -> replace(a, ""));
    library
        .define("regexp_replace", TEXT, TEXT, TEXT, TEXT, TEXT)
        .revised(GROUPS_DIFFER.or(whenIgnoringCase(3)))
        .as(a -> replace(a, a.text(3)));
  }

  /** RE2 takes more characters for cases of one letter, such as k and the Kelvin sign. */
  private static Predicate<List<Expr>> whenIgnoringCase(int flagsAt) {
    return Revisions.whenArgument(flagsAt, String.class, flags -> flags.contains("i"));
  }

  /**
   * On a mismatch only the last % needs to take more, which bounds the work by length times length.
   */
  private static boolean like(Arguments a, String text, String pattern) {
    int at = 0;
    int next = 0;
    int afterPercent = -1;
    int retryAt = 0;
    for (int steps = 0; at < text.length(); steps++) {
      if (steps > MAX_LIKE_STEPS) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED, "the LIKE pattern takes too many steps on this text");
      }
      int symbol = next < pattern.length() ? pattern.codePointAt(next) : -1;
      boolean escaped = symbol == '\\';
      if (escaped && next + 1 == pattern.length()) {
        throw new SqlException(
            SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
      }
      if (symbol == '%') {
        afterPercent = ++next;
        retryAt = at;
      } else if (symbol == '_'
          || (escaped ? pattern.codePointAt(next + 1) : symbol) == text.codePointAt(at)) {
        at = text.offsetByCodePoints(at, 1);
        next = pattern.offsetByCodePoints(next, escaped ? 2 : 1);
      } else if (afterPercent >= 0) {
        a.take(at - retryAt);
        retryAt = text.offsetByCodePoints(retryAt, 1);
        at = retryAt;
        next = afterPercent;
      } else {
        return false;
      }
    }
    return pattern.substring(next).chars().allMatch(c -> c == '%');
  }

  /** Rewrites a LIKE pattern with its own ESCAPE character to use the backslash. */
  private static String withBackslashes(String pattern, String escape) {
    if (Texts.length(escape) > 1) {
      throw new SqlException(
          SqlState.INVALID_ESCAPE_SEQUENCE,
          "invalid escape string",
          null,
          "Escape string must be empty or one character.");
    }
    StringBuilder out = new StringBuilder();
    boolean escaping = false;
    for (int point : pattern.codePoints().toArray()) {
      boolean escaped = escaping;
      escaping = !escaped && escape.indexOf(point) >= 0;
      out.append(
          escaping ? "\\" : (point == '\\' && !escaped) ? "\\\\" : Character.toString(point));
    }
    return out.toString();
  }

  private static boolean matches(Arguments a, String flags) {
    return Regex.of(a.text(1), flags, a.revised()).search(a.text(0), a::take).find(0);
  }

  private static @Nullable String firstMatch(Arguments a, int group) {
    Search match = Regex.of(a.text(1), "", a.revised()).search(a.text(0), a::take);
    return match.find(0) ? match.group(Math.min(group, match.groupCount())) : null;
  }

  private static String replace(Arguments a, String flags) {
    Search match =
        Regex.of(a.text(1), flags.replace("g", ""), a.revised()).search(a.text(0), a::take);
    StringBuilder out = new StringBuilder();
    int copied = 0;
    int from = 0;
    while (from <= a.text(0).length() && match.find(from)) {
      a.take(a.text(2).length());
      appendReplacement(a, out.append(a.text(0), copied, match.start()), a.text(2), match);
      copied = match.end();
      if (!flags.contains("g")) {
        break;
      }
      // After an empty match, step over a whole code point and not half of one.
      from =
          match.start() < copied
              ? copied
              : copied == a.text(0).length() ? copied + 1 : a.text(0).offsetByCodePoints(copied, 1);
    }
    return out.append(a.text(0), copied, a.text(0).length()).toString();
  }

  private static void appendReplacement(
      Arguments a, StringBuilder out, String replacement, Search match) {
    for (int i = 0; i < replacement.length(); i++) {
      int group =
          (replacement.charAt(i) == '\\' && i + 1 < replacement.length())
              ? "&123456789".indexOf(replacement.charAt(i + 1))
              : -1;
      if (group >= 0) {
        out.append(
            group > match.groupCount() ? "" : Objects.requireNonNullElse(match.group(group), ""));
        i++;
      } else {
        out.append(replacement.charAt(i));
        i += replacement.startsWith("\\\\", i) ? 1 : 0;
      }
      a.willBuild(out.length());
    }
  }
}
