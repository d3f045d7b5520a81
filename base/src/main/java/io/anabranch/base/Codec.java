package io.anabranch.base;

import org.jspecify.annotations.Nullable;

/** Writes and reads the values of one type. */
interface Codec {
  /** The deepest nesting of records. Writers keep to it too, so what is written can be read. */
  int MAX_DEPTH = 500;

  void write(WireOutput out, @Nullable Object value);

  @Nullable Object read(WireInput in);
}
