package io.anabranch.model.regex;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.regex.Syntax.Anchor;
import io.anabranch.model.regex.Syntax.Piece;
import io.anabranch.model.regex.Syntax.Preference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Reads PostgreSQL's advanced regular expressions, without back-references and lookaround. */
final class RegexParser {
  private static final int MAX_LENGTH = 4096;
  private static final int MAX_DEPTH = 100;
  private static final int MAX_COUNT = 255;

  private final String source;
  private boolean ignoreCase;
  private int at;
  private int groups;

  RegexParser(String source, boolean ignoreCase) {
    this.source = source;
    this.ignoreCase = ignoreCase;
  }

  Syntax parse() {
    if (source.length() > MAX_LENGTH) {
      throw tooComplex();
    }
    if (source.startsWith("***")) {
      throw unsupported("***");
    }
    if (take("(?i)")) {
      ignoreCase = true;
    } else if (take("(?c)")) {
      ignoreCase = false;
    } else if (sees("(?") && source.length() > 2 && Character.isLetter(source.charAt(2))) {
      throw unsupported("an option other than (?i) or (?c)");
    }
    Syntax whole = choice(0);
    if (at < source.length()) {
      throw invalid("parentheses () not balanced");
    }
    return whole;
  }

  int groupCount() {
    return groups;
  }

  private Syntax choice(int depth) {
    if (depth > MAX_DEPTH) {
      throw tooComplex();
    }
    List<Syntax> alternatives = new ArrayList<>();
    do {
      List<Piece> pieces = new ArrayList<>();
      while (at < source.length() && !sees("|") && !sees(")")) {
        Anchor anchor = anchor();
        pieces.add(anchor != null ? Piece.once(anchor) : quantified(atom(depth)));
      }
      alternatives.add(new Syntax.Sequence(pieces));
    } while (take("|"));
    return alternatives.size() == 1 ? alternatives.getFirst() : new Syntax.Choice(alternatives);
  }

  private @Nullable Anchor anchor() {
    if (take("^") || take("\\A")) {
      return Anchor.TEXT_START;
    } else if (take("$") || take("\\Z")) {
      return Anchor.TEXT_END;
    } else if (take("\\m") || take("[[:<:]]")) {
      return Anchor.WORD_START;
    } else if (take("\\M") || take("[[:>:]]")) {
      return Anchor.WORD_END;
    } else if (take("\\y")) {
      return Anchor.WORD_EDGE;
    }
    return take("\\Y") ? Anchor.NO_WORD_EDGE : null;
  }

  private Syntax atom(int depth) {
    for (String opening : List.of("(?=", "(?!", "(?<=", "(?<!", "(?#")) {
      if (sees(opening)) {
        throw unsupported(opening);
      }
    }
    if (sees("*") || sees("+") || sees("?") || seesCount()) {
      throw invalid("quantifier operand invalid");
    }
    if (take("(")) {
      int number = take("?:") ? 0 : ++groups;
      Syntax inside = choice(depth + 1);
      if (!take(")")) {
        throw invalid("parentheses () not balanced");
      }
      return number == 0 ? inside : new Syntax.Group(number, inside);
    }
    if (take(".")) {
      return new Syntax.OneOf(_ -> true);
    }
    IntPredicate set = take("[") ? brackets() : classEscape();
    if (set != null) {
      return new Syntax.OneOf(set);
    }
    int only = character();
    return new Syntax.OneOf(range(only, only));
  }

  private Piece quantified(Syntax atom) {
    if (take("*")) {
      return new Piece(atom, 0, Piece.UNBOUNDED, preference());
    } else if (take("+")) {
      return new Piece(atom, 1, Piece.UNBOUNDED, preference());
    } else if (take("?")) {
      return new Piece(atom, 0, 1, preference());
    } else if (!seesCount()) {
      return Piece.once(atom);
    }
    at++;
    int min = count();
    boolean isRange = take(",");
    int max = !isRange ? min : sees("}") ? Piece.UNBOUNDED : count();
    if (!take("}") || min > max) {
      throw invalid("invalid repetition count(s)");
    }
    Preference preference = preference();
    return new Piece(atom, min, max, isRange ? preference : Preference.NONE);
  }

  private Preference preference() {
    return take("?") ? Preference.SHORTEST : Preference.LONGEST;
  }

  /** A brace that no digit follows is an ordinary character. */
  private boolean seesCount() {
    return sees("{") && at + 1 < source.length() && CharacterClasses.isDigit(source.charAt(at + 1));
  }

  private int count() {
    long count = number(10, 1, MAX_LENGTH);
    if (count < 0 || count > MAX_COUNT) {
      throw invalid("invalid repetition count(s)");
    }
    return (int) count;
  }

