package io.anabranch.model.expr;

import com.google.common.base.VerifyException;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.time.DateTimeException;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * Turns a function's fault on some value into an error of that row. Inside a logged commit it would
 * otherwise end every replica, at every start. The message is fixed, since replicas store it.
 */
record ContainedNode(Node inner) implements Node {
  @Override
  public @Nullable Object value(Frame frame) {
    try {
      return inner.value(frame);
    } catch (RuntimeException failure) {
      throw contained(failure);
    }
  }

  @Override
  public long unboxed(Frame frame) {
    try {
      return inner.unboxed(frame);
    } catch (RuntimeException failure) {
      throw contained(failure);
    }
  }

  /** Any other kind is how a caller stops the work, and says nothing of the row. */
  private static RuntimeException contained(RuntimeException failure) {
    return switch (failure) {
      case ArithmeticException _,
          ClassCastException _,
          DateTimeException _,
          IllegalArgumentException _,
          IndexOutOfBoundsException _,
          NegativeArraySizeException _,
          NoSuchElementException _,
          NullPointerException _,
          UnsupportedOperationException _,
          VerifyException _ ->
          new SqlException(
              SqlState.DATA_EXCEPTION, "an expression cannot be computed for this row");
      default -> failure;
    };
  }
}
