package io.anabranch.model.type;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Measures the strings of a jsonb value or an array as they print, with their escapes. */
public final class PrintedLengths {
  private static final CharMatcher ESCAPED_IN_ARRAY = CharMatcher.anyOf("\"\\");

  private PrintedLengths() {}

  /** Returns at most the value's printed length, and just that for a jsonb string. */
  public static long of(@Nullable Object value) {
    return switch (value) {
      case Json.Text(String text) -> JsonText.quotedLength(text);
      // These are held as text, with their escapes.
      case Json.Array(LargeJson.Elements _), Json.Members(LargeJson.Members _) -> 0;
      case Json.Array(List<Json> elements) -> elements.stream().mapToLong(PrintedLengths::of).sum();
      case Json.Members(Map<String, Json> members) ->
          members.entrySet().stream()
              .mapToLong(member -> JsonText.quotedLength(member.getKey()) + of(member.getValue()))
              .sum();
      case ArrayValue array -> array.elements().stream().mapToLong(PrintedLengths::inArray).sum();
      case null, default -> 0;
    };
  }

  private static long inArray(@Nullable Object element) {
    return element instanceof String text
        ? (long) text.length() + ESCAPED_IN_ARRAY.countIn(text)
        : of(element);
  }
}
