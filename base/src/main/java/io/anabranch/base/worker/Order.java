package io.anabranch.base.worker;

import io.anabranch.base.budget.Priority;
import java.nio.file.Path;
import java.util.function.Supplier;

/** The terms on which a task runs. Any thread may ask for them, and they may change meanwhile. */
public interface Order {
  /** Returns where the task's files go. */
  Path folder();

  Priority priority();

  /** Returns whether the whole job takes about a second. It then waits for no longer one. */
  boolean isShort();

  /** Throws if the task should stop. */
  void requireWanted();

  /** Runs a step that writes to the folder, which its owner must keep in place meanwhile. */
  default <T> T guard(Supplier<T> step) {
    return step.get();
  }
}
