package io.anabranch.model.type;

import com.google.common.base.CharMatcher;

/**
 * A number of JSON as it is written, read in no more time than its text's length.
 *
 * @param digits all of them but the leading zeros
 * @param scale how many of those follow the point, or if negative, how many zeros follow them
 */
record WrittenNumber(boolean negative, String digits, int scale) {
  private static final CharMatcher ZERO = CharMatcher.is('0');

  /** Reads a valid number. Throws {@link NumberFormatException} if its exponent has no end. */
  static WrittenNumber read(String text) {
    boolean negative = text.charAt(0) == '-';
    int letter = Math.max(text.indexOf('e'), text.indexOf('E'));
    int end = letter < 0 ? text.length() : letter;
    int point = text.indexOf('.');
    long scale =
        (point < 0 ? 0 : end - point - 1)
            - (letter < 0 ? 0 : Long.parseLong(text.substring(letter + 1)));
    if (scale != (int) scale) {
      throw new NumberFormatException("the exponent is out of range");
    }
    return new WrittenNumber(
        negative,
        ZERO.trimLeadingFrom(text.substring(negative ? 1 : 0, end).replace(".", "")),
        (int) scale);
  }

  /** Returns it as jsonb keeps it, or refuses one that is out of a numeric's range. */
  Json.Decimal decimal() {
    long exponent = digits.isEmpty() ? 0 : (long) digits.length() - scale;
    Numerics.requireRange(exponent, scale);
    return new Json.Decimal(
        digits.isEmpty() ? 0 : negative ? -1 : 1,
        ZERO.trimTrailingFrom(digits),
        (int) exponent,
        Math.max(0, scale));
  }
}
