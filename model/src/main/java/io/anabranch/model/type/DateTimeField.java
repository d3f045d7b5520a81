package io.anabranch.model.type;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** A piece of a time's text, in lower case. Its shape narrows what it can mean. */
record DateTimeField(Shape shape, String text) {
  enum Shape {
    /** Digits, with at most one point. */
    NUMBER,
    /** Digits with colons. */
    CLOCK,
    /** Pieces joined by punctuation: a date, a zone's name, or a time with its offset. */
    JOINED,
    /** Digits after a sign. */
    SIGNED,
    WORD
  }

  private static final int MAX_FIELDS = 25;
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher LETTER = CharMatcher.inRange('a', 'z');
  private static final CharMatcher SPACE = CharMatcher.anyOf(" \t\n\r\f\013");
  private static final CharMatcher GAP = CharMatcher.inRange('!', '~').or(SPACE);
  private static final CharMatcher IN_CLOCK = DIGIT.or(CharMatcher.anyOf(":."));
  private static final CharMatcher IN_SIGNED = DIGIT.or(CharMatcher.anyOf(":.-"));
  private static final CharMatcher IN_NAME = DIGIT.or(LETTER).or(CharMatcher.anyOf("+-/_.:"));

  /**
   * Splits text where PostgreSQL does, or returns nothing if it is too long or has a stray
   * character.
   *
   * @param isKeyword says which words end before a digit, where others go on as a zone's name
   * @param room the most characters in all fields, counting one more for each
   */
  static Optional<List<DateTimeField>> split(String text, Predicate<String> isKeyword, int room) {
    Scanner in = new Scanner(Ascii.toLowerCase(text), isKeyword);
    List<DateTimeField> fields = new ArrayList<>();
    while (in.at < text.length()) {
      int start = in.at;
      Optional<Shape> shape = in.field();
      if (shape.isPresent()) {
        String field = SPACE.removeFrom(in.text.substring(start, in.at));
        fields.add(new DateTimeField(shape.get(), field));
        room -= field.length() + 1;
      } else if (in.at > start || !in.take(GAP)) {
        return Optional.empty();
      }
      if (room < 0 || fields.size() > MAX_FIELDS) {
        return Optional.empty();
      }
    }
    return Optional.of(fields);
  }

  private static final class Scanner {
    private final String text;
    private final Predicate<String> isKeyword;
    private int at;

    Scanner(String text, Predicate<String> isKeyword) {
      this.text = text;
      this.isKeyword = isKeyword;
    }

    Optional<Shape> field() {
      int start = at;
      if (takeAll(DIGIT)) {
        return Optional.of(afterDigits());
      }
      if (takeAll(LETTER)) {
        return Optional.of(afterWord(text.substring(start, at)));
      }
      if (peek() == '.') {
        at++;
        return Optional.of(rest(DIGIT, Shape.NUMBER));
      }
      if (peek() == '+' || peek() == '-') {
        at++;
        takeAll(SPACE);
        if (take(DIGIT)) {
          return Optional.of(rest(IN_SIGNED, Shape.SIGNED));
        }
        return takeAll(LETTER) ? Optional.of(Shape.WORD) : Optional.empty();
      }
      return Optional.empty();
    }

    private Shape afterDigits() {
      if (peek() == ':') {
        return rest(IN_CLOCK, Shape.CLOCK);
      }
      if (!atJoint()) {
        return Shape.NUMBER;
      }
      char joint = text.charAt(at++);
      if (!takeAll(DIGIT)) {
        return rest(DIGIT.or(LETTER).or(CharMatcher.is(joint)), Shape.JOINED);
      }
      if (peek() == joint) {
        return rest(DIGIT.or(CharMatcher.is(joint)), Shape.JOINED);
      }
      return joint == '.' ? Shape.NUMBER : Shape.JOINED;
    }

    private Shape afterWord(String word) {
      return atJoint() || ((peek() == '+' || DIGIT.matches(peek())) && !isKeyword.test(word))
          ? rest(IN_NAME, Shape.JOINED)
          : Shape.WORD;
    }

    private boolean atJoint() {
      return peek() == '-' || peek() == '/' || peek() == '.';
    }

    private Shape rest(CharMatcher wanted, Shape shape) {
      takeAll(wanted);
      return shape;
    }

    private char peek() {
      return at < text.length() ? text.charAt(at) : 0;
    }

    boolean take(CharMatcher wanted) {
      boolean found = wanted.matches(peek());
      at += found ? 1 : 0;
      return found;
    }

    private boolean takeAll(CharMatcher wanted) {
      int start = at;
      while (wanted.matches(peek())) {
        at++;
      }
      return at > start;
    }
  }
}
