package io.anabranch.bench.workload;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A CSV file with a line for each slow write, so that its shard and its time can be looked up. */
public final class SlowWriteLog implements AutoCloseable {
  /** This is below the p99 that is aimed for, so that the file also shows whose the p99 is. */
  static final Duration SLOW = Duration.ofMillis(20);

  private static final int MOST_LINES = 5_000_000;
  private static final String HEADING = "due_unix_ms,slice,kind,shards,ms,queued_ms,failed";

  /** What a write does. */
  public enum Kind {
    INSERT,
    UPDATE,
    TRANSFER
  }

  /**
   * One slow write.
   *
   * @param slice the load machine that sent it
   * @param queuedMillis the part of its time that passed before it was sent
   */
  public record Write(
      long dueMillis,
      int slice,
      Kind kind,
      List<Integer> shards,
      long millis,
      long queuedMillis,
      boolean failed) {
    public long endMillis() {
      return dueMillis + millis;
    }
  }

  private final PrintStream file;
  private final int slice;
  private final AtomicInteger lines = new AtomicInteger();

  public SlowWriteLog(Path path, int slice) throws IOException {
    this.slice = slice;
    file = new PrintStream(Files.newOutputStream(path), false, StandardCharsets.UTF_8);
    file.println(HEADING);
  }

  /** Notes a write that has just ended. Any thread. */
  void add(Kind kind, List<Integer> shards, Pacer.Timing timing) {
    if (lines.get() < MOST_LINES) {
      lines.incrementAndGet();
      long millis = timing.took().toMillis();
      file.println(
          Stream.of(
                  System.currentTimeMillis() - millis,
                  slice,
                  kind,
                  shards.stream().map(String::valueOf).collect(Collectors.joining(" ")),
                  millis,
                  timing.queued().toMillis(),
                  timing.error() != null)
              .map(String::valueOf)
              .collect(Collectors.joining(",")));
    }
  }

  public static List<Write> read(Path path, Predicate<Write> wanted) throws IOException {
    try (Stream<String> text = Files.lines(path)) {
      return text.skip(1).map(SlowWriteLog::parse).filter(wanted).toList();
    }
  }

  private static Write parse(String line) {
    List<String> fields = Splitter.on(',').splitToList(line);
    return new Write(
        Long.parseLong(fields.get(0)),
        Integer.parseInt(fields.get(1)),
        Kind.valueOf(fields.get(2)),
        Splitter.on(' ').splitToStream(fields.get(3)).map(Integer::valueOf).toList(),
        Long.parseLong(fields.get(4)),
        Long.parseLong(fields.get(5)),
        Boolean.parseBoolean(fields.get(6)));
  }

  @Override
  public void close() throws IOException {
    file.close();
    if (file.checkError()) {
      throw new IOException("the log of slow writes could not be written");
    }
  }
}
