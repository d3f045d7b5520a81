package io.anabranch.model.expr;

import static io.anabranch.model.type.Type.Kind.BIGINT;
import static io.anabranch.model.type.Type.Kind.DOUBLE;
import static io.anabranch.model.type.Type.Kind.INTEGER;
import static io.anabranch.model.type.Type.Kind.NUMERIC;
import static io.anabranch.model.type.Type.Kind.REAL;
import static io.anabranch.model.type.Type.Kind.SMALLINT;

import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Numerics;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Type.Kind;
import io.anabranch.model.type.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;

/** Arithmetic and rounding, for integers, numeric and floating point. */
final class NumberFunctions {
  /** From narrow to wide. */
  private static final List<Kind> INTEGERS = List.of(SMALLINT, INTEGER, BIGINT);

  private NumberFunctions() {}

  static void defineIn(Library library) {
    for (Kind left : INTEGERS) {
      for (Kind right : INTEGERS) {
        defineIntegerOperators(library, left, right);
      }
      defineIntegerFunctions(library, left);
    }
    defineNumeric(library);
    for (Kind left : List.of(REAL, DOUBLE)) {
      for (Kind right : List.of(REAL, DOUBLE)) {
        defineFloatingOperators(library, left, right);
      }
      library.define("+", left, left).as(a -> a.value(0));
      library.define("-", left, left).as(a -> boxed(left, -a.floating(0)));
      library.define("abs @", left, left).as(a -> boxed(left, Math.abs(a.floating(0))));
    }
    library.define("round", DOUBLE, DOUBLE).as(a -> Math.rint(a.floating(0)));
    library.define("ceil ceiling", DOUBLE, DOUBLE).as(a -> Math.ceil(a.floating(0)));
    library.define("floor", DOUBLE, DOUBLE).as(a -> Math.floor(a.floating(0)));
    library
        .define("trunc", DOUBLE, DOUBLE)
        .as(a -> a.floating(0) < 0 ? Math.ceil(a.floating(0)) : Math.floor(a.floating(0)));
    library
        .define("sign", DOUBLE, DOUBLE)
        .as(a -> a.floating(0) > 0 ? 1.0 : a.floating(0) < 0 ? -1.0 : 0.0);
  }

  private static void defineIntegerOperators(Library library, Kind left, Kind right) {
    Kind result = INTEGERS.get(Math.max(INTEGERS.indexOf(left), INTEGERS.indexOf(right)));
    library.define("+", result, left, right).onLongs(Math::addExact);
    library.define("-", result, left, right).onLongs(Math::subtractExact);
    library.define("*", result, left, right).onLongs(Math::multiplyExact);
    library.define("/", result, left, right).onLongs(Math::divideExact);
  }

  private static void defineIntegerFunctions(Library library, Kind kind) {
    library
        .define("to_char", Kind.TEXT, kind, Kind.TEXT)
        .stable()
        .as(a -> NumberTemplate.format(BigDecimal.valueOf(a.integer(0)), a.text(1)));
    Type type = Type.of(kind);
    int bits = Math.max(type.size(), Integer.BYTES) * Byte.SIZE;
    int spare = Long.SIZE - type.size() * Byte.SIZE;
    library.define("% mod", kind, kind, kind).onLongs((a, b) -> a % b);
    library.define("&", kind, kind, kind).onLongs((a, b) -> a & b);
    library.define("|", kind, kind, kind).onLongs((a, b) -> a | b);
    library.define("#", kind, kind, kind).onLongs((a, b) -> a ^ b);
    library
        .define("<<", kind, kind, INTEGER)
        .onLongs((a, b) -> ((a << (b & (bits - 1))) << spare) >> spare);
    library.define(">>", kind, kind, INTEGER).onLongs((a, b) -> a >> (b & (bits - 1)));
    library.define("~", kind, kind).as(a -> ~a.integer(0));
    library.define("+", kind, kind).as(a -> a.value(0));
    library.define("-", kind, kind).as(a -> negate(type, a.integer(0)));
    library
        .define("abs @", kind, kind)
        .as(a -> a.integer(0) < 0 ? negate(type, a.integer(0)) : a.integer(0));
  }

  private static long negate(Type type, long value) {
    if (value == Long.MIN_VALUE) {
      throw Values.outOfRange(type);
    }
    return Values.fitInteger(type, -value);
  }

