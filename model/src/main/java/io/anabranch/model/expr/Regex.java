package io.anabranch.model.expr;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One of PostgreSQL's regular expressions, translated for RE2. */
final class Regex {
  private static final int CACHED_PATTERNS = 256;
  private static final int MAX_PATTERN_LENGTH = 4096;
  private static final int MAX_REPEAT_PRODUCT = 100_000;
  private static final java.util.regex.Pattern UNSUPPORTED =
      java.util.regex.Pattern.compile("\\\\[1-9bBmM]|\\(\\?<?[=!]");
  private static final java.util.regex.Pattern ESCAPE =
      java.util.regex.Pattern.compile("\\\\.|\\(\\?<?[=!]|\\[\\^?]?(?:\\[:\\w+:]|\\\\.|[^]])*+]");

  /** RE2's classes are ASCII only, and PostgreSQL's are not. */
  private static final String WORD = "\\pL\\p{Nd}_";

  private static final Map<String, String> CLASSES =
      Map.of(
          "\\w",
          WORD,
          "[:word:]",
          WORD,
          "[:alpha:]",
          "\\pL",
          "[:alnum:]",
          "\\pL\\p{Nd}",
          "[:upper:]",
          "\\p{Lu}",
          "[:lower:]",
          "\\p{Ll}");
  private static final java.util.regex.Pattern GROUP_REPEAT =
      java.util.regex.Pattern.compile("\\)\\{(?:\\d*,)?(\\d{1,9}),?}");

  private static final Cache<Key, Regex> COMPILED =
      CacheBuilder.newBuilder().maximumSize(CACHED_PATTERNS).build();

  private record Key(String source, boolean ignoreCase, boolean revised) {}

  /** Finds where a match starts and ends. */
  private final Pattern whole;

  /** Shares a match out among the groups, where the first pattern would do that otherwise. */
  private final @Nullable Pattern parts;

  private Regex(Key key) {
    String source = inRe2(key);
    int flags = Pattern.DOTALL | (key.ignoreCase() ? Pattern.CASE_INSENSITIVE : 0);
    boolean shortest =
        key.revised() ? Greediness.of(source) == Greediness.SHORTEST : mayBeLazy(source);
    String lazy = shortest && key.revised() ? Greediness.allLazy(source) : source;
    try {
      parts = lazy.equals(source) ? null : Pattern.compile(source, flags);
      whole = Pattern.compile(lazy, flags | (shortest ? 0 : Pattern.LONGEST_MATCH));
    } catch (PatternSyntaxException e) {
      throw new SqlException(
          SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + e.getDescription());
    }
  }

  /**
   * Compiles a pattern, or finds it among the recent ones.
   *
   * @param revised whether {@link Greediness} applies; see {@link Revisions}
   */
  static Regex of(String source, String flags, boolean revised) {
    if (!flags.chars().allMatch(flag -> flag == 'i' || flag == 'c')) {
      throw SqlException.unsupported("the regular expression option \"" + flags + "\"");
    }
    Key key = new Key(source, flags.endsWith("i"), revised);
    Regex regex = COMPILED.getIfPresent(key);
    if (regex == null) {
      regex = new Regex(key);
      COMPILED.put(key, regex);
    }
    return regex;
  }

  static boolean mayBeLazy(String source) {
    return Stream.of("*?", "+?", "??", "}?").anyMatch(source::contains);
  }

  Matcher matcher(String text) {
    return whole.matcher(text);
  }

  /** Returns the matcher that holds the groups of a match that was just found. */
  Matcher groups(Matcher found) {
    Matcher groups =
        parts == null || found.groupCount() == 0 ? found : parts.matcher(found.group());
    return groups.equals(found) || groups.matches() ? groups : found;
  }

  private static String inRe2(Key regex) {
    // Counted repeats are expanded, so nested ones multiply the size of the compiled program.
    double repeats =
        GROUP_REPEAT
            .matcher(regex.source())
            .results()
            .mapToDouble(repeat -> Math.max(1, Integer.parseInt(repeat.group(1))))
            .reduce(regex.source().length(), (product, count) -> product * count);
    if (regex.source().length() > MAX_PATTERN_LENGTH || repeats > MAX_REPEAT_PRODUCT) {
      throw new SqlException(
          SqlState.INVALID_REGULAR_EXPRESSION,
          "invalid regular expression: regular expression is too complex");
    }

    return ESCAPE
        .matcher(regex.source())
        .replaceAll(escape -> java.util.regex.Matcher.quoteReplacement(inRe2(escape.group())));
  }

  private static String inRe2(String escape) {
    if (UNSUPPORTED.matcher(escape).matches()) {
      throw SqlException.unsupported(escape + " in a regular expression");
    }
    if (escape.startsWith("[")) {
      for (var named : CLASSES.entrySet()) {
        escape = escape.replace(named.getKey(), named.getValue());
      }
    }
    return switch (escape) {
      case "\\w" -> "[" + WORD + "]";
      case "\\W" -> "[^" + WORD + "]";
      case "\\y" -> "\\b";
      case "\\Y" -> "\\B";
      case "\\Z" -> "\\z";
      default -> escape;
    };
  }
}
