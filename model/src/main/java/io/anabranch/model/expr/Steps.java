package io.anabranch.model.expr;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Json;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * Counts the work of a statement's expressions, so that it can be bounded or stopped. A step is
 * about the work on one character. It is for one thread.
 *
 * <p>Stored expressions are not counted: they must give the same result for ever (see {@link
 * Revisions}).
 */
public final class Steps {
  private static final long MOST_FOR_A_ROW = 1_000_000_000;
  private static final long BETWEEN_CHECKS = 1_000_000;

  private final long interval;
  private final Runnable check;
  private long taken;

  private Steps(long interval, Runnable check) {
    this.interval = interval;
    this.check = check;
  }

  /** For a thread that others wait for, and that no request to cancel can reach within a row. */
  public static Steps boundedForEachRow() {
    return new Steps(
        MOST_FOR_A_ROW,
        () -> {
          throw tooMany();
        });
  }

  /** Bounds no row, but every few milliseconds runs the check, which may throw. */
  public static Steps checkedBy(Runnable check) {
    return new Steps(BETWEEN_CHECKS, check);
  }

  /** Returns whether the present row has taken a millisecond or more, as a rule. */
  boolean areMany() {
    return taken > BETWEEN_CHECKS;
  }

  void beginRow() {
    taken = 0;
  }

  void take(long steps) {
    // No check can stop work that is counted in one piece.
    if (steps > MOST_FOR_A_ROW) {
      throw tooMany();
    }
    taken += steps;
    if (taken > interval) {
      taken = 0;
      check.run();
    }
  }

  private static SqlException tooMany() {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "the statement's expressions take too many steps on one row");
  }

  /** Returns what it costs to read or make a value. */
  static long of(@Nullable Object value) {
    return switch (value) {
      case String text -> 1L + text.length();
      case Bytes bytes -> 1L + bytes.length();
      case BigDecimal number -> ofDigits((long) number.precision() + Math.abs(number.scale()));
      case Json json -> json.heapBytes() / 4;
      case null, default -> 1;
    };
  }

  /** Returns the cost of one multiplication, division or printing of so many digits. */
  static long ofDigits(long digits) {
    return digits + digits * digits / 500;
  }
}
