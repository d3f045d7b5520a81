package io.anabranch.model.type;

import com.google.common.collect.AbstractIterator;
import org.jspecify.annotations.Nullable;

/**
 * A json value, which keeps its text as it was written: its spaces, the order of its keys, and keys
 * that repeat. The text has been checked, so its parts are found by counting brackets.
 */
public record WrittenJson(String text) {
  /** An element of an array, whose key is empty, or a member of an object. */
  public record Part(String key, WrittenJson value) {}

  /** Returns the word that json_typeof gives. */
  public String typeName() {
    return switch (text.charAt(nextValue(0))) {
      case '{' -> "object";
      case '[' -> "array";
      case '"' -> "string";
      case 't', 'f' -> "boolean";
      case 'n' -> "null";
      default -> "number";
    };
  }

  public boolean isObject() {
    return typeName().equals("object");
  }

  public boolean isArray() {
    return typeName().equals("array");
  }

  /** Returns what {@code ->>} gives: a string's content, and nothing for a null. */
  public @Nullable String asText() {
    return switch (typeName()) {
      case "null" -> null;
      case "string" -> unquote(text);
      default -> text;
    };
  }

  /** Returns the parts in their written order. A scalar has none. */
  public Iterable<Part> parts() {
    boolean keyed = isObject();
    boolean scalar = !keyed && !isArray();
    return () ->
        new AbstractIterator<>() {
          private int at = nextValue(0) + 1;

          @Override
          protected @Nullable Part computeNext() {
            return scalar || closes(text.charAt(nextValue(at)))
                ? endOfData()
                : new Part(keyed ? unquote(take()) : "", new WrittenJson(take()));
          }

          private String take() {
            int from = nextValue(at);
            at = end(from);
            return text.substring(from, at);
          }
        };
  }

  private static String unquote(String quoted) {
    return ((Json.Text) Json.parse(quoted)).value();
  }

  private int nextValue(int from) {
    int at = from;
    while (separates(text.charAt(at))) {
      at++;
    }
    return at;
  }

  /** Returns where a key or a value ends that lies inside brackets. */
  private int end(int from) {
    int depth = 0;
    boolean quoted = false;
    for (int at = from; ; at += text.charAt(at) == '\\' ? 2 : 1) {
      char c = text.charAt(at);
      if (c == '"') {
        quoted = !quoted;
      } else if (!quoted && depth == 0 && (separates(c) || closes(c))) {
        return at;
      } else if (!quoted) {
        depth += c == '[' || c == '{' ? 1 : closes(c) ? -1 : 0;
      }
    }
  }

  private static boolean separates(char c) {
    return c <= ' ' || c == ',' || c == ':';
  }

  private static boolean closes(char c) {
    return c == ']' || c == '}';
  }
}
