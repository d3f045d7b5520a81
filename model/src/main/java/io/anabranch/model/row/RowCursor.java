package io.anabranch.model.row;

import io.anabranch.base.Bytes;

/** An ordered pass over keys and values, for one thread. It starts before the first entry. */
public interface RowCursor extends AutoCloseable {
  boolean next();

  Bytes key();

  Bytes value();

  @Override
  void close();
}
