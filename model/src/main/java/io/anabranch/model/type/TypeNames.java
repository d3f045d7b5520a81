package io.anabranch.model.type;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Type.Kind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The names and modifiers by which SQL declares types. */
final class TypeNames {
  private static final int MAX_TEXT_LENGTH = 10_485_760;
  private static final int MAX_NUMERIC_PRECISION = 1000;
  private static final int MAX_TIMESTAMP_PRECISION = 6;
  private static final int REAL_BITS = 24;
  private static final int DOUBLE_BITS = 53;

  private static final Map<String, Kind> ALIASES =
      Map.of(
          "int",
          Kind.INTEGER,
          "decimal",
          Kind.NUMERIC,
          "dec",
          Kind.NUMERIC,
          "char",
          Kind.CHAR,
          "char varying",
          Kind.VARCHAR);

  private static final Set<String> UNSUPPORTED =
      Set.of(
          "bit",
          "bit varying",
          "box",
          "cidr",
          "circle",
          "daterange",
          "int4range",
          "int8range",
          "jsonpath",
          "line",
          "lseg",
          "macaddr",
          "macaddr8",
          "money",
          "name",
          "numrange",
          "oid",
          "path",
          "pg_lsn",
          "point",
          "polygon",
          "regclass",
          "time with time zone",
          "timetz",
          "tsquery",
          "tsrange",
          "tstzrange",
          "tsvector",
          "varbit",
          "xml");

  private TypeNames() {}

  static Type resolve(String name, List<Integer> modifiers) {
    if (name.equals("float")) {
      int bits =
          modifiers.isEmpty()
              ? DOUBLE_BITS
              : within(only(modifiers), DOUBLE_BITS, "precision for type float");
      return bits <= REAL_BITS ? Type.REAL : Type.DOUBLE;
    }
    Kind kind = kind(name);
    if (modifiers.isEmpty()) {
      return kind == Kind.CHAR && !name.equals(kind.catalogName())
          ? new Type(kind, 1, -1)
          : Type.of(kind);
    }
    return switch (kind) {
      case VARCHAR, CHAR ->
          new Type(kind, within(only(modifiers), MAX_TEXT_LENGTH, "length for type " + name), -1);
      case NUMERIC -> numeric(modifiers);
      case TIME, TIMESTAMP, TIMESTAMPTZ ->
          new Type(kind, Math.clamp(only(modifiers), 0, MAX_TIMESTAMP_PRECISION), -1);
      case INTERVAL -> throw SqlException.unsupported("interval with a precision");
      default ->
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "type modifier is not allowed for type \"" + name + "\"");
    };
  }

  private static Kind kind(String name) {
    return findKind(name)
        .orElseThrow(() ->
            UNSUPPORTED.contains(name)
                ? SqlException.unsupported("type " + name)
                : new SqlException(
                    SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist"));
  }

  static boolean isKnown(String name) {
    return findKind(name).isPresent() || UNSUPPORTED.contains(name) || name.equals("float");
  }

  private static Optional<Kind> findKind(String name) {
    for (Kind kind : Kind.values()) {
      if (kind != Kind.UNKNOWN
          && kind != Kind.ENUM
          && kind != Kind.ARRAY
          && (kind.sqlName().equals(name)
              || kind.catalogName().equals(name)
              || kind == ALIASES.get(name))) {
        return Optional.of(kind);
      }
    }
    return Optional.empty();
  }

  private static Type numeric(List<Integer> modifiers) {
    int precision = within(modifiers.getFirst(), MAX_NUMERIC_PRECISION, "NUMERIC precision");
    int scale = modifiers.size() == 1 ? 0 : only(modifiers.subList(1, modifiers.size()));
    if (scale < 0) {
      throw SqlException.unsupported("numeric with a negative scale");
    }
    return new Type(
        Kind.NUMERIC,
        precision,
        scale == 0 ? 0 : within(scale, MAX_NUMERIC_PRECISION, "NUMERIC scale"));
  }

  private static int only(List<Integer> modifiers) {
    if (modifiers.size() != 1) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid type modifier");
    }
    return modifiers.getFirst();
  }

  private static int within(int value, int most, String what) {
    if (value < 1 || value > most) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, what + " must be between 1 and " + most);
    }
    return value;
  }
}
