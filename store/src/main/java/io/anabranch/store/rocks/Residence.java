package io.anabranch.store.rocks;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Knows where a store's reads find their blocks: in memory, or on its disk. */
public interface Residence {
  /** For a store whose loop may read whatever it wants. */
  Residence MEMORY = () -> false;

  /** Returns whether the loop should leave to other threads what the block cache lacks. */
  boolean isCold();

  /** Runs a read, and then any listener if that has waited for the disk. Any thread. */
  default <T> T watch(Miss.Read what, Supplier<T> read, @Nullable Runnable waited) {
    return read.get();
  }

  /** Returns whether a read is to miss, whatever the block cache has. */
  default boolean lacks(Miss.Read read) {
    return false;
  }

  /** Returns whether the block cache decides too. A simulation cannot repeat what it evicts. */
  default boolean asksCache() {
    return true;
  }

  /** Returns for how long the oldest lookup that is under way has waited. Any thread. */
  default long delayNanos() {
    return 0;
  }
}
