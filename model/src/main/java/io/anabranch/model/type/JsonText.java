package io.anabranch.model.type;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.anabranch.base.LargeWork;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads and prints jsonb. */
final class JsonText {
  /** Every walk of a value recurses, so depth is bounded wherever one is read or printed. */
  private static final int MAX_DEPTH = 200;

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          // Whatever can be printed and stored must be readable again.
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNumberLength(150_000)
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();

  /** A number such as 1e100000 is far longer once it is read, so a short text needs a bound too. */
  private static final int MAX_CHARACTERS = 32 << 20;

  private static final int FEW_ELEMENTS = 1_000;

  /** From this length on a text is measured before it is quoted, so that its buffer never grows. */
  private static final int LONG_TEXT = 32 << 10;

  private static final String ESCAPED = "\"\\\b\f\n\r\t";

  private final JsonParser parser;

  /** Whether arrays and objects get their contents, or are only checked. */
  private final boolean builds;

  private long digits;

  private JsonText(JsonParser parser, boolean builds) {
    this.parser = parser;
    this.builds = builds;
  }

  static Json parse(String text) {
    if (text.length() <= LargeJson.SMALL_CHARACTERS) {
      return parseWhole(text);
    }
    parse(text, false);
    return LargeJson.of(text);
  }

  /** Checks the text of a json, which may hold numbers and escapes that jsonb cannot. */
  static String validated(String text) {
    checkLength(text.length());
    try (JsonParser parser = FACTORY.createParser(text)) {
      do {
        if (parser.nextToken() == null) {
          throw invalid();
        }
        checkDepth(parser.getParsingContext().getNestingDepth() - 1);
      } while (!parser.getParsingContext().inRoot());
      if (parser.nextToken() != null) {
        throw invalid();
      }
      return text;
    } catch (IOException e) {
      throw invalid();
    }
  }

  static Json parseWhole(String text) {
    return parse(text, true);
  }

  static Json array(Iterable<Json> elements) {
    List<Json> first = Lists.newArrayList(Iterables.limit(elements, FEW_ELEMENTS));
    if (first.size() < FEW_ELEMENTS) {
      return new Json.Array(first);
    }
    StringBuilder out = new StringBuilder();
    writeArray(elements, out, 0);
    return LargeJson.of(out.toString());
  }

  private static Json parse(String text, boolean builds) {
    try (JsonParser parser = FACTORY.createParser(text)) {
      Json value = new JsonText(parser, builds).read(parser.nextToken(), 0);
      if (parser.nextToken() != null) {
        throw invalid();
      }
      return value;
    } catch (IOException | NumberFormatException e) {
      throw invalid();
    }
  }

  private Json read(@Nullable JsonToken token, int depth) throws IOException {
    checkDepth(depth);
    return switch (token) {
      case VALUE_NULL -> new Json.Null();
      case VALUE_TRUE, VALUE_FALSE -> new Json.Bool(parser.getBooleanValue());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> number(WrittenNumber.read(parser.getText()));
      case VALUE_STRING -> new Json.Text(checked(parser.getText()));
      case START_ARRAY -> {
        List<Json> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          Json element = read(parser.currentToken(), depth + 1);
          if (builds) {
            elements.add(element);
          }
        }
        yield new Json.Array(elements);
      }
      case START_OBJECT -> {
        Map<String, Json> members = new HashMap<>();
        while (parser.nextToken() != JsonToken.END_OBJECT) {
          String name = checked(parser.currentName());
          Json member = read(parser.nextToken(), depth + 1);
          if (builds) {
            members.put(name, member);
          }
        }
        yield new Json.Members(members);
      }
      case null, default -> throw invalid();
    };
  }

  private Json number(WrittenNumber given) {
    Json number = given.decimal();
    digits += Math.abs(given.scale());
    checkLength(digits);
    return number;
  }

  static void checkLength(long characters) {
    LargeWork.expect(characters);
    if (characters > MAX_CHARACTERS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a jsonb value takes more than " + (MAX_CHARACTERS >> 20) + " MB as text");
    }
  }

  private static String checked(String text) {
    if (text.indexOf(0) >= 0) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER,
          "unsupported Unicode escape sequence",
          "\\u0000 cannot be converted to text.",
          null);
    }
    for (int at = 0, point; at < text.length(); at += Character.charCount(point)) {
      point = text.codePointAt(at);
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        throw invalid();
      }
    }
    return text;
  }

  private static void checkDepth(int depth) {
    if (depth > MAX_DEPTH) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "a jsonb value lies inside more than " + MAX_DEPTH + " arrays and objects");
    }
  }

  private static SqlException invalid() {
    return TextFormat.invalid("json");
  }

  static String format(Json value) {
    StringBuilder out = new StringBuilder();
    write(value, out, 0);
    return out.toString();
  }

  private static void write(Json value, StringBuilder out, int depth) {
    checkDepth(depth);
    String separator = "";
    switch (value) {
      case Json.Array(List<Json> elements) -> writeArray(elements, out, depth);
      case Json.Members(Map<String, Json> members) -> {
        out.append('{');
        for (var member : members.entrySet()) {
          write(
              member.getValue(),
              out.append(separator).append(quote(member.getKey())).append(": "),
              depth + 1);
          separator = ", ";
        }
        out.append('}');
      }
      default -> out.append(value);
    }
    checkLength(out.length());
  }

  private static void writeArray(Iterable<Json> elements, StringBuilder out, int depth) {
    String separator = "";
    out.append('[');
    for (Json element : elements) {
      write(element, out.append(separator), depth + 1);
      separator = ", ";
    }
    out.append(']');
  }

  static long quotedLength(String text) {
    long length = 2;
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      length += ESCAPED.indexOf(c) >= 0 ? 2 : c < ' ' ? 6 : 1;
    }
    return length;
  }

  static String quote(String text) {
    int room = text.length() < LONG_TEXT ? text.length() + 2 : Math.toIntExact(quotedLength(text));
    StringBuilder out = new StringBuilder(room).append('"');
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      int escape = ESCAPED.indexOf(c);
      if (escape >= 0) {
        out.append('\\').append("\"\\bfnrt".charAt(escape));
      } else if (c < ' ') {
        out.append("\\u").append(HexFormat.of().toHexDigits(c));
      } else {
        out.append(c);
      }
    }
    return out.append('"').toString();
  }
}
