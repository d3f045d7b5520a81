package io.anabranch.model.type;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.nio.charset.StandardCharsets;
import java.util.function.LongConsumer;

/** Text as SQL sees it: a sequence of code points, without NUL, in the order of its UTF-8 bytes. */
public final class Texts {
  private static final CharMatcher PADDING = CharMatcher.is(' ');

  private static final int ABRIDGED_CHARACTERS = 1_000;
  private static final String GAP = " ... ";

  private Texts() {}

  /**
   * Puts a text between marks, and writes some of its characters twice.
   *
   * @param willBuild is told the result's length first, and may refuse it
   */
  public static String quote(
      String open, String text, String doubled, String close, LongConsumer willBuild) {
    CharMatcher twice = CharMatcher.anyOf(doubled);
    long length = (long) open.length() + text.length() + twice.countIn(text) + close.length();
    willBuild.accept(length);
    StringBuilder out = new StringBuilder(Math.toIntExact(length)).append(open);
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      out.append(c);
      if (twice.matches(c)) {
        out.append(c);
      }
    }
    return out.append(close).toString();
  }

  /** Decodes a client's bytes, refusing what is not text. */
  public static String fromUtf8(byte[] bytes, int from, int length) {
    String text = new String(bytes, from, length, StandardCharsets.UTF_8);
    if (!Utf8.isWellFormed(bytes, from, length) || text.indexOf(0) >= 0) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
    }
    return text;
  }

  public static int length(String text) {
    return text.codePointCount(0, text.length());
  }

  /** Drops the trailing spaces, which mean nothing in char(n). */
  public static String unpad(String text) {
    return PADDING.trimTrailingFrom(text);
  }

  static int compare(String left, String right) {
    int shared = Math.min(left.length(), right.length());
    for (int i = 0; i < shared; i++) {
      if (left.charAt(i) != right.charAt(i)) {
        return Integer.compare(left.codePointAt(i), right.codePointAt(i));
      }
    }
    return Integer.compare(left.length(), right.length());
  }

  /** Returns a text for a report, which has only the start and the end of a long one. */
  public static String abridge(String text) {
    if (text.length() <= ABRIDGED_CHARACTERS
        || text.codePointCount(0, text.length()) <= ABRIDGED_CHARACTERS) {
      return text;
    }
    int kept = (ABRIDGED_CHARACTERS - GAP.length()) / 2;
    return text.substring(0, text.offsetByCodePoints(0, kept))
        + GAP
        + text.substring(text.offsetByCodePoints(text.length(), -kept));
  }
}
