package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import org.jspecify.annotations.Nullable;

/**
 * What a row gave: a result, the stored {@link Reason} why it does not fit, or neither if it is
 * absent or left out.
 */
record Attempt<T>(@Nullable T result, @Nullable Bytes misfit) {
  /** A computation on a row that may fail with a SQL error. */
  interface Conversion<T> {
    @Nullable T convert(Bytes row);
  }

  static <T> Attempt<T> of(@Nullable Bytes row, Conversion<T> conversion) {
    try {
      return new Attempt<>(row == null ? null : conversion.convert(row), null);
    } catch (SqlException e) {
      return new Attempt<>(null, Reason.of(e));
    }
  }
}
