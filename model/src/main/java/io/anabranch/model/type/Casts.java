package io.anabranch.model.type;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSetMultimap;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Type.Kind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.UUID;
import java.util.function.Consumer;

/** Which conversions between types exist, when they apply unasked, and what they give. */
public final class Casts {
  /** Where a conversion is allowed. Each context allows those before it too. */
  public enum Context {
    IMPLICIT,
    ASSIGNMENT,
    EXPLICIT
  }

  /** Groups of types that convert among themselves, each implicitly to those after it. */
  public enum Category {
    NUMBER(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.NUMERIC, Kind.REAL, Kind.DOUBLE),
    STRING(Kind.CHAR, Kind.VARCHAR, Kind.TEXT),
    TIME(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ),
    OTHER;

    private final ImmutableList<Kind> kinds;

    Category(Kind... kinds) {
      this.kinds = ImmutableList.copyOf(kinds);
    }

    public static Category of(Kind kind) {
      for (Category category : values()) {
        if (category.kinds.contains(kind)) {
          return category;
        }
      }
      return OTHER;
    }

    /** Returns whether a kind is the one that its category turns to when the choice is open. */
    public static boolean isPreferred(Kind kind) {
      return of(kind) != OTHER && of(kind).kinds.getLast() == kind;
    }
  }

  private static final long MAX_OID = 0xFFFF_FFFFL;

  /** For a kind, those of other categories that can be assigned to it. */
  private static final ImmutableSetMultimap<Kind, Kind> ASSIGNED =
      ImmutableSetMultimap.<Kind, Kind>builder()
          .putAll(Kind.TIME, Kind.TIMESTAMP, Kind.TIMESTAMPTZ, Kind.INTERVAL)
          .put(Kind.JSON, Kind.JSONB)
          .put(Kind.JSONB, Kind.JSON)
          .build();

  private Casts() {}

  public static boolean allowed(Kind from, Kind to, Context context) {
    Category source = Category.of(from);
    Category target = Category.of(to);
    if (from == to || from == Kind.UNKNOWN) {
      return true;
    }
    if (source == target && source != Category.OTHER) {
      return context != Context.IMPLICIT
          || source == Category.STRING
          || source.kinds.indexOf(from) < source.kinds.indexOf(to);
    }
    if (from == Kind.TIME && to == Kind.INTERVAL) {
      return true;
    }
    if (target == Category.STRING || ASSIGNED.containsEntry(to, from)) {
      return context != Context.IMPLICIT;
    }
    return context == Context.EXPLICIT
        && (source == Category.STRING
            || EnumSet.of(from, to).equals(EnumSet.of(Kind.BOOLEAN, Kind.INTEGER))
            || (from == Kind.JSONB && (to == Kind.BOOLEAN || target == Category.NUMBER)));
  }

  /** Like the same for kinds, except that no enum converts to another. */
  public static boolean allowed(Type from, Type to, Context context) {
    if (from.isArray() && to.isArray()) {
      return allowed(from.scalar(), to.scalar(), context);
    }
    return (from.isEnum() && to.isEnum())
        ? from.asEnum().id() == to.asEnum().id()
        : allowed(from.kind(), to.kind(), context);
  }

  /** Returns whether PostgreSQL lets a session's settings decide the conversion's result. */
  public static boolean dependsOnSession(Type source, Type target) {
    Kind from = source.scalar().kind();
    Kind to = target.scalar().kind();
    boolean zoned = from == Kind.TIMESTAMPTZ || to == Kind.TIMESTAMPTZ;
    if (to == Kind.TIME) {
      return zoned || Category.of(from) == Category.STRING;
    }
    boolean throughText =
        Category.of(from) != Category.of(to) && (isTemporal(from) || isTemporal(to));
    return from != to && (zoned || throughText);
  }

  private static boolean isTemporal(Kind kind) {
    return Category.of(kind) == Category.TIME || kind == Kind.INTERVAL;
  }

