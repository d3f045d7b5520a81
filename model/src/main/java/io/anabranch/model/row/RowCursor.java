package io.anabranch.model.row;

import io.anabranch.base.Bytes;

/** An ordered pass over keys and values, for one thread. It starts before the first entry. */
public interface RowCursor extends AutoCloseable {
  boolean next();

  Bytes key();

  Bytes value();

  /** Says, before the first step, about how many entries will be read. It may then read ahead. */
  default void expect(long entries) {}

  /** Takes one value after another, where it lies. */
  interface Reader {
    /**
     * Takes bytes that hold until the next step, and returns whether it wants another value now.
     */
    boolean read(byte[] array, int from, int length);
  }

  /**
   * Steps on and shows each value for as long as the reader wants. Returns false if the values ran
   * out.
   */
  default boolean showNext(Reader reader) {
    while (next()) {
      Bytes value = value();
      if (!reader.read(value.array(), 0, value.length())) {
        return true;
      }
    }
    return false;
  }

  @Override
  void close();
}
