package io.anabranch.model.expr;

import static io.anabranch.model.type.Type.Kind.DOUBLE;
import static io.anabranch.model.type.Type.Kind.NUMERIC;

import ch.obermuhlner.math.big.BigDecimalMath;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Numerics;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.Function;

/**
 * Roots, powers and logarithms. They use {@link StrictMath}, whose results are the same on every
 * machine, because replicas compute generated columns and index entries each for itself.
 */
final class MathFunctions {
  /** Digits computed past those that are kept, so that the last kept one is rounded rightly. */
  private static final int GUARD_DIGITS = 10;

  /** The most whole digits of an inexact result. More would take seconds to compute. */
  private static final int MAX_WHOLE_DIGITS = 2600;

  /** A whole power takes few multiplications, so it may have as many as any numeric. */
  private static final int MAX_DIGITS_BY_SQUARING = 131_072;

  private MathFunctions() {}

  static void defineIn(Library library) {
    library.define("pi", DOUBLE).as(_ -> Math.PI);
    library
        .define("sqrt |/", DOUBLE, DOUBLE)
        .as(a -> {
          checkRoot(a.floating(0));
          return StrictMath.sqrt(a.floating(0));
        });
    library.define("cbrt ||/", DOUBLE, DOUBLE).as(a -> StrictMath.cbrt(a.floating(0)));
    library
        .define("exp", DOUBLE, DOUBLE)
        .as(a ->
            Casts.checkedFloating(
                StrictMath.exp(a.floating(0)),
                Double.isInfinite(a.floating(0)),
                Double.isInfinite(a.floating(0))));
    library
        .define("ln", DOUBLE, DOUBLE)
        .as(a -> {
          checkLogarithm(a.floating(0));
          return StrictMath.log(a.floating(0));
        });
    library
        .define("log log10", DOUBLE, DOUBLE)
        .as(a -> {
          checkLogarithm(a.floating(0));
          return StrictMath.log10(a.floating(0));
        });
    library
        .define("^ power pow", DOUBLE, DOUBLE, DOUBLE)
        .as(a -> power(a.floating(0), a.floating(1)));
    library
        .define("sqrt", NUMERIC, NUMERIC)
        .revised(_ -> true)
        .as(a -> root(a.numeric(0), a.revised() ? RoundingMode.DOWN : RoundingMode.HALF_UP));
    library.define("exp", NUMERIC, NUMERIC).as(bySeries(a -> exponential(a.numeric(0))));
    library
        .define("ln", NUMERIC, NUMERIC)
        .as(
            bySeries(a ->
                inexact(
                    logarithmDigits(a.numeric(0)),
                    context -> Logarithms.natural(a.numeric(0), context),
                    a.numeric(0))));
    library
        .define("log log10", NUMERIC, NUMERIC)
        .as(bySeries(a -> logarithm(BigDecimal.TEN, a.numeric(0))));
    library
        .define("log", NUMERIC, NUMERIC, NUMERIC)
        .as(bySeries(a -> logarithm(a.numeric(0), a.numeric(1))));
    library
        .define("^ power pow", NUMERIC, NUMERIC, NUMERIC)
        .revised(
            Revisions.whenArgument(
                1,
                BigDecimal.class,
                exponent -> !isWhole(exponent) || exponent.abs().compareTo(BigDecimal.TEN) > 0))
        .as(
            bySeries(a -> {
              // A whole power takes a multiplication or two for each bit of its exponent.
              long exponentDigits = Math.max(0, a.numeric(1).precision() - a.numeric(1).scale());
              a.take(8 * exponentDigits * Steps.of(a.numeric(1)));
              return power(a.numeric(0), a.numeric(1), a.revised());
            }));
  }

  /** Counts a function's work as a few multiplications for each digit of its result. */
  private static Signature.Body bySeries(Function<Arguments, BigDecimal> function) {
    return a -> {
      BigDecimal result = function.apply(a);
      long digits = Math.min(Math.max(result.precision(), result.scale()), MAX_WHOLE_DIGITS);
      a.take(4 * (digits + GUARD_DIGITS) * Steps.ofDigits(digits + GUARD_DIGITS));
      return result;
    };
  }

  private static double power(double base, double exponent) {
    checkPower(base, exponent, Double.isNaN(exponent) || exponent == Math.rint(exponent));
    boolean exact = base == 0 || Double.isInfinite(base) || Double.isInfinite(exponent);
    return Math.abs(base) == 1 && (base > 0 || Double.isInfinite(exponent))
        ? 1
        : Casts.checkedFloating(StrictMath.pow(base, exponent), exact, exact);
  }

  /** The guard digits must be cut off: rounding them up can carry into the last digit kept. */
  private static BigDecimal root(BigDecimal number, RoundingMode guard) {
    checkRoot(number.signum());
    return inexact(
        2 * Numerics.weight(number) + 1,
        context -> number.sqrt(new MathContext(context.getPrecision(), guard)),
        number);
  }

