package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.TypeName;
import java.util.List;

/** Reads the names of types, and gives those of the SQL standard their names in PostgreSQL. */
final class TypeParser {
  private static final int REAL_BITS = 24;
  private static final int DOUBLE_BITS = 53;
  private static final int MAX_TYPE_TOKENS = 10;
  private static final List<String> MORE_WORDS =
      List.of("precision", "char", "character", "varying");

  private final Tokens in;

  TypeParser(Tokens in) {
    this.in = in;
  }

  TypeName type() {
    boolean bareCharacter = in.atAny("char", "character", "nchar", "national");
    in.refuse("SETOF");
    TypeName type = scalar();
    if (type.name().equals("interval") && atIntervalUnit()) {
      throw SqlException.unsupported("an interval type with a list of fields");
    }
    List<Integer> modifiers =
        bareCharacter && type.name().equals("bpchar") && type.modifiers().isEmpty()
            ? List.of(1)
            : type.modifiers();
    boolean array = in.accept("array");
    while (in.accept("[")) {
      if (!in.at("]")) {
        in.integer();
      }
      in.expect("]");
      array = true;
    }
    return new TypeName(type.name(), modifiers, array);
  }

  /**
   * Returns whether a type comes next that is followed by a string, as in {@code date
   * '2026-01-01'}.
   */
  boolean atTypedLiteral() {
    if (!in.peek().isName()) {
      return false;
    }
    int at = in.peek(1).is(".") ? 3 : 1;
    while (at < MAX_TYPE_TOKENS && MORE_WORDS.stream().anyMatch(in.peek(at)::is)) {
      at++;
    }
    if (at > 1
        && !in.peek(1).is(".")
        && !in.atAny("double", "national", "char", "character", "nchar", "bit")) {
      return false;
    }
    if (in.peek(at).is("(")) {
      do {
        at++;
      } while (at < MAX_TYPE_TOKENS
          && (in.peek(at).kind() == Token.Kind.NUMBER || in.peek(at).is(",")));
      if (!in.peek(at++).is(")")) {
        return false;
      }
    }
    return in.peek(at).kind() == Token.Kind.STRING
        || ((in.peek(at).is("with") || in.peek(at).is("without")) && in.peek(at + 1).is("time"));
  }

  Term typedLiteral() {
    TypeName type = scalar();
    String text = in.string();
    if (type.name().equals("interval") && atIntervalUnit()) {
      String unit = in.next().value();
      if (!text.matches("-?\\d+") || in.atAny("to", "(")) {
        throw SqlException.unsupported("a unit after an interval that is not one whole number");
      }
      text += " " + unit;
    }
    return new Term.Cast(new Term.Text(text), type);
  }

  private boolean atIntervalUnit() {
    return in.atAny("year", "month", "day", "hour", "minute", "second");
  }

  private TypeName scalar() {
    boolean keyword = in.at(Token.Kind.WORD) && !in.peek(1).is(".");
    RelationName qualified = in.relation();
    // No other schema has types, so a name in one stays whole and is not found.
    String written =
        (qualified.isPublic() || "pg_catalog".equals(qualified.schema()))
            ? qualified.name()
            : qualified.toString();
    String name = keyword ? standardName(written) : written;
    List<Integer> modifiers =
        in.at("(")
            ? in.parenthesizedList(
                () -> Math.clamp(in.integer(), Integer.MIN_VALUE, Integer.MAX_VALUE))
            : List.of();
    if (keyword && name.equals("float")) {
      return new TypeName(floatName(modifiers), List.of(), false);
    }
    if (name.equals("timestamp") || name.equals("time")) {
      boolean zoned = in.accept("with", "time", "zone");
      if (!zoned) {
        in.accept("without", "time", "zone");
      }
      return new TypeName(zoned ? name + "tz" : name, modifiers, false);
    }
    return new TypeName(name, modifiers, false);
  }

  private String standardName(String word) {
    return switch (word) {
      case "boolean" -> "bool";
      case "smallint" -> "int2";
      case "int", "integer" -> "int4";
      case "bigint" -> "int8";
      case "real" -> "float4";
      case "dec", "decimal" -> "numeric";
      case "double" -> in.accept("precision") ? "float8" : word;
      case "bit" -> in.accept("varying") ? "varbit" : word;
      case "national" -> in.acceptAny("char", "character") ? standardName("char") : word;
      case "char", "character", "nchar" -> in.accept("varying") ? "varchar" : "bpchar";
      default -> word;
    };
  }

  private static String floatName(List<Integer> modifiers) {
    int bits = modifiers.isEmpty() ? DOUBLE_BITS : modifiers.getFirst();
    if (modifiers.size() > 1 || bits < 1 || bits > DOUBLE_BITS) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "precision for type float must be between 1 and 53 bits");
    }
    return bits <= REAL_BITS ? "float4" : "float8";
  }
}
