package io.anabranch.model.schema;

import io.anabranch.base.WireTag;
import io.anabranch.model.type.Type;
import java.util.Locale;

/** What a branch shows in place of a column's values. */
public enum MaskKind {
  @WireTag(0x3a5c01)
  HASH,
  @WireTag(0x3a5c02)
  EMAIL,
  @WireTag(0x3a5c03)
  DIGITS,
  @WireTag(0x3a5c04)
  NULL,
  @WireTag(0x3a5c05)
  CLEAR;

  /** Of a hashed text. They hold 80 bits, so a billion values are unlikely to share one. */
  public static final int HASH_CHARACTERS = 16;

  public static final String EMAIL_DOMAIN = "@example.com";

  /** Returns the mask of a column that nobody has chosen one for. */
  public static MaskKind defaultFor(Type type) {
    return HASH.suits(type) ? HASH : DIGITS.suits(type) ? DIGITS : NULL;
  }

  /** Returns whether its results have the type, and its length. */
  public boolean suits(Type type) {
    Type scalar = type.scalar();
    return switch (this) {
      case NULL, CLEAR -> true;
      case EMAIL -> holdsText(scalar, HASH_CHARACTERS + EMAIL_DOMAIN.length());
      case DIGITS -> scalar.isText() || scalar.isInteger() || scalar.kind() == Type.Kind.NUMERIC;
      case HASH ->
          switch (scalar.kind()) {
            case SMALLINT, INTEGER, BIGINT, DATE, UUID, BYTEA, INET, JSON, JSONB -> true;
            default -> holdsText(scalar, HASH_CHARACTERS);
          };
    };
  }

  private static boolean holdsText(Type type, int characters) {
    return type.isText() && (type.length() < 0 || type.length() >= characters);
  }

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
