package io.anabranch.model.regex;

import java.util.List;
import java.util.function.IntPredicate;

/** A regular expression as it was written. */
sealed interface Syntax {
  /** One character out of a set. */
  record OneOf(IntPredicate set) implements Syntax {}

  /** Pieces that follow each other. */
  record Sequence(List<Piece> pieces) implements Syntax {}

  /** Two or more alternatives. */
  record Choice(List<Syntax> alternatives) implements Syntax {}

  /** Parentheses that capture, numbered from 1. */
  record Group(int number, Syntax inside) implements Syntax {}

  /** A condition on a place between characters. */
  enum Anchor implements Syntax {
    TEXT_START,
    TEXT_END,
    WORD_START,
    WORD_END,
    WORD_EDGE,
    NO_WORD_EDGE;

    boolean holds(String text, int at) {
      return switch (this) {
        case TEXT_START -> at == 0;
        case TEXT_END -> at == text.length();
        case WORD_START -> !wordBefore(text, at) && wordAfter(text, at);
        case WORD_END -> wordBefore(text, at) && !wordAfter(text, at);
        case WORD_EDGE -> wordBefore(text, at) != wordAfter(text, at);
        case NO_WORD_EDGE -> wordBefore(text, at) == wordAfter(text, at);
      };
    }

    private static boolean wordBefore(String text, int at) {
      return at > 0 && CharacterClasses.isWord(text.codePointBefore(at));
    }

    private static boolean wordAfter(String text, int at) {
      return at < text.length() && CharacterClasses.isWord(text.codePointAt(at));
    }
  }

  /** How much a part would like to match. One of a fixed length has no wish. */
  enum Preference {
    NONE,
    LONGEST,
    SHORTEST;

    Preference orElse(Preference other) {
      return this == NONE ? other : this;
    }

    boolean opposes(Preference other) {
      return this != NONE && other != NONE && this != other;
    }
  }

  /** An atom with its quantifier, which is {1} if none was written. */
  record Piece(Syntax atom, int min, int max, Preference preference) {
    static final int UNBOUNDED = Integer.MAX_VALUE;

    static Piece once(Syntax atom) {
      return new Piece(atom, 1, 1, Preference.NONE);
    }
  }
}
