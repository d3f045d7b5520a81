package io.anabranch.query.run;

import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An array of one dimension. Anabranch has no array type, so the system catalogs hold theirs as
 * text: {@code {1,2}}, counted from 1, or PostgreSQL's vector {@code 1 2}, counted from 0.
 */
public record ArrayText(List<@Nullable String> elements, int firstIndex) {
  private static final Pattern ELEMENT =
      Pattern.compile("\"((?:[^\"\\\\]++|\\\\.)*+)\"|[^,\\s][^,]*+");
  private static final Pattern PLAIN = Pattern.compile("(?i)(?!null$)[^\\s,{}\"\\\\]+");

  public static ArrayText parse(String text) {
    if (!text.startsWith("{") || !text.endsWith("}")) {
      return new ArrayText(text.isEmpty() ? List.of() : Arrays.asList(text.split(" ")), 0);
    }
    return new ArrayText(
        ELEMENT
            .matcher(text.substring(1, text.length() - 1))
            .results()
            .<@Nullable String>map(element ->
                element.group(1) != null
                    ? element.group(1).replaceAll("\\\\(.)", "$1")
                    : element.group().equalsIgnoreCase("null") ? null : element.group().strip())
            .toList(),
        1);
  }

  public static String format(List<? extends @Nullable Object> elements) {
    return elements.stream()
        .map(element ->
            element == null
                ? "NULL"
                : PLAIN.matcher(element.toString()).matches()
                    ? element.toString()
                    : '"' + element.toString().replaceAll("[\"\\\\]", "\\\\$0") + '"')
        .collect(Collectors.joining(",", "{", "}"));
  }

  /** Returns the text of an array of values of a type. */
  public static String format(List<Object> values, Type type, Zone zone) {
    return format(
        values.stream()
            .<@Nullable String>map(
                value -> value == null ? null : TextFormat.format(type, value, zone))
            .toList());
  }

  /** Returns the elements as values of a type. */
  public List<Object> values(Type type, Zone zone) {
    return Arrays.asList(
        elements.stream()
            .<@Nullable Object>map(text -> text == null ? null : TextFormat.parse(type, text, zone))
            .toArray());
  }

  public @Nullable String get(long index) {
    return index >= firstIndex && index - firstIndex < elements.size()
        ? elements.get((int) index - firstIndex)
        : null;
  }
}
