package io.anabranch.base;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Named places at which a test can crash or freeze a process. They cost one read while off.
 *
 * <p>A process that is started with {@code ANABRANCH_FAILPOINTS=FOLDER} looks for a file named
 * after each point that it reaches. The file holds {@code crash} or {@code freeze}. The first
 * process to rename it to {@code NAME.reached} acts on it, and writes its process id there. A
 * frozen thread goes on when that file is deleted. A file named {@code NAME.all} freezes every
 * thread that comes, of any process, until it is deleted.
 *
 * <p>Only a checkout's build obeys the variable: {@code scripts/build.sh} leaves a mark beside its
 * jars, and a release has none.
 */
public final class Failpoints {
  public static final String FOLDER_VARIABLE = "ANABRANCH_FAILPOINTS";
  public static final String MARK = "allows-failpoints";
  private static final int CRASH_EXIT_CODE = 137;
  private static volatile @Nullable Consumer<String> listener =
      fromFolder(System.getenv(FOLDER_VARIABLE), System.getProperty("anabranch.lib"));

  private static final InheritableThreadLocal<Boolean> REHEARSING = new InheritableThreadLocal<>();

  private Failpoints() {}

  /** From now on this thread, and every thread that descends from it, passes all points by. */
  public static void ignoreThisThread() {
    REHEARSING.set(true);
  }

  public static void reach(String name) {
    Consumer<String> current = listener;
    if (current != null && REHEARSING.get() == null) {
      current.accept(name);
    }
  }

  /** Sends every point of this process to the listener, for tests that run nodes in one JVM. */
  public static void listen(@Nullable Consumer<String> newListener) {
    listener = newListener;
  }

  static @Nullable Consumer<String> fromFolder(@Nullable String folder, @Nullable String jars) {
    return folder == null || jars == null || !Files.exists(Path.of(jars, MARK))
        ? null
        : name -> {
          act(Path.of(folder, name), Path.of(folder, name + ".reached"));
          freezeWhile(Path.of(folder, name + ".all"));
        };
  }

  private static void act(Path armed, Path reached) {
    if (!armed.toFile().exists() || !armed.toFile().renameTo(reached.toFile())) {
      return;
    }
    try {
      boolean crash = Files.readString(reached).strip().equals("crash");
      Files.writeString(
          reached,
          Long.toString(ProcessHandle.current().pid()),
          StandardOpenOption.TRUNCATE_EXISTING);
      if (crash) {
        Runtime.getRuntime().halt(CRASH_EXIT_CODE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    freezeWhile(reached);
  }

  private static void freezeWhile(Path file) {
    while (file.toFile().exists()) {
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
  }
}
