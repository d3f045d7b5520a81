package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The backslash escapes of an E'...' string. Some stand for bytes, which must add up to UTF-8. */
final class Escapes {
  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\(?:(?<octal>[0-7]{1,3})|x(?<hex>\\p{XDigit}{1,2})"
              + "|u(?<high>[dD][89abAB]\\p{XDigit}{2})\\\\u(?<low>[dD][c-fC-F]\\p{XDigit}{2})"
              + "|(?<unicode>u\\p{XDigit}{4}|U\\p{XDigit}{8})|(?<other>.))",
          Pattern.DOTALL);

  private Escapes() {}

  static String decode(String text) {
    var bytes = new ByteArrayOutputStream();
    int done = 0;
    for (Matcher escape = ESCAPE.matcher(text); escape.find(); done = escape.end()) {
      bytes.writeBytes(text.substring(done, escape.start()).getBytes(StandardCharsets.UTF_8));
      if (escape.group("octal") != null) {
        bytes.write(Integer.parseInt(escape.group("octal"), 8));
      } else if (escape.group("hex") != null) {
        bytes.write(Integer.parseInt(escape.group("hex"), 16));
      } else {
        bytes.writeBytes(character(escape).getBytes(StandardCharsets.UTF_8));
      }
    }
    bytes.writeBytes(text.substring(done).getBytes(StandardCharsets.UTF_8));
    return checkedText(bytes.toByteArray());
  }

  private static String character(Matcher escape) {
    if (escape.group("high") != null) {
      return Character.toString(
          Character.toCodePoint(
              (char) Integer.parseInt(escape.group("high"), 16),
              (char) Integer.parseInt(escape.group("low"), 16)));
    }
    if (escape.group("unicode") != null) {
      int point = Integer.parseUnsignedInt(escape.group("unicode").substring(1), 16);
      if (point == 0
          || !Character.isValidCodePoint(point)
          || Character.getType(point) == Character.SURROGATE) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "invalid Unicode escape value");
      }
      return Character.toString(point);
    }
    return switch (escape.group("other")) {
      case "b" -> "\b";
      case "f" -> "\f";
      case "n" -> "\n";
      case "r" -> "\r";
      case "t" -> "\t";
      case "u", "U" ->
          throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape");
      case String itself -> itself;
    };
  }

  private static String checkedText(byte[] bytes) {
    var invalid =
        new SqlException(
            SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
    try {
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      if (text.indexOf('\0') >= 0) {
        throw invalid;
      }
      return text;
    } catch (CharacterCodingException _) {
      throw invalid;
    }
  }
}
