package io.anabranch.model.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds a member in the bytes of a stored jsonb, which {@link JsonText} has printed. So they are
 * valid, each key is spelled in one way, and a comma or a colon is followed by one space. Setting
 * up a parser costs more than passing over a short document.
 */
final class StoredJson {
  private static final int SEPARATOR_BYTES = 2;

  private StoredJson() {}

  /** Returns null if the value is no object, or lacks the key. */
  static @Nullable Json member(byte[] stored, int from, int length, String key) {
    if (stored[from] != '{') {
      return null;
    }
    byte[] wanted = JsonText.quote(key).getBytes(UTF_8);
    for (int at = from + 1; at < from + length - 1; ) {
      int keyEnd = endOfString(stored, at);
      int value = keyEnd + SEPARATOR_BYTES;
      int end = endOfValue(stored, value);
      if (Arrays.equals(stored, at, keyEnd, wanted, 0, wanted.length)) {
        return read(stored, value, end, length);
      }
      at = end + SEPARATOR_BYTES;
    }
    return null;
  }

  private static Json read(byte[] stored, int from, int to, int wholeLength) {
    String text = new String(stored, from, to - from, UTF_8);
    if (stored[from] == '"' && text.indexOf('\\') < 0) {
      return new Json.Text(text.substring(1, text.length() - 1));
    }
    return wholeLength > LargeJson.SMALL_CHARACTERS
        ? LargeJson.of(text)
        : JsonText.parseWhole(text);
  }

  private static int endOfString(byte[] stored, int quote) {
    int at = quote + 1;
    while (stored[at] != '"') {
      at += stored[at] == '\\' ? 2 : 1;
    }
    return at + 1;
  }

  /** Returns the comma or brace that follows a member. */
  private static int endOfValue(byte[] stored, int at) {
    for (int depth = 0; depth > 0 || (stored[at] != ',' && stored[at] != '}'); ) {
      byte next = stored[at];
      if (next == '[' || next == '{') {
        depth++;
      } else if (next == ']' || next == '}') {
        depth--;
      }
      at = next == '"' ? endOfString(stored, at) : at + 1;
    }
    return at;
  }
}
