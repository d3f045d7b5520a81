package io.anabranch.base;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Has threads give way to others, for good. It does nothing but on Linux, since elsewhere the call
 * would slow the whole process.
 */
public final class Niceness {
  private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
  private static final int PRIO_PROCESS = 0;
  private static final int THIS_THREAD = 0;

  /**
   * About a tenth of a contended processor. With less, a thread that loses its processor holds up
   * the garbage collector, and with it every write, for longer.
   */
  private static final int NICENESS = 10;

  private Niceness() {}

  public static void lowerThisThread() {
    if (LINUX) {
      lower(THIS_THREAD);
    }
  }

  /** Reaches the JVM's own threads too, by the start of the name that the system has for them. */
  public static void lowerThreadsNamed(String prefix) throws IOException {
    if (!LINUX) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (nameOf(thread).startsWith(prefix)) {
          lower(Integer.parseInt(thread.getFileName().toString()));
        }
      }
    }
  }

  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException _) {
      // It has just ended.
      return "";
    }
  }

  private static void lower(int thread) {
    Linker linker = Linker.nativeLinker();
    var integer = ValueLayout.JAVA_INT;
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(integer, integer, integer, integer))
          .invoke(PRIO_PROCESS, thread, NICENESS);
    } catch (Throwable e) {
      throw new IllegalStateException("could not lower a thread's priority", e);
    }
  }
}