  private static void defineNumeric(Library library) {
    library
        .define("to_char", Kind.TEXT, NUMERIC, Kind.TEXT)
        .stable()
        .as(a -> NumberTemplate.format(a.numeric(0), a.text(1)));
    library
        .define("+", NUMERIC, NUMERIC, NUMERIC)
        .as(a -> Numerics.checked(a.numeric(0).add(a.numeric(1))));
    library
        .define("-", NUMERIC, NUMERIC, NUMERIC)
        .as(a -> Numerics.checked(a.numeric(0).subtract(a.numeric(1))));
    library
        .define("*", NUMERIC, NUMERIC, NUMERIC)
        .as(a -> Numerics.multiply(a.numeric(0), a.numeric(1)));
    library
        .define("/", NUMERIC, NUMERIC, NUMERIC)
        .as(a -> Numerics.divide(a.numeric(0), a.numeric(1)));
    library.define("div", NUMERIC, NUMERIC, NUMERIC).as(NumberFunctions::wholeQuotient);
    library
        .define("% mod", NUMERIC, NUMERIC, NUMERIC)
        .as(a -> a.numeric(0).subtract(wholeQuotient(a).multiply(a.numeric(1))));
    library.define("+", NUMERIC, NUMERIC).as(a -> a.value(0));
    library.define("-", NUMERIC, NUMERIC).as(a -> a.numeric(0).negate());
    library.define("abs @", NUMERIC, NUMERIC).as(a -> a.numeric(0).abs());
    library.define("sign", NUMERIC, NUMERIC).as(a -> BigDecimal.valueOf(a.numeric(0).signum()));
    library.define("scale", INTEGER, NUMERIC).as(a -> (long) a.numeric(0).scale());
    library
        .define("trim_scale", NUMERIC, NUMERIC)
        .as(a -> Numerics.checked(a.numeric(0).stripTrailingZeros()));
    Map.of(
            "round",
            RoundingMode.HALF_UP,
            "trunc",
            RoundingMode.DOWN,
            "floor",
            RoundingMode.FLOOR,
            "ceil ceiling",
            RoundingMode.CEILING)
        .forEach((names, mode) ->
            library.define(names, NUMERIC, NUMERIC).as(a -> Numerics.round(a.numeric(0), 0, mode)));
    library
        .define("round", NUMERIC, NUMERIC, INTEGER)
        .as(a -> Numerics.round(a.numeric(0), a.integer(1), RoundingMode.HALF_UP));
    library
        .define("trunc", NUMERIC, NUMERIC, INTEGER)
        .as(a -> Numerics.round(a.numeric(0), a.integer(1), RoundingMode.DOWN));
  }

  private static BigDecimal wholeQuotient(Arguments a) {
    if (a.numeric(1).signum() == 0) {
      throw Numerics.divisionByZero();
    }
    return Numerics.checked(a.numeric(0).divide(a.numeric(1), 0, RoundingMode.DOWN));
  }

  private static void defineFloatingOperators(Library library, Kind left, Kind right) {
    Kind result = left == right ? left : DOUBLE;
    library
        .define("+", result, left, right)
        .as(a -> addFloating(result, a.floating(0), a.floating(1)));
    library
        .define("-", result, left, right)
        .as(a -> addFloating(result, a.floating(0), -a.floating(1)));
    library
        .define("*", result, left, right)
        .as(a -> {
          double x = a.floating(0);
          double y = a.floating(1);
          return checked(
              result, x * y, Double.isInfinite(x) || Double.isInfinite(y), x == 0 || y == 0);
        });
    library
        .define("/", result, left, right)
        .as(a -> {
          double x = a.floating(0);
          double y = a.floating(1);
          if (y == 0 && !Double.isNaN(x)) {
            throw Numerics.divisionByZero();
          }
          return checked(result, x / y, Double.isInfinite(x), x == 0 || Double.isInfinite(y));
        });
  }

  static Number addFloating(Kind kind, double x, double y) {
    return checked(kind, x + y, Double.isInfinite(x) || Double.isInfinite(y), true);
  }

  private static Number checked(
      Kind kind, double result, boolean mayBeInfinite, boolean mayBeZero) {
    Number rounded = boxed(kind, result);
    Casts.checkedFloating(rounded.doubleValue(), mayBeInfinite, mayBeZero);
    return rounded;
  }

  private static Number boxed(Kind kind, double value) {
    if (kind == REAL) {
      return (float) value;
    }
    return value;
  }
}
