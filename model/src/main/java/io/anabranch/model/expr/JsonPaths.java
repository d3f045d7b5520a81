package io.anabranch.model.expr;

import com.google.common.primitives.Ints;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.ArrayLiterals;
import io.anabranch.model.type.ArrayText;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the path or the list of keys that is a jsonb function's second argument. Stored expressions
 * hold it as the text of an array, such as '{a,0}'.
 */
final class JsonPaths {
  private static final Predicate<List<Expr>> READ_AS_ARRAY =
      Revisions.whenArgument(
          1, String.class, text -> Revisions.differ(() -> revised(text), () -> asArray(text)));

  private static final Predicate<List<Expr>> REVISED =
      Revisions.whenArgument(
          1, String.class, text -> Revisions.differ(() -> original(text), () -> revised(text)));

  private static final Pattern ORIGINAL_ELEMENT =
      Pattern.compile("\\G\\s*+(?:\"((?:[^\"\\\\]|\\\\.)*+)\"\\s*+|([^\",{}\\\\]++))(?:,|$)");

  private static final Pattern PADDING = Pattern.compile("\\s*+(?:\\+(?=\\d))?");
  private static final Pattern PADDED_INDEX = Pattern.compile("\\+\\d|(?:^|\")\\s++-?\\d|\\\\");

  /** Tells whether a step may be an index with a plus sign or spaces before it. */
  static final Predicate<List<Expr>> MAY_PAD_AN_INDEX =
      arguments ->
          IntStream.range(1, arguments.size())
              .filter(i -> arguments.get(i).type().isText())
              .anyMatch(i ->
                  Revisions.whenArgument(i, String.class, text -> PADDED_INDEX.matcher(text).find())
                      .test(arguments));

  /** Reads a step of a path as an index into an array. */
  interface Indexes {
    @Nullable Integer read(String step);
  }

  private JsonPaths() {}

  static Library.Definition takingKeys(Library.Definition function) {
    return function.revised(REVISED).revised(Revisions.THIRD, READ_AS_ARRAY);
  }

  static Library.Definition takingPath(Library.Definition function) {
    return takingKeys(function).revised(Revisions.SECOND, MAY_PAD_AN_INDEX);
  }

  static Indexes indexes(Arguments a) {
    return a.hasRevision(Revisions.SECOND) ? JsonPaths::index : Ints::tryParse;
  }

  static @Nullable Integer index(String step) {
    return Ints.tryParse(PADDING.matcher(step).replaceFirst(""));
  }

  static List<@Nullable String> of(Arguments a) {
    if (a.hasRevision(Revisions.THIRD)) {
      return asArray(a.text(1));
    }
    return a.revised() ? revised(a.text(1)) : original(a.text(1));
  }

  private static List<@Nullable String> asArray(String literal) {
    List<@Nullable String> steps = new ArrayList<>();
    ArrayText.parse(literal).elements().forEach(step -> steps.add((String) step));
    return steps;
  }

  private static List<@Nullable String> revised(String literal) {
    return ArrayLiterals.elements(literal);
  }

  /** Takes NULL for a key of that name, and allows a last comma. */
  private static List<@Nullable String> original(String literal) {
    String text = literal.strip();
    boolean braced = text.startsWith("{") && text.endsWith("}");
    String inner = braced ? text.substring(1, text.length() - 1).strip() : "";
    List<@Nullable String> elements = new ArrayList<>();
    int end = 0;
    for (var element = ORIGINAL_ELEMENT.matcher(inner); element.find(); end = element.end()) {
      elements.add(
          element.group(1) == null
              ? element.group(2).strip()
              : element.group(1).replaceAll("\\\\(.)", "$1"));
    }
    if (!braced || end < inner.length()) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + literal + "\"");
    }
    return elements;
  }
}
