package io.anabranch.model.expr;

import java.util.function.LongSupplier;

/** Gives volatile functions their numbers, so that an evaluation can be repeated. */
public interface Draws {
  /** Where a fresh number comes from. */
  enum Kind {
    RANDOM,
    SECURE_RANDOM,
    CLOCK
  }

  long next(Kind kind, LongSupplier fresh);
}
