package io.anabranch.store.rocks;

import io.anabranch.model.row.RowCursor;

/** An ordered pass for one thread. Its key and value hold only until the next step. */
public interface Scan extends AutoCloseable {
  boolean next();

  Span key();

  Span value();

  /** Does what {@link RowCursor#showNext} does. */
  default boolean showNext(RowCursor.Reader reader) {
    while (next()) {
      Span value = value();
      if (!reader.read(value.array(), value.from(), value.length()) || !showReady(reader)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Steps through any values that lie side by side in memory, and returns whether the reader wants
   * more.
   */
  default boolean showReady(RowCursor.Reader reader) {
    return true;
  }

  @Override
  void close();
}
