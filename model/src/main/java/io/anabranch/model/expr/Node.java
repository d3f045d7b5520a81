package io.anabranch.model.expr;

import org.jspecify.annotations.Nullable;

/** One step of a compiled expression. */
interface Node {
  @Nullable Object value(Frame frame);

  /** Returns a value that is held as a long, and notes in the frame whether it is NULL. */
  default long unboxed(Frame frame) {
    Object value = value(frame);
    frame.wasNull = value == null;
    return value == null ? 0 : (Long) value;
  }

  /** A step that works on longs, and boxes one only when asked. */
  interface OfLong extends Node {
    @Override
    long unboxed(Frame frame);

    @Override
    default @Nullable Object value(Frame frame) {
      long value = unboxed(frame);
      return frame.wasNull ? null : value;
    }
  }
}
