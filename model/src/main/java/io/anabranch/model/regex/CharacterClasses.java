package io.anabranch.model.regex;

import java.util.Optional;
import java.util.function.IntPredicate;

/** The named sets of characters, as PostgreSQL has them in the C.UTF-8 locale. */
final class CharacterClasses {
  private CharacterClasses() {}

  static Optional<IntPredicate> named(String name, boolean ignoreCase) {
    return Optional.ofNullable(
        switch (name) {
          case "alnum" -> CharacterClasses::isLetterOrDigit;
          case "alpha" -> CharacterClasses::isLetter;
          case "ascii" -> c -> c < 0x80;
          case "blank" -> c -> c == ' ' || c == '\t';
          case "cntrl" -> Character::isISOControl;
          case "digit" -> CharacterClasses::isDigit;
          case "graph" -> c -> isPrinted(c) && !isSpace(c);
          case "lower" ->
              ignoreCase
                  ? CharacterClasses::isLetter
                  : c -> Character.isLowerCase(c) || Character.toUpperCase(c) != c;
          case "print" -> CharacterClasses::isPrinted;
          case "punct" -> c -> isPrinted(c) && !isSpace(c) && !isLetterOrDigit(c);
          case "space" -> CharacterClasses::isSpace;
          case "upper" ->
              ignoreCase
                  ? CharacterClasses::isLetter
                  : c -> Character.isUpperCase(c) || Character.toLowerCase(c) != c;
          case "word" -> CharacterClasses::isWord;
          case "xdigit" -> c -> c < 0x80 && Character.digit(c, 16) >= 0;
          default -> null;
        });
  }

  static boolean isWord(int c) {
    return c == '_' || isLetterOrDigit(c);
  }

  static boolean isDigit(int c) {
    return c >= '0' && c <= '9';
  }

  static boolean isSpace(int c) {
    return c < ' ' ? c >= '\t' && c <= '\r' : Character.isWhitespace(c);
  }

  private static boolean isLetterOrDigit(int c) {
    return Character.isAlphabetic(c) || Character.isDigit(c);
  }

  /** The digits of other scripts count as letters. */
  private static boolean isLetter(int c) {
    return isLetterOrDigit(c) && !isDigit(c);
  }

  private static boolean isPrinted(int c) {
    return switch (Character.getType(c)) {
      case Character.CONTROL,
          Character.UNASSIGNED,
          Character.LINE_SEPARATOR,
          Character.PARAGRAPH_SEPARATOR ->
          false;
      default -> true;
    };
  }
}
