package io.anabranch.model.type;

import com.google.common.base.Preconditions;
import io.anabranch.base.WireTag;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type.
 *
 * @param length the n of varchar(n) and char(n), the precision of numeric or a timestamp, or -1
 * @param scale the scale of numeric(p,s), or -1
 * @param definition the values of an enum, or null
 */
public record Type(Kind kind, int length, int scale, @Nullable EnumType definition) {
  public static final Type BOOLEAN = of(Kind.BOOLEAN);
  public static final Type SMALLINT = of(Kind.SMALLINT);
  public static final Type INTEGER = of(Kind.INTEGER);
  public static final Type BIGINT = of(Kind.BIGINT);
  public static final Type NUMERIC = of(Kind.NUMERIC);
  public static final Type REAL = of(Kind.REAL);
  public static final Type DOUBLE = of(Kind.DOUBLE);
  public static final Type TEXT = of(Kind.TEXT);
  public static final Type BYTEA = of(Kind.BYTEA);
  public static final Type UUID = of(Kind.UUID);
  public static final Type DATE = of(Kind.DATE);
  public static final Type TIMESTAMP = of(Kind.TIMESTAMP);
  public static final Type TIMESTAMPTZ = of(Kind.TIMESTAMPTZ);
  public static final Type JSONB = of(Kind.JSONB);
  public static final Type INTERVAL = of(Kind.INTERVAL);
  public static final Type UNKNOWN = of(Kind.UNKNOWN);

  /** PostgreSQL counts a value's four-byte header into the modifiers of text and numeric. */
  private static final int MODIFIER_OFFSET = 4;

  /** The families of types. {@link Values} lists the Java class of each one's values. */
  public enum Kind {
    @WireTag(0x5fc31e)
    BOOLEAN("boolean", "bool", 16, 1),
    @WireTag(0xd153da)
    SMALLINT("smallint", "int2", 21, 2),
    @WireTag(0x4bd2e1)
    INTEGER("integer", "int4", 23, 4),
    @WireTag(0x246014)
    BIGINT("bigint", "int8", 20, 8),
    @WireTag(0xe81cb1)
    NUMERIC("numeric", "numeric", 1700, -1),
    @WireTag(0xcb1061)
    REAL("real", "float4", 700, 4),
    @WireTag(0xcf5358)
    DOUBLE("double precision", "float8", 701, 8),
    @WireTag(0x47c276)
    TEXT("text", "text", 25, -1),
    @WireTag(0x7bf944)
    VARCHAR("character varying", "varchar", 1043, -1),
    @WireTag(0xa82881)
    CHAR("character", "bpchar", 1042, -1),
    @WireTag(0xac4974)
    BYTEA("bytea", "bytea", 17, -1),
    @WireTag(0x2834ab)
    UUID("uuid", "uuid", 2950, 16),
    @WireTag(0x18c77f)
    DATE("date", "date", 1082, 4),
    @WireTag(0x42f394)
    TIMESTAMP("timestamp without time zone", "timestamp", 1114, 8),
    @WireTag(0x874e2c)
    TIMESTAMPTZ("timestamp with time zone", "timestamptz", 1184, 8),
    @WireTag(0x018549)
    JSONB("jsonb", "jsonb", 3802, -1),
    @WireTag(0x78cf57)
    INTERVAL("interval", "interval", 1186, 16),
    /** Any enum. Its name and number are in the type's definition. */
    @WireTag(0x3e91a7)
    ENUM("anyenum", "anyenum", 3500, 4),
    /** A quoted literal or a parameter that its context has not typed yet. */
    @WireTag(0x63a039)
    UNKNOWN("unknown", "unknown", 705, -2);

    private final String sqlName;
    private final String catalogName;
    private final int oid;
    private final int size;

    Kind(String sqlName, String catalogName, int oid, int size) {
      this.sqlName = sqlName;
      this.catalogName = catalogName;
      this.oid = oid;
      this.size = size;
    }

    public String sqlName() {
      return sqlName;
    }

    /** Returns the name in pg_type, such as int4. */
    public String catalogName() {
      return catalogName;
    }
  }

  public Type {
    Preconditions.checkArgument(
        (kind == Kind.ENUM) == (definition != null),
        "only an enum has a definition, and needs one");
  }

  public Type(Kind kind, int length, int scale) {
    this(kind, length, scale, null);
  }

  /** Returns every type that SQL can name without defining it. */
  public static List<Type> builtIn() {
    return Arrays.stream(Kind.values())
        .filter(kind -> kind != Kind.UNKNOWN && kind != Kind.ENUM)
        .map(Type::of)
        .toList();
  }

  /** Returns whether PostgreSQL has a type of this name, be it supported here or not. */
  public static boolean isBuiltIn(String name) {
    return TypeNames.isKnown(name);
  }

  public static Type of(Kind kind) {
    return new Type(kind, -1, -1);
  }

  /** Returns the type that SQL calls by a lower-case name, such as varchar with modifiers [16]. */
  public static Type named(String name, List<Integer> modifiers) {
    return TypeNames.resolve(name, modifiers);
  }

  public static Optional<Type> ofOid(int oid) {
    return Arrays.stream(Kind.values())
        .filter(kind -> kind.oid == oid && kind != Kind.ENUM)
        .findFirst()
        .map(Type::of);
  }

  public int oid() {
    return definition == null ? kind.oid : definition.oid();
  }

  /** Returns pg_type's typlen. */
  public int size() {
    return kind.size;
  }

  /** Returns length and scale packed as in pg_attribute's atttypmod. */
  public int typmod() {
    if (length < 0 || isTimestamp()) {
      return length;
    }
    return (kind == Kind.NUMERIC ? (length << 16) | scale : length) + MODIFIER_OFFSET;
  }

  /** Returns the name as PostgreSQL's format_type prints it. */
  public String sqlName() {
    if (definition != null) {
      return Identifiers.quote(definition.name());
    }
    if (length < 0) {
      return kind == Kind.CHAR ? kind.catalogName : kind.sqlName;
    }
    if (isTimestamp()) {
      return kind.sqlName.replace("timestamp", "timestamp(" + length + ")");
    }
    return kind.sqlName + "(" + length + (kind == Kind.NUMERIC ? "," + scale : "") + ")";
  }

  /** Returns the name without a length or scale, as error messages give it. */
  public String baseName() {
    return definition == null ? kind.sqlName : sqlName();
  }

  public boolean isEnum() {
    return definition != null;
  }

  /** Returns the definition of a type that is known to be an enum. */
  public EnumType asEnum() {
    return Objects.requireNonNull(definition);
  }

  public boolean isInteger() {
    return kind == Kind.SMALLINT || kind == Kind.INTEGER || kind == Kind.BIGINT;
  }

  public boolean isText() {
    return kind == Kind.TEXT || kind == Kind.VARCHAR || kind == Kind.CHAR;
  }

  public boolean isTimestamp() {
    return kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMPTZ;
  }

  /** Returns whether values are held as a {@code long}. */
  public boolean isLong() {
    return isInteger() || isTimestamp() || kind == Kind.DATE;
  }

  /** Returns this type without its length and scale. */
  public Type unlimited() {
    return length < 0 ? this : of(kind);
  }

  @Override
  public String toString() {
    return sqlName();
  }
}
