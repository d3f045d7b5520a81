package io.anabranch.base.worker;

import java.nio.file.Path;

/** What one run of a task has, wherever it runs. It belongs to that run's thread. */
public final class TaskContext {
  private static final int BYTES_BETWEEN_BREAKS = 24 << 10;

  /** Hears how far a run is in all. Another run of the same task starts from zero again. */
  public interface Progress {
    Progress UNHEARD = (_, _) -> {};

    void reached(long rows, long bytes);
  }

  private final Path folder;
  private final int memoryBytes;
  private final Progress progress;
  private final Runnable takeBreak;
  private int bytes;

  TaskContext(Path folder, int memoryBytes, Progress progress, Runnable takeBreak) {
    this.folder = folder;
    this.memoryBytes = memoryBytes;
    this.progress = progress;
    this.takeBreak = takeBreak;
  }

  /** Returns the {@link #memoryBytes} of each of some tasks that share a heap. */
  static int shareOf(long heapBytes, int tasks) {
    return Math.clamp(heapBytes / tasks / 2, 1 << 20, 64 << 20);
  }

  /** Returns the only folder that the task may write to. */
  public Path folder() {
    return folder;
  }

  /** Returns how much the task may hold in arrays that grow by doubling. */
  public int memoryBytes() {
    return memoryBytes;
  }

  public void report(long rows, long bytes) {
    progress.reached(rows, bytes);
  }

  /** Counts bytes that were read or written. It may rest, and throws if the task should stop. */
  public void worked(int moreBytes) {
    bytes += moreBytes;
    if (bytes >= BYTES_BETWEEN_BREAKS) {
      bytes = 0;
      takeBreak.run();
    }
  }
}
