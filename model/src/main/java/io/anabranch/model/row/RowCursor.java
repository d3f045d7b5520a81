package io.anabranch.model.row;

import io.anabranch.base.Bytes;

/** An ordered pass over keys and values, for one thread. It starts before the first entry. */
public interface RowCursor extends AutoCloseable {
  boolean next();

  Bytes key();

  Bytes value();

  /** Takes a value where it lies. */
  interface Reader {
    void read(byte[] array, int from, int length);
  }

  /** Shows the value, without a copy if it can. The bytes hold until the next step. */
  default void showValue(Reader reader) {
    Bytes value = value();
    reader.read(value.array(), 0, value.length());
  }

  @Override
  void close();
}
