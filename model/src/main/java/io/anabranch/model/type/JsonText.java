package io.anabranch.model.type;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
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

  private JsonText() {}

  static Json parse(String text) {
    try (JsonParser parser = FACTORY.createParser(text)) {
      Json value = read(parser, parser.nextToken(), 0);
      if (parser.nextToken() != null) {
        throw invalid();
      }
      return value;
    } catch (IOException | NumberFormatException e) {
      throw invalid();
    }
  }

  /** Reads one member of a stored object. Other members are skipped, or never reached. */
  static @Nullable Json member(byte[] stored, int from, int length, String key) {
    try (JsonParser parser = FACTORY.createParser(stored, from, length)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return null;
      }
      while (parser.nextToken() != JsonToken.END_OBJECT) {
        boolean wanted = key.equals(parser.currentName());
        JsonToken token = parser.nextToken();
        if (wanted) {
          return read(parser, token, 1);
        }
        parser.skipChildren();
      }
      return null;
    } catch (IOException | NumberFormatException e) {
      throw invalid();
    }
  }

  private static Json read(JsonParser parser, @Nullable JsonToken token, int depth)
      throws IOException {
    checkDepth(depth);
    return switch (token) {
      case VALUE_NULL -> new Json.Null();
      case VALUE_TRUE, VALUE_FALSE -> new Json.Bool(parser.getBooleanValue());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
          new Json.Decimal(Numerics.checked(parser.getDecimalValue()));
      case VALUE_STRING -> new Json.Text(checked(parser.getText()));
      case START_ARRAY -> {
        List<Json> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(read(parser, parser.currentToken(), depth + 1));
        }
        yield new Json.Array(elements);
      }
      case START_OBJECT -> {
        Map<String, Json> members = new HashMap<>();
        while (parser.nextToken() != JsonToken.END_OBJECT) {
          members.put(checked(parser.currentName()), read(parser, parser.nextToken(), depth + 1));
        }
        yield new Json.Members(members);
      }
      case null, default -> throw invalid();
    };
  }

  private static String checked(String text) {
    if (text.indexOf(0) >= 0) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER,
          "unsupported Unicode escape sequence",
          "\\u0000 cannot be converted to text.",
          null);
    }
    if (text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
      throw invalid();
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
      case Json.Array(List<Json> elements) -> {
        out.append('[');
        for (Json element : elements) {
          write(element, out.append(separator), depth + 1);
          separator = ", ";
        }
        out.append(']');
      }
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
  }

  static String quote(String text) {
    StringBuilder out = new StringBuilder("\"");
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      int escape = "\"\\\b\f\n\r\t".indexOf(c);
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
