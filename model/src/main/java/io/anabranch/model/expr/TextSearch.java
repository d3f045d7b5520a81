package io.anabranch.model.expr;

import java.util.stream.IntStream;

/** Finds a text in others, in time that grows with their lengths and not with the product. */
final class TextSearch {
  /** Up to this length, comparing afresh at each place costs less than keeping a table. */
  private static final int SHORT = 32;

  private final String part;

  /** For each start of the part, the longest shorter start that it ends with (Knuth and Pratt). */
  private final int[] overlaps;

  TextSearch(String part) {
    this.part = part;
    overlaps = new int[part.length() <= SHORT ? 0 : part.length()];
    for (int i = 1; i < overlaps.length; i++) {
      overlaps[i] = extend(overlaps[i - 1], part.charAt(i));
    }
  }

  /** Returns the first place, from the given one on, where the part stands, or -1. */
  int in(String text, int from) {
    if (part.length() <= SHORT) {
      return text.indexOf(part, from);
    }
    for (int at = from, matched = 0; at < text.length(); at++) {
      matched = extend(matched, text.charAt(at));
      if (matched == part.length()) {
        return at + 1 - matched;
      }
    }
    return -1;
  }

  /** Returns the places of a part that is not empty, from left to right and without overlap. */
  IntStream allIn(String text) {
    return IntStream.iterate(in(text, 0), at -> at >= 0, at -> in(text, at + part.length()));
  }

  private int extend(int matched, char next) {
    int length = matched;
    while (length > 0 && part.charAt(length) != next) {
      length = overlaps[length - 1];
    }
    return part.charAt(length) == next ? length + 1 : 0;
  }
}
