package io.anabranch.model.type;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads and writes the text of an array, such as {@code {1,"a b",NULL}} or {@code [0:1]={7,8}}. */
public final class ArrayText {
  private static final CharMatcher SPACE = CharMatcher.anyOf(" \t\n\r\f\013");
  private static final CharMatcher SPECIAL = SPACE.or(CharMatcher.anyOf(",{}\"\\")).precomputed();
  private static final Pattern BOUNDS =
      Pattern.compile(
          "\\s*+\\[(?:(?<first>[-+]?\\d{1,10}):)?(?<last>[-+]?\\d{1,10})](?<further>(?:\\[[-+:\\d]*+])*+)\\s*+=");
  private static final int SHOWN_IN_ERROR = 200;

  private final String text;
  private int at;

  private ArrayText(String text) {
    this.text = text;
  }

  /** Returns an array of the elements' texts. */
  public static ArrayValue parse(String text) {
    return new ArrayText(text).whole();
  }

  static ArrayValue parse(Type type, String text, Zone zone) {
    ArrayValue texts =
        type.alias() == null
            ? parse(text)
            : new ArrayValue(
                new ArrayList<@Nullable Object>(
                    Splitter.on(SPACE).omitEmptyStrings().splitToList(text)),
                0);
    return texts.map(each -> TextFormat.parse(type.scalar(), (String) each, zone));
  }

  static String format(Type type, ArrayValue array, Zone zone) {
    String bounds = array.first() == 1 ? "" : "[" + array.first() + ":" + array.last() + "]=";
    StringJoiner out =
        type.alias() == null ? new StringJoiner(",", bounds + "{", "}") : new StringJoiner(" ");
    for (Object each :
        array.map(value -> quoted(TextFormat.format(type.scalar(), value, zone))).elements()) {
      out.add(each == null ? "NULL" : (String) each);
    }
    return out.toString();
  }

  private static String quoted(String element) {
    return element.isEmpty()
            || Ascii.equalsIgnoreCase(element, "null")
            || SPECIAL.matchesAnyOf(element)
        ? '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
        : element;
  }

  private ArrayValue whole() {
    Matcher bounds = BOUNDS.matcher(text);
    if (!bounds.lookingAt()) {
      return new ArrayValue(elements(), 1);
    }
    if (!bounds.group("further").isEmpty()) {
      throw ArrayValue.severalDimensions();
    }
    at = bounds.end();
    long first = Long.parseLong(Objects.requireNonNullElse(bounds.group("first"), "1"));
    List<@Nullable Object> elements = elements();
    if (elements.isEmpty()
        || first != (int) first
        || Long.parseLong(bounds.group("last")) - first + 1 != elements.size()) {
      throw malformed();
    }
    return new ArrayValue(elements, (int) first);
  }

  private List<@Nullable Object> elements() {
    List<@Nullable Object> elements = new ArrayList<>();
    require(accept('{'));
    if (accept('{')) {
      throw ArrayValue.severalDimensions();
    }
    if (!accept('}')) {
      do {
        ArrayValue.requireRoom(elements.size() + 1L);
        elements.add(accept('"') ? inQuotes() : bare());
      } while (accept(','));
      require(accept('}'));
    }
    require(SPACE.matchesAllOf(text.substring(at)));
    return elements;
  }

  private String inQuotes() {
    var element = new StringBuilder();
    for (char next = next(); next != '"'; next = next()) {
      element.append(next == '\\' ? next() : next);
    }
    return element.toString();
  }

  /** Trailing spaces count only where they are escaped. */
  private @Nullable String bare() {
    var element = new StringBuilder();
    int kept = 0;
    boolean escaped = false;
    for (char next = next(); next != ',' && next != '}'; next = next()) {
      require(next != '"' && next != '{');
      escaped |= next == '\\';
      element.append(next == '\\' ? next() : next);
      kept = SPACE.matches(next) ? kept : element.length();
    }
    at--;
    require(kept > 0);
    element.setLength(kept);
    return !escaped && Ascii.equalsIgnoreCase(element, "null") ? null : element.toString();
  }

  private boolean accept(char wanted) {
    while (at < text.length() && SPACE.matches(text.charAt(at))) {
      at++;
    }
    boolean found = at < text.length() && text.charAt(at) == wanted;
    at += found ? 1 : 0;
    return found;
  }

  private char next() {
    require(at < text.length());
    return text.charAt(at++);
  }

  private void require(boolean wellFormed) {
    if (!wellFormed) {
      throw malformed();
    }
  }

  private SqlException malformed() {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "malformed array literal: \"" + Identifiers.clip(text, SHOWN_IN_ERROR) + "\"");
  }
}
