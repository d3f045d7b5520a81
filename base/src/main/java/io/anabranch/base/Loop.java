package io.anabranch.base;

import java.time.Duration;
import java.util.concurrent.Executor;

/** One thread that owns some state: its tasks run one at a time, in the order given. */
public interface Loop extends Executor, AutoCloseable {
  /** A task that has not run yet. */
  interface Timer {
    void cancel();
  }

  Timer schedule(Duration delay, Runnable task);

  @Override
  void close();
}
