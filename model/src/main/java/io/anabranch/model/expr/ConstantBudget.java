package io.anabranch.model.expr;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;

/**
 * Counts the constants that some DDL makes, as they are made. A few characters can stand for
 * megabytes, as {@code ''::char(10000000)} does. It is for one thread.
 */
public final class ConstantBudget {
  private static final long MOST_BYTES = 8 << 20;
  private static final int ORDINARY_COPY_BYTES = 200;
  private static final ScopedValue<ConstantBudget> CURRENT = ScopedValue.newInstance();

  private long bytes;

  /** Runs work, and charges the constants that it makes. */
  public void run(Runnable work) {
    ScopedValue.where(CURRENT, this).run(work);
  }

  /** Throws if a budget applies, and this constant takes it past its limit. */
  static Bytes charge(Bytes constant) {
    if (CURRENT.isBound()) {
      CURRENT.get().add(constant.length());
    }
    return constant;
  }

  /** Does the same for a copy that shares its constants now, and will not once it is encoded. */
  public static <T> void chargeCopy(Class<T> type, T definition) {
    if (CURRENT.isBound()) {
      CURRENT.get().add(Math.max(0, Wire.bodyLength(type, definition) - ORDINARY_COPY_BYTES));
    }
  }

  private void add(int more) {
    bytes += more;
    if (bytes > MOST_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the constants and defaults of a schema change take more than "
              + (MOST_BYTES >> 20)
              + " MB");
    }
  }
}
