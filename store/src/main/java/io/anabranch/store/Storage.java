package io.anabranch.store;

import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import java.nio.file.Path;

/** What the stores of one node share: a memory budget, and the threads that build trees. */
@SuppressWarnings("DoNotCallSuggester")
public final class Storage implements AutoCloseable {
  private Storage() {}

  /** Starts storage whose caches, write buffers and sorts stay within the budget together. */
  public static Storage start(long memoryBytes, Scheduler scheduler) {
    return new Storage();
  }

  /**
   * Starts small storage that builds only through the scheduler, so that a seed decides the order.
   */
  public static Storage simulated(Scheduler scheduler) {
    return new Storage();
  }

  /**
   * Opens the store in a folder, which may be absent, empty or a {@link Store#checkpoint}. Blocks.
   * From then on the store belongs to the loop.
   */
  public Store open(Path folder, Loop loop) {
    throw new UnsupportedOperationException();
  }

  /** Frees what is shared. Close the stores first. */
  @Override
  public void close() {}
}
