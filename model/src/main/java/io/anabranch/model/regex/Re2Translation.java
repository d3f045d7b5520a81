package io.anabranch.model.regex;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A regular expression translated for RE2. Stored expressions depend on exactly these results, so
 * they must never be corrected. A new expression comes here only if they are PostgreSQL's too.
 */
final class Re2Translation {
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

  /** RE2 finds a pattern's fixed start faster in a string, so a short one is counted at once. */
  private static final int SHORT_TEXT = 4096;

  /** A text that reports each character that is read. */
  private record CountedText(String text, long stepsPerCharacter, LongConsumer steps)
      implements CharSequence {
    @Override
    public char charAt(int index) {
      steps.accept(stepsPerCharacter);
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }

  private final Pattern pattern;

  Re2Translation(String source, boolean ignoreCase) {
    String translated = translate(source);
    boolean lazy = Stream.of("*?", "+?", "??", "}?").anyMatch(translated::contains);
    int flags = (ignoreCase ? Pattern.CASE_INSENSITIVE : 0) | (lazy ? 0 : Pattern.LONGEST_MATCH);
    try {
      pattern = Pattern.compile(translated, Pattern.DOTALL | flags);
    } catch (PatternSyntaxException e) {
      throw new SqlException(
          SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + e.getDescription());
    }
  }

  Search search(String text, LongConsumer steps) {
    // RE2 does not tell how many of its states are active, so a share of them is assumed.
    long stepsPerCharacter = 1L + pattern.programSize() / 8;
    boolean isShort = text.length() <= SHORT_TEXT;
    steps.accept(isShort ? stepsPerCharacter * text.length() : 0);
    Matcher matcher =
        pattern.matcher(isShort ? text : new CountedText(text, stepsPerCharacter, steps));
    return new Search() {
      @Override
      public boolean find(int from) {
        return matcher.find(from);
      }

      @Override
      public int start() {
        return matcher.start();
      }

      @Override
      public int end() {
        return matcher.end();
      }

      @Override
      public int groupCount() {
        return matcher.groupCount();
      }

      @Override
      public @Nullable String group(int number) {
        return matcher.group(number);
      }
    };
  }

  private static String translate(String source) {
    // Counted repeats are expanded, so nested ones multiply the size of the compiled program.
    double repeats =
        GROUP_REPEAT
            .matcher(source)
            .results()
            .mapToDouble(repeat -> Math.max(1, Integer.parseInt(repeat.group(1))))
            .reduce(source.length(), (product, count) -> product * count);
    if (source.length() > MAX_PATTERN_LENGTH || repeats > MAX_REPEAT_PRODUCT) {
      throw RegexParser.tooComplex();
    }

    return ESCAPE
        .matcher(source)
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
