package io.anabranch.model.type;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a path into jsonb, such as {@code {1,"a b",NULL}}. Unlike {@link ArrayText} it strips
 * Unicode's spaces, which expressions that were stored before 0.4.0 depend on.
 */
public final class ArrayLiterals {
  private static final Pattern ELEMENT =
      Pattern.compile(
          "\\G\\s*+(?:\"(?<quoted>(?:[^\"\\\\]++|\\\\.)*+)\"\\s*+|(?<bare>[^\",{}\\\\]++))(?<end>,|\\z)",
          Pattern.DOTALL);

  /** The subscripts, as in {@code [0:1]={7,8}}. Nothing that takes an array here looks at them. */
  private static final Pattern BOUNDS =
      Pattern.compile(
          "\\s*+\\[(?:(?<first>[-+]?\\d{1,9}):)?(?<last>[-+]?\\d{1,9})](?<further>(?:\\[[-+:\\d]*+])*+)\\s*+=");

  private ArrayLiterals() {}

  public static List<@Nullable String> elements(String literal) {
    Matcher bounds = BOUNDS.matcher(literal);
    if (!bounds.lookingAt()) {
      return elementsOf(literal.strip());
    }
    if (!bounds.group("further").isEmpty()) {
      throw SqlException.unsupported("an array of several dimensions");
    }
    List<@Nullable String> elements = elementsOf(literal.substring(bounds.end()).strip());
    long first = Long.parseLong(Objects.requireNonNullElse(bounds.group("first"), "1"));
    if (elements.isEmpty() || Long.parseLong(bounds.group("last")) - first + 1 != elements.size()) {
      throw malformed();
    }
    return elements;
  }

  private static List<@Nullable String> elementsOf(String text) {
    if (!text.startsWith("{") || !text.endsWith("}")) {
      throw malformed();
    }
    String inside = text.substring(1, text.length() - 1).strip();
    if (inside.startsWith("{")) {
      throw SqlException.unsupported("an array of several dimensions");
    }
    List<@Nullable String> elements = new ArrayList<>();
    Matcher element = ELEMENT.matcher(inside);
    for (boolean more = !inside.isEmpty(); more; more = element.group("end").equals(",")) {
      if (!element.find()) {
        throw malformed();
      }
      String bare = element.group("bare");
      elements.add(
          bare == null
              ? element.group("quoted").replaceAll("(?s)\\\\(.)", "$1")
              : bare.strip().equalsIgnoreCase("null") ? null : bare.strip());
    }
    return elements;
  }

  private static SqlException malformed() {
    return new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal");
  }
}