  /** Returns whether every value converts, and keeps its stored bytes and its key bytes. */
  public static boolean keepsBytes(Type from, Type to) {
    if (from.isArray() && to.isArray()) {
      return to.equals(Type.OIDVECTOR) ? from.equals(to) : keepsBytes(from.scalar(), to.scalar());
    }
    if (to.alias() != null) {
      return from.equals(to);
    }
    if (from.isInteger() && to.isInteger()) {
      return from.width() <= to.width();
    }
    if (from.isEnum() && to.isEnum()) {
      return from.asEnum().isStoredAlikeIn(to.asEnum());
    }
    boolean alike = from.kind() == to.kind() || (isUnpadded(from) && isUnpadded(to));
    if (!alike || to.length() < 0 || from.equals(to)) {
      return alike;
    }
    return to.kind() != Kind.CHAR
        && from.length() >= 0
        && from.length() <= to.length()
        && from.scale() == to.scale();
  }

  private static boolean isUnpadded(Type type) {
    return type.kind() == Kind.TEXT || type.kind() == Kind.VARCHAR;
  }

  /** Converts a value that is not NULL, and fits it to the new type. */
  public static Object convert(Type from, Type to, Object value, boolean explicit, Zone zone) {
    if (from.isEnum() && to.isEnum()) {
      return to.asEnum().adopt((EnumType.Label) value);
    }
    if (from.isArray() && to.isArray()) {
      return convertArray(from, to, (ArrayValue) value, explicit, zone, _ -> {});
    }
    Object changed =
        from.kind() == to.kind() ? value : changeKind(from, to.unlimited(), value, zone);
    return Values.fit(
        to, from.alias() == to.alias() ? changed : changeAlias(from, to, changed), explicit);
  }

  /** Converts an array, and shows each element before and after to an observer, which may throw. */
  public static ArrayValue convertArray(
      Type from,
      Type to,
      ArrayValue value,
      boolean explicit,
      Zone zone,
      Consumer<Object> observer) {
    ArrayValue array =
        value.map(element -> {
          observer.accept(element);
          Object converted = convert(from.scalar(), to.scalar(), element, explicit, zone);
          observer.accept(converted);
          return converted;
        });
    return to.equals(Type.OIDVECTOR) ? new ArrayValue(array.elements(), 0) : array;
  }