  private static BigDecimal exponential(BigDecimal exponent) {
    double digits = exponent.doubleValue() * StrictMath.log10(Math.E);
    return inexact(
        (int) digits,
        context ->
            digits < -MAX_WHOLE_DIGITS ? BigDecimal.ZERO : BigDecimalMath.exp(exponent, context),
        exponent);
  }

  private static BigDecimal logarithm(BigDecimal base, BigDecimal number) {
    int digits = logarithmDigits(number) - logarithmDigits(base);
    if (base.compareTo(BigDecimal.ONE) == 0) {
      throw Numerics.divisionByZero();
    }
    return inexact(
        digits,
        context ->
            Logarithms.natural(number, context).divide(Logarithms.natural(base, context), context),
        base,
        number);
  }

  /** Estimates the power of ten of a number's natural logarithm. */
  private static int logarithmDigits(BigDecimal number) {
    checkLogarithm(number.signum());
    if (Math.abs(number.doubleValue() - 1) > 0.1 + 1e-12) {
      return (int) StrictMath.log10(Math.abs(roughLogarithm(number)));
    }
    BigDecimal excess = number.subtract(BigDecimal.ONE);
    return excess.signum() == 0 ? 0 : excess.precision() - excess.scale() - 1;
  }

  private static double roughLogarithm(BigDecimal number) {
    return Logarithms.natural(number.abs(), MathContext.DECIMAL64).doubleValue();
  }

  private static boolean isWhole(BigDecimal number) {
    return number.stripTrailingZeros().scale() <= 0;
  }

  private static BigDecimal power(BigDecimal base, BigDecimal exponent, boolean revised) {
    boolean whole = isWhole(exponent);
    checkPower(base.signum(), exponent.signum(), whole);
    double digits =
        base.signum() == 0
            ? 0
            : revised && !whole
                ? estimatedDigits(base, exponent)
                : exponent.doubleValue() * roughLogarithm(base) * StrictMath.log10(Math.E);
    int scale =
        whole ? Numerics.scaleFor(0, base) : Numerics.scaleFor((int) digits, base, exponent);
    return rounded(
        (int) digits,
        revised && whole ? MAX_DIGITS_BY_SQUARING : MAX_WHOLE_DIGITS,
        scale,
        context -> digits < -MAX_WHOLE_DIGITS ? BigDecimal.ZERO : raised(base, exponent, context));
  }

  private static BigDecimal raised(BigDecimal base, BigDecimal exponent, MathContext context) {
    if (isWhole(exponent) || base.signum() == 0) {
      return BigDecimalMath.pow(base, exponent, context);
    }
    // These are the library's steps and precisions, on which stored results depend.
    MathContext wider = new MathContext(context.getPrecision() + 6);
    return BigDecimalMath.exp(exponent.multiply(Logarithms.natural(base, wider), wider), wider)
        .round(context);
  }

  /** The result's scale follows from this estimate, so it is rounded as PostgreSQL's is. */
  private static double estimatedDigits(BigDecimal base, BigDecimal exponent) {
    int scale = Math.max(0, 8 - logarithmDigits(base));
    BigDecimal logarithm =
        Logarithms.natural(base, MathContext.DECIMAL64).setScale(scale, RoundingMode.HALF_UP);
    return logarithm.multiply(exponent).setScale(scale, RoundingMode.HALF_UP).doubleValue()
        * 0.434294481903252;
  }

  private static BigDecimal inexact(
      int wholeDigits, Function<MathContext, BigDecimal> compute, BigDecimal... inputs) {
    return rounded(
        wholeDigits,
        MAX_WHOLE_DIGITS,
        Numerics.scaleFor(Math.max(wholeDigits, -MAX_WHOLE_DIGITS), inputs),
        compute);
  }

  private static BigDecimal rounded(
      int wholeDigits, int mostDigits, int scale, Function<MathContext, BigDecimal> compute) {
    if (wholeDigits > mostDigits) {
      throw Numerics.overflow();
    }
    return Numerics.round(
        compute.apply(new MathContext(Math.max(wholeDigits, 0) + scale + GUARD_DIGITS)),
        scale,
        RoundingMode.HALF_UP);
  }

  private static void checkRoot(double number) {
    if (number < 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "cannot take square root of a negative number");
    }
  }

  private static void checkLogarithm(double number) {
    if (number <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
          "cannot take logarithm of " + (number == 0 ? "zero" : "a negative number"));
    }
  }

  private static void checkPower(double base, double exponent, boolean wholeExponent) {
    if (base == 0 && exponent < 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "zero raised to a negative power is undefined");
    }
    if (base < 0 && !wholeExponent) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "a negative number raised to a non-integer power yields a complex result");
    }
  }
}
