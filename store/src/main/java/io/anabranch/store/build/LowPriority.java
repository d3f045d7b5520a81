package io.anabranch.store.build;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.ThreadFactory;

/**
 * Makes threads that get little of a processor that others want. Java's own priorities do nothing
 * on Linux.
 */
public final class LowPriority implements ThreadFactory {
  private static final int PRIO_PROCESS = 0;
  private static final int THIS_THREAD = 0;

  /**
   * About a tenth of a contended processor. With less, a builder that loses its processor holds up
   * the garbage collector, and with it every write, for hundreds of milliseconds.
   */
  private static final int NICENESS = 10;

  private final ThreadFactory threads = Thread.ofPlatform().daemon().name("builder-", 0).factory();

  @Override
  public Thread newThread(Runnable task) {
    return threads.newThread(() -> {
      // Elsewhere this call would slow the whole process.
      if (System.getProperty("os.name").equals("Linux")) {
        lower();
      }
      task.run();
    });
  }

  private static void lower() {
    Linker linker = Linker.nativeLinker();
    var integer = ValueLayout.JAVA_INT;
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(integer, integer, integer, integer))
          .invoke(PRIO_PROCESS, THIS_THREAD, NICENESS);
    } catch (Throwable e) {
      throw new IllegalStateException("could not lower the builder's priority", e);
    }
  }
}