  /** An oid has 32 bits and no sign, so it wraps around on its way to and from an integer. */
  private static Object changeAlias(Type from, Type to, Object value) {
    if (to.equals(Type.NAME)) {
      return Identifiers.clip((String) value, Identifiers.MAX_BYTES);
    }
    if (to.equals(Type.OID)) {
      long number = (Long) value;
      if (number < (from.kind() == Kind.BIGINT ? 0 : Integer.MIN_VALUE) || number > MAX_OID) {
        throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "OID out of range");
      }
      return number & MAX_OID;
    }
    return from.equals(Type.OID) && to.equals(Type.INTEGER)
        ? (Object) (long) ((Long) value).intValue()
        : value;
  }

  /** Converts a value that is not NULL, unless converting it back would give another. */
  public static Object convertExactly(Type from, Type to, Object value, Zone zone) {
    Object converted = convert(from, to, value, false, zone);
    if (Values.compare(from, convert(to, from, converted, false, zone), value) != 0) {
      throw new SqlException(
          SqlState.DATA_EXCEPTION,
          "type %s cannot hold the value \"%s\" exactly"
              .formatted(to, TextFormat.format(from, value, zone)));
    }
    return converted;
  }

  /** Converts intervals to times exactly, and 24 hours to the end of the day. */
  public static Object timeOfInterval(Type from, Type to, Object value) {
    if (value instanceof ArrayValue array) {
      return array.map(element -> timeOfInterval(from.scalar(), to.scalar(), element));
    }
    return value instanceof Interval(var months, var days, long micros)
            && months == 0
            && days == 0
            && micros == DateTimes.MICROS_PER_DAY
        ? micros
        : convertExactly(from, to, value, Zone.UTC);
  }

  private static Object changeKind(Type from, Type to, Object value, Zone zone) {
    if (to.isText()) {
      return switch (from.kind()) {
        case BOOLEAN -> value.toString();
        case INET -> ((Inet) value).withBits();
        case CHAR -> Texts.unpad((String) value);
        default -> TextFormat.format(from, value, zone);
      };
    }
    return switch (from.kind()) {
      case TEXT, VARCHAR, CHAR, UNKNOWN, JSON -> TextFormat.parse(to, (String) value, zone);
      case BOOLEAN -> (Boolean) value ? 1L : 0L;
      case SMALLINT, INTEGER, BIGINT -> fromInteger((Long) value, to);
      case NUMERIC -> fromNumeric((BigDecimal) value, to, zone);
      case REAL, DOUBLE -> fromFloating(from, ((Number) value).doubleValue(), to);
      case DATE, TIMESTAMP, TIMESTAMPTZ -> fromTime(from, (Long) value, to, zone);
      case TIME -> new Interval(0, 0, (Long) value);
      case INTERVAL -> Math.floorMod(((Interval) value).micros(), DateTimes.MICROS_PER_DAY);
      case JSONB -> to.kind() == Kind.JSON ? value.toString() : fromJson((Json) value, to, zone);
      case BYTEA, UUID, INET, ENUM, ARRAY ->
          throw new IllegalArgumentException("no cast from " + from + " to " + to);
    };
  }

  private static Object fromInteger(long value, Type to) {
    return switch (to.kind()) {
      case BOOLEAN -> value != 0;
      case NUMERIC -> BigDecimal.valueOf(value);
      case REAL -> (float) value;
      case DOUBLE -> (double) value;
      default -> value;
    };
  }

  private static Object fromNumeric(BigDecimal value, Type to, Zone zone) {
    if (!to.isInteger()) {
      return TextFormat.parse(to, value.toPlainString(), zone);
    }
    try {
      return Numerics.roundHalfUp(value, 0).longValueExact();
    } catch (ArithmeticException e) {
      throw Values.outOfRange(to);
    }
  }

  private static Object fromFloating(Type from, double value, Type to) {
    return switch (to.kind()) {
      case DOUBLE -> value;
      case REAL -> (float) checkedFloating((float) value, Double.isInfinite(value), value == 0);
      case NUMERIC -> {
        if (!Double.isFinite(value)) {
          throw TextFormat.numericNotFinite();
        }
        yield Numerics.checked(
            new BigDecimal(
                    value, new MathContext(TextFormat.decimalDigits(from), RoundingMode.HALF_EVEN))
                .stripTrailingZeros());
      }
      default -> {
        double rounded = Math.rint(value);
        if (!(rounded >= -0x1p63 && rounded < 0x1p63)) {
          throw Values.outOfRange(to);
        }
        yield (long) rounded;
      }
    };
  }

  /** Refuses a result that became infinite or zero only because it is out of range. */
  public static double checkedFloating(double result, boolean mayBeInfinite, boolean mayBeZero) {
    if ((Double.isInfinite(result) && !mayBeInfinite) || (result == 0 && !mayBeZero)) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "value out of range: " + (result == 0 ? "underflow" : "overflow"));
    }
    return result;
  }

  private static long fromTime(Type from, long value, Type to, Zone zone) {
    long local =
        switch (from.kind()) {
          case DATE -> DateTimes.timestamp(value, 0);
          case TIMESTAMPTZ -> DateTimes.toLocal(value, zone);
          default -> value;
        };
    return switch (to.kind()) {
      case DATE -> DateTimes.dateOf(local);
      case TIME -> {
        if (!DateTimes.isFinite(local)) {
          throw SqlException.unsupported("the time of day of an infinite timestamp");
        }
        yield Math.floorMod(local, DateTimes.MICROS_PER_DAY);
      }
      case TIMESTAMPTZ -> DateTimes.toInstant(local, zone);
      default -> local;
    };
  }

  private static Object fromJson(Json value, Type to, Zone zone) {
    return switch (value) {
      case Json.Bool(boolean truth) when to.kind() == Kind.BOOLEAN -> truth;
      case Json.Decimal number when to.kind() != Kind.BOOLEAN ->
          fromNumeric(number.value(), to, zone);
      default ->
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "cannot cast jsonb "
                  + (value instanceof Json.Decimal ? "numeric" : value.typeName())
                  + " to type "
                  + to.sqlName());
    };
  }
}
