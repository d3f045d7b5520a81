package io.anabranch.model.expr;

import ch.obermuhlner.math.big.BigDecimalMath;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;

/**
 * Natural logarithms, in time that depends on the digits wanted and not on the number's size. The
 * library's iteration takes a round for each power of e by which a small number is below one.
 */
final class Logarithms {
  private static final int GUARD_DIGITS = 25;
  private static final BigDecimal NEAR_ONE = new BigDecimal("0.01");

  /** Each square root halves the logarithm, so that its series needs fewer terms. */
  private static final int ROOTS = 8;

  private Logarithms() {}

  /** Returns the logarithm of a positive number, rounded to the context. */
  static BigDecimal natural(BigDecimal number, MathContext context) {
    // Near one the library is quick, and its last digits, on which stored results depend, are its
    // own.
    if (number.subtract(BigDecimal.ONE).abs().compareTo(NEAR_ONE) < 0) {
      return BigDecimalMath.log(number, context);
    }
    int digits = context.getPrecision() + GUARD_DIGITS;
    int bits = digits * 10 / 3;
    int exponent = number.precision() - number.scale() - 1;
    BigDecimal unit = new BigDecimal(BigInteger.ONE.shiftLeft(bits));
    BigDecimal mantissa = number.round(new MathContext(digits)).scaleByPowerOfTen(-exponent);
    BigInteger sum = fixedPoint(mantissa.multiply(unit).toBigInteger(), bits);
    if (exponent != 0) {
      sum =
          sum.add(
              fixedPoint(BigInteger.TEN.shiftLeft(bits), bits)
                  .multiply(BigInteger.valueOf(exponent)));
    }
    return new BigDecimal(sum).divide(unit, context);
  }

  /** Sums the series of 2 artanh((x - 1) / (x + 1)), on numbers with so many fractional bits. */
  private static BigInteger fixedPoint(BigInteger number, int bits) {
    BigInteger one = BigInteger.ONE.shiftLeft(bits);
    BigInteger root = number;
    for (int i = 0; i < ROOTS; i++) {
      root = root.shiftLeft(bits).sqrt();
    }
    BigInteger power = root.subtract(one).shiftLeft(bits).divide(root.add(one));
    BigInteger square = power.multiply(power).shiftRight(bits);
    BigInteger sum = BigInteger.ZERO;
    for (long odd = 1; power.bitLength() > 0; odd += 2) {
      sum = sum.add(power.divide(BigInteger.valueOf(odd)));
      power = power.multiply(square).shiftRight(bits);
    }
    return sum.shiftLeft(ROOTS + 1);
  }
}
