package io.anabranch.store.rocks;

import com.google.common.util.concurrent.Monitor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps new views out while the database holds part of a batch. Any thread. */
public final class ViewGate {
  private final Monitor monitor = new Monitor();
  private volatile boolean shut;
  private @Nullable Thread writer;
  private volatile @Nullable RuntimeException failure;
  private final Monitor.Guard passable = monitor.newGuard(() -> writer == null || failure != null);

  /** Makes other threads wait until this one has ended its batch. */
  void close() {
    set(Thread.currentThread(), null);
  }

  void open() {
    set(null, null);
  }

  /** Refuses readers until the gate is opened, because the batch cannot be ended. */
  void fail(RuntimeException cause) {
    set(null, cause);
  }

  /** Refuses readers for good. */
  void shut() {
    shut = true;
    fail(Failures.closed());
  }

  public boolean isShut() {
    return shut;
  }

  private void set(@Nullable Thread nextWriter, @Nullable RuntimeException nextFailure) {
    monitor.enter();
    try {
      writer = nextWriter;
      failure = shut ? Failures.closed() : nextFailure;
    } finally {
      monitor.leave();
    }
  }

  /** Throws if part of a failed batch could not be taken back. */
  public void requireWhole() {
    RuntimeException cause = failure;
    if (cause != null) {
      throw cause;
    }
  }

  View pass(Supplier<View> open) {
    monitor.enter();
    try {
      if (!Thread.currentThread().equals(writer)) {
        monitor.waitForUninterruptibly(passable);
      }
      requireWhole();
      return open.get();
    } finally {
      monitor.leave();
    }
  }
}