  private IntPredicate brackets() {
    boolean negated = take("^");
    List<IntPredicate> members = new ArrayList<>();
    do {
      if (at == source.length()) {
        throw invalid("brackets [] not balanced");
      }
      members.add(member());
      if (seesRange()) {
        throw invalid("invalid character range");
      }
    } while (!take("]"));
    return c -> {
      for (IntPredicate member : members) {
        if (member.test(c)) {
          return !negated;
        }
      }
      return negated;
    };
  }

  private IntPredicate member() {
    if (take("[:")) {
      int end = source.indexOf(":]", at);
      String name = end < 0 ? "" : source.substring(at, end);
      at = end + 2;
      return CharacterClasses.named(name, ignoreCase)
          .orElseThrow(() -> invalid("invalid character class"));
    }
    IntPredicate set = classEscape();
    if (set != null) {
      return set;
    }
    int first = rangeEnd();
    int last = seesRange() && take("-") ? rangeEnd() : first;
    if (first > last) {
      throw invalid("invalid character range");
    }
    return range(first, last);
  }

  private boolean seesRange() {
    return sees("-") && !sees("-]") && at + 1 < source.length();
  }

  private int rangeEnd() {
    if (sees("[.") || sees("[=")) {
      throw unsupported("a collating element");
    }
    if (sees("[:")) {
      throw invalid("invalid character range");
    }
    return character();
  }

  private IntPredicate range(int first, int last) {
    IntPredicate exact = c -> c >= first && c <= last;
    if (!ignoreCase) {
      return exact;
    }
    // Cases do not pair off: the upper case of the long s is S, whose lower case is s.
    return c ->
        exact.test(c)
            || isCaseOf(c, Character.toLowerCase(c), exact)
            || isCaseOf(c, Character.toUpperCase(c), exact)
            || (first == last && isCaseOf(c, first, exact));
  }

  private static boolean isCaseOf(int c, int written, IntPredicate range) {
    return range.test(written)
        && (Character.toLowerCase(written) == c || Character.toUpperCase(written) == c);
  }

  private @Nullable IntPredicate classEscape() {
    if (!sees("\\") || at + 1 == source.length()) {
      return null;
    }
    char letter = source.charAt(at + 1);
    IntPredicate set =
        switch (letter) {
          case 'd', 'D' -> CharacterClasses::isDigit;
          case 's', 'S' -> CharacterClasses::isSpace;
          case 'w', 'W' -> CharacterClasses::isWord;
          default -> null;
        };
    if (set == null) {
      return null;
    }
    at += 2;
    return Character.isUpperCase(letter) ? set.negate() : set;
  }

  /** Reads one character, written as itself or as an escape. */
  private int character() {
    if (!take("\\")) {
      return next();
    }
    int letter = next();
    long escaped =
        switch (letter) {
          case 'a' -> 7;
          case 'b' -> '\b';
          case 'B' -> '\\';
          case 'c' -> next() & 0x1F;
          case 'e' -> 0x1B;
          case 'f' -> '\f';
          case 'n' -> '\n';
          case 'r' -> '\r';
          case 't' -> '\t';
          case 'v' -> 0x0B;
          case 'u' -> number(16, 4, 4);
          case 'U' -> number(16, 8, 8);
          case 'x' -> number(16, 1, MAX_COUNT);
          case '0' -> number(8, 0, 2);
          case '1', '2', '3', '4', '5', '6', '7', '8', '9' ->
              throw unsupported("\\" + (char) letter);
          default -> letter < 0x80 && Character.isLetter(letter) ? -1 : letter;
        };
    if (escaped < 0 || escaped >= Integer.MAX_VALUE) {
      throw invalid("invalid escape \\ sequence");
    }
    return (int) escaped;
  }

  /** Returns -1 if there are too few digits, and at most the largest int. */
  private long number(int radix, int fewest, int most) {
    long value = 0;
    int digits = 0;
    while (digits < most
        && at < source.length()
        && source.charAt(at) < 0x80
        && Character.digit(source.charAt(at), radix) >= 0) {
      value = Math.min(value * radix + Character.digit(next(), radix), Integer.MAX_VALUE);
      digits++;
    }
    return digits < fewest ? -1 : value;
  }

  private int next() {
    if (at == source.length()) {
      throw invalid("invalid escape \\ sequence");
    }
    int c = source.codePointAt(at);
    at += Character.charCount(c);
    return c;
  }

  private boolean sees(String text) {
    return source.startsWith(text, at);
  }

  private boolean take(String text) {
    boolean seen = sees(text);
    at += seen ? text.length() : 0;
    return seen;
  }

  private static SqlException unsupported(String what) {
    return SqlException.unsupported(what + " in a regular expression");
  }

  static SqlException tooComplex() {
    return invalid("regular expression is too complex");
  }

  private static SqlException invalid(String why) {
    return new SqlException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + why);
  }
}
