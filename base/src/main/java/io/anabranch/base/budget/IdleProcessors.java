package io.anabranch.base.budget;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * Tells what share of their time the processors that this process may run on have been unused,
 * since it was last asked. The JDK's own figure covers the whole machine, even under {@code
 * taskset}. Where the system does not say, they count as idle, and the budget goes by latencies
 * alone.
 */
public final class IdleProcessors implements Supplier<Unused> {
  private static final String ALLOWED = "Cpus_allowed_list:";
  private static final Splitter WORDS = Splitter.on(' ').omitEmptyStrings();
  private static final int NICE_COLUMN = 2;
  private static final int IDLE_COLUMN = 4;
  private static final int DISK_WAIT_COLUMN = 5;

  /** Later columns count a guest's time once more. */
  private static final int STOLEN_COLUMN = 8;

  private static final int READINGS_OF_ONE_AFFINITY = 50;

  private final Path proc;
  private BitSet allowed = new BitSet();
  private long readings;
  private long idleTicks;
  private long allTicks;
  private long niceTicks;
  private Unused shares = Unused.ALL_IDLE;

  public IdleProcessors(Path proc) {
    this.proc = proc;
  }

  @Override
  public Unused get() {
    try {
      BitSet before = allowed;
      if (readings++ % READINGS_OF_ONE_AFFINITY == 0) {
        allowed = readAllowed();
      }
      readTicks(allowed.equals(before));
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException _) {
      shares = Unused.ALL_IDLE;
    }
    return shares;
  }

  private BitSet readAllowed() throws IOException {
    var processors = new BitSet();
    for (String line : Files.readAllLines(proc.resolve("self/status"))) {
      if (line.startsWith(ALLOWED)) {
        for (String range :
            Splitter.on(',').trimResults().split(line.substring(ALLOWED.length()))) {
          List<String> ends = Splitter.on('-').splitToList(range);
          processors.set(Integer.parseInt(ends.getFirst()), Integer.parseInt(ends.getLast()) + 1);
        }
      }
    }
    return processors;
  }

  private void readTicks(boolean comparable) throws IOException {
    long idle = 0;
    long nice = 0;
    long all = 0;
    try (var lines = Files.newBufferedReader(proc.resolve("stat"))) {
      // The first line is the sum of the others.
      lines.readLine();
      for (String line = lines.readLine();
          line != null && line.startsWith("cpu");
          line = lines.readLine()) {
        List<String> words = WORDS.splitToList(line);
        if (allowed.get(Integer.parseInt(words.getFirst().substring("cpu".length())))) {
          for (int column = 1; column <= STOLEN_COLUMN; column++) {
            long ticks = Long.parseLong(words.get(column));
            all += ticks;
            idle += column == IDLE_COLUMN || column == DISK_WAIT_COLUMN ? ticks : 0;
            nice += column == NICE_COLUMN ? ticks : 0;
          }
        }
      }
    }
    if (comparable && all > allTicks) {
      double ticks = (double) (all - allTicks);
      shares =
          new Unused(
              Math.clamp((idle - idleTicks) / ticks, 0, 1),
              Math.clamp((nice - niceTicks) / ticks, 0, 1));
    }
    niceTicks = nice;
    idleTicks = idle;
    allTicks = all;
  }
}
