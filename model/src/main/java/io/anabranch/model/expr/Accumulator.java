package io.anabranch.model.expr;

import io.anabranch.base.Bytes;
import org.jspecify.annotations.Nullable;

/** The running state of one aggregate for one group. Shards send it, and the gateway merges it. */
public interface Accumulator {
  /** Takes in a value. NULL is ignored, so count(*) is given any other. */
  void add(@Nullable Object value);

  Bytes state();

  /** Takes in the {@link #state} of another accumulator of the same aggregate. */
  void merge(Bytes state);

  @Nullable Object result();

  /** Does the same, and runs a check between values if that takes a pass over them. */
  default @Nullable Object result(Runnable check) {
    return result();
  }
}
