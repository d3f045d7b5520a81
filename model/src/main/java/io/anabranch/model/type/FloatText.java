package io.anabranch.model.type;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;

/** Prints a real or a double precision with the fewest digits that identify it. */
final class FloatText {
  private static final BigDecimal HALF = new BigDecimal("0.5");

  private FloatText() {}

  /**
   * Prints a number, with an exponent if it would otherwise need more than the plain digits.
   *
   * @param revised false for Java's choice of digits, which stored expressions may depend on
   */
  static String format(Number value, int plainDigits, boolean revised) {
    if (!Double.isFinite(value.doubleValue())) {
      return value.toString();
    }
    if (value.doubleValue() == 0) {
      return value.toString().replace(".0", "");
    }
    BigDecimal digits = new BigDecimal(value.toString()).stripTrailingZeros();
    if (revised && javaMayDiffer(value)) {
      digits = shortest(value, Math.max(1, digits.precision() - 1)).stripTrailingZeros();
    }
    int exponent = digits.precision() - digits.scale() - 1;
    if (exponent >= -4 && exponent < plainDigits) {
      return digits.toPlainString();
    }
    return digits.scaleByPowerOfTen(-exponent).toPlainString()
        + "e"
        + String.format(Locale.ROOT, "%+03d", exponent);
  }

  /**
   * Java may choose a decimal halfway to the next number, which is the shorter one only where the
   * numbers are further apart than 1. It also never prints a single digit where two come closer.
   */
  private static boolean javaMayDiffer(Number value) {
    double size = Math.abs(value.doubleValue());
    return value instanceof Float
        ? size >= 0x1p24 || size < Float.MIN_NORMAL
        : size >= 0x1p53 || size < Double.MIN_NORMAL;
  }

  /** Finds the closest of the shortest decimals that are nearer to a number than to any other. */
  private static BigDecimal shortest(Number value, int fewestDigits) {
    double size = Math.abs(value.doubleValue());
    boolean single = value instanceof Float;
    double below = single ? Math.nextDown((float) size) : Math.nextDown(size);
    double gapAbove = single ? Math.ulp((float) size) : Math.ulp(size);
    BigDecimal exact = new BigDecimal(size);
    BigDecimal low = exact.add(new BigDecimal(below)).multiply(HALF);
    BigDecimal high = exact.add(new BigDecimal(gapAbove).multiply(HALF));
    for (int digits = fewestDigits; ; digits++) {
      for (RoundingMode mode :
          List.of(RoundingMode.HALF_EVEN, RoundingMode.DOWN, RoundingMode.UP)) {
        BigDecimal rounded = exact.round(new MathContext(digits, mode));
        if (rounded.compareTo(low) > 0 && rounded.compareTo(high) < 0) {
          return value.doubleValue() < 0 ? rounded.negate() : rounded;
        }
      }
    }
  }
}
