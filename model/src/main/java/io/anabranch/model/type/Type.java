package io.anabranch.model.type;

import com.google.common.base.Preconditions;
import io.anabranch.base.WireTag;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type.
 *
 * @param length the n of varchar(n) and char(n), the precision of numeric or a timestamp, or -1
 * @param scale the scale of numeric(p,s), or -1
 * @param definition the values of an enum, or null
 * @param element the type of an array's elements, whose length and scale the array shares, or null
 * @param alias set for a type of the system catalogs, which behaves as this one but for its name
 */
public record Type(
    Kind kind,
    int length,
    int scale,
    @Nullable EnumType definition,
    @Nullable Type element,
    @Nullable Alias alias) {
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
  public static final Type TIME = of(Kind.TIME);
  public static final Type JSON = of(Kind.JSON);
  public static final Type JSONB = of(Kind.JSONB);
  public static final Type INET = of(Kind.INET);
  public static final Type INTERVAL = of(Kind.INTERVAL);
  public static final Type UNKNOWN = of(Kind.UNKNOWN);
  public static final Type NAME = TEXT.as(Alias.NAME);

  public static final Type LETTER = TEXT.as(Alias.CHAR);
  public static final Type VOID = TEXT.as(Alias.VOID);
  public static final Type OID = BIGINT.as(Alias.OID);
  public static final Type INT2VECTOR = SMALLINT.array().as(Alias.INT2VECTOR);
  public static final Type OIDVECTOR = OID.array().as(Alias.OIDVECTOR);

  /** PostgreSQL counts a value's four-byte header into the modifiers of text and numeric. */
  private static final int MODIFIER_OFFSET = 4;

  /** The families of types. {@link Values} lists the Java class of each one's values. */
  public enum Kind {
    @WireTag(0x5fc31e)
    BOOLEAN("boolean", "bool", 16, 1000, 1),
    @WireTag(0xd153da)
    SMALLINT("smallint", "int2", 21, 1005, 2),
    @WireTag(0x4bd2e1)
    INTEGER("integer", "int4", 23, 1007, 4),
    @WireTag(0x246014)
    BIGINT("bigint", "int8", 20, 1016, 8),
    @WireTag(0xe81cb1)
    NUMERIC("numeric", "numeric", 1700, 1231, -1),
    @WireTag(0xcb1061)
    REAL("real", "float4", 700, 1021, 4),
    @WireTag(0xcf5358)
    DOUBLE("double precision", "float8", 701, 1022, 8),
    @WireTag(0x47c276)
    TEXT("text", "text", 25, 1009, -1),
    @WireTag(0x7bf944)
    VARCHAR("character varying", "varchar", 1043, 1015, -1),
    @WireTag(0xa82881)
    CHAR("character", "bpchar", 1042, 1014, -1),
    @WireTag(0xac4974)
    BYTEA("bytea", "bytea", 17, 1001, -1),
    @WireTag(0x2834ab)
    UUID("uuid", "uuid", 2950, 2951, 16),
    @WireTag(0x18c77f)
    DATE("date", "date", 1082, 1182, 4),
    @WireTag(0x42f394)
    TIMESTAMP("timestamp without time zone", "timestamp", 1114, 1115, 8),
    @WireTag(0x874e2c)
    TIMESTAMPTZ("timestamp with time zone", "timestamptz", 1184, 1185, 8),
    @WireTag(0x018549)
    JSONB("jsonb", "jsonb", 3802, 3807, -1),
    @WireTag(0x78cf57)
    INTERVAL("interval", "interval", 1186, 1187, 16),
    @WireTag(0x6b1e93)
    TIME("time without time zone", "time", 1083, 1183, 8),
    @WireTag(0x92b7a1)
    JSON("json", "json", 114, 199, -1),
    @WireTag(0xc40d7f)
    INET("inet", "inet", 869, 1041, -1),
    /** Any enum. Its name and number are in the type's definition. */
    @WireTag(0x3e91a7)
    ENUM("anyenum", "anyenum", 3500, 1009, 4),
    /** Any array, of one dimension. Its name and number follow from the type's element. */
    @WireTag(0x5a17c4)
    ARRAY("anyarray", "anyarray", 2277, 0, -1),
    /** A quoted literal or a parameter that its context has not typed yet. */
    @WireTag(0x63a039)
    UNKNOWN("unknown", "unknown", 705, 1009, -2);

    private final String sqlName;
    private final String catalogName;
    private final int oid;
    private final int arrayOid;
    private final int size;

    Kind(String sqlName, String catalogName, int oid, int arrayOid, int size) {
      this.sqlName = sqlName;
      this.catalogName = catalogName;
      this.oid = oid;
      this.arrayOid = arrayOid;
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

  /** The types that results and the system catalogs have, and users' tables do not. */
  public enum Alias {
    @WireTag(0x1c44e0)
    NAME(19, 1003, 64),

    /** The one-byte "char", which some drivers read as bytes. */
    @WireTag(0x2b7e19)
    CHAR(18, 1002, 1),

    @WireTag(0x6d03f2)
    VOID(2278, 1009, 4),
    @WireTag(0xe458b3)
    OID(26, 1028, 4),
    /** Vectors are written {@code 1 2}, and counted from 0. */
    @WireTag(0x37ac64)
    INT2VECTOR(22, 0, -1),
    @WireTag(0xb9f015)
    OIDVECTOR(30, 0, -1);

    private final int oid;
    private final int arrayOid;
    private final int size;

    Alias(int oid, int arrayOid, int size) {
      this.oid = oid;
      this.arrayOid = arrayOid;
      this.size = size;
    }
  }

  public Type {
    Preconditions.checkArgument(
        (kind == Kind.ARRAY) == (element != null), "only an array has an element, and needs one");
    Preconditions.checkArgument(
        (kind == Kind.ENUM) == (definition != null),
        "only an enum has a definition, and needs one");
  }

  public Type(Kind kind, int length, int scale) {
    this(kind, length, scale, null);
  }

  public Type(Kind kind, int length, int scale, @Nullable EnumType definition) {
    this(kind, length, scale, definition, null, null);
  }

  /** Returns every type of single values that a column can have without defining it. */
  public static List<Type> builtIn() {
    return Arrays.stream(Kind.values())
        .filter(kind -> kind != Kind.UNKNOWN && kind != Kind.ENUM && kind != Kind.ARRAY)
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

  /** Returns those, the catalogs' name, oid and "char", and the arrays of all of them. */
  public static Stream<Type> predefined() {
    return Stream.concat(builtIn().stream(), Stream.of(NAME, OID, LETTER))
        .flatMap(type -> Stream.of(type, type.array()));
  }

  public static Optional<Type> ofOid(int oid) {
    return Stream.concat(predefined(), Stream.of(UNKNOWN))
        .filter(type -> type.oid() == oid)
        .findFirst();
  }

  private Type as(Alias name) {
    return new Type(kind, length, scale, definition, element, name);
  }

  /** Returns the type of arrays of this type. */
  public Type array() {
    if (isArray()) {
      throw ArrayValue.severalDimensions();
    }
    return new Type(Kind.ARRAY, length, scale, null, this, null);
  }

  public boolean isArray() {
    return element != null;
  }

  /** Returns the type of an array's elements, and any other type as it is. */
  public Type scalar() {
    return element == null ? this : element;
  }

  /** Returns the name in pg_type, such as int4 or _int4. */
  public String catalogName() {
    if (alias != null) {
      return alias.name().toLowerCase(Locale.ROOT);
    }
    if (element != null) {
      return "_" + element.catalogName();
    }
    return definition == null ? kind.catalogName : definition.name();
  }

  /**
   * Returns the number by which clients know the type. To them an array of enums is one of text.
   */
  public int oid() {
    if (alias != null) {
      return alias.oid;
    }
    if (element != null) {
      return element.alias == null ? element.kind.arrayOid : element.alias.arrayOid;
    }
    return definition == null ? kind.oid : definition.oid();
  }

  /** Returns pg_type's typlen. */
  public int size() {
    return alias == null ? kind.size : alias.size;
  }

  /** Returns how many bytes hold any value of an integer type, with its sign. */
  int width() {
    return kind.size;
  }

  /** Returns length and scale packed as in pg_attribute's atttypmod. */
  public int typmod() {
    if (element != null) {
      return element.typmod();
    }
    if (length < 0 || hasClock()) {
      return length;
    }
    return (kind == Kind.NUMERIC ? (length << 16) | scale : length) + MODIFIER_OFFSET;
  }

  /** Returns the name as PostgreSQL's format_type prints it. */
  public String sqlName() {
    if (alias != null) {
      return alias == Alias.CHAR ? "\"char\"" : catalogName();
    }
    if (element != null) {
      return element.sqlName() + "[]";
    }
    if (definition != null) {
      return Identifiers.quote(definition.name());
    }
    if (length < 0) {
      return kind == Kind.CHAR ? kind.catalogName : kind.sqlName;
    }
    if (hasClock()) {
      return kind.sqlName.replaceFirst(" ", "(" + length + ") ");
    }
    return kind.sqlName + "(" + length + (kind == Kind.NUMERIC ? "," + scale : "") + ")";
  }

  /** Returns the name without a length or scale, as error messages give it. */
  public String baseName() {
    if (definition != null || alias != null) {
      return sqlName();
    }
    return element == null ? kind.sqlName : element.baseName() + "[]";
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

  /** Returns whether values have a time of day, whose precision is the type's length. */
  public boolean hasClock() {
    return isTimestamp() || kind == Kind.TIME;
  }

  public boolean isJson() {
    return kind == Kind.JSON || kind == Kind.JSONB;
  }

  /** Returns whether SQL can compare values, and so sort, group and index them. */
  public boolean isComparable() {
    return scalar().kind != Kind.JSON;
  }

  /** Returns whether values are held as a {@code long}. */
  public boolean isLong() {
    return isInteger() || hasClock() || kind == Kind.DATE;
  }

  /** Returns this type without its length and scale. */
  public Type unlimited() {
    return length < 0 ? this : element == null ? of(kind) : element.unlimited().array();
  }

  @Override
  public String toString() {
    return sqlName();
  }
}
