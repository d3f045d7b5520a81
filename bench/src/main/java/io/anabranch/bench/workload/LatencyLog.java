package io.anabranch.bench.workload;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogReader;
import org.HdrHistogram.HistogramLogWriter;
import org.HdrHistogram.Recorder;

/**
 * Latencies in microseconds, as an HdrHistogram log with a histogram for every tenth of a second.
 * Its times are the wall clock's, so the logs of many machines add up.
 */
public final class LatencyLog implements AutoCloseable {
  public static final int INTERVAL_MILLIS = 100;
  public static final int SIGNIFICANT_DIGITS = 2;

  /** An error counts as a stall: it is recorded as taking at least this long. */
  private static final Duration STALL = Duration.ofSeconds(1);

  /**
   * The range is fixed: a recorder that resizes under several threads can log an unreadable
   * interval.
   */
  private static final long LONGEST_MICROS = TimeUnit.DAYS.toMicros(1);

  private static final int MAX_ERRORS_KEPT = 10;

  /** What was timed. A failed request is in its own series and also in ERROR. */
  public enum Kind {
    /** A write of a single row. */
    WRITE,
    /** A transaction on two accounts. */
    TRANSFER,
    READ,
    LAG,
    /** How long after its time a request was sent on a free connection: the load's own delay. */
    LATE,
    ERROR;

    public boolean isWrite() {
      return this == WRITE || this == TRANSFER;
    }
  }

  /** The latencies of one kind that ended in one interval. */
  public record Interval(Kind kind, long startMillis, long endMillis, Histogram micros) {}

  private final PrintStream file;
  private final HistogramLogWriter writer;
  private final Map<Kind, Series> series = new EnumMap<>(Kind.class);
  private final Set<String> errors = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService flusher =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  /** Takes the latencies of one kind, from any thread. */
  public final class Series {
    private final Recorder recorder = new Recorder(LONGEST_MICROS, SIGNIFICANT_DIGITS);

    public void record(long nanos) {
      recorder.recordValue(Math.min(TimeUnit.NANOSECONDS.toMicros(nanos), LONGEST_MICROS));
    }

    void record(Pacer.Timing timing) {
      if (timing.connectionWasFree()) {
        series(Kind.LATE).record(timing.queued().toNanos());
      }
      if (timing.error() == null) {
        record(timing.took().toNanos());
      } else {
        recordError(timing.took().toNanos(), timing.error());
      }
    }

    public void recordError(long nanos, String message) {
      record(Math.max(nanos, STALL.toNanos()));
      series(Kind.ERROR).record(nanos);
      if (errors.size() < MAX_ERRORS_KEPT) {
        errors.add(message);
      }
    }
  }

  public LatencyLog(Path path) throws IOException {
    file =
        new PrintStream(
            new BufferedOutputStream(Files.newOutputStream(path)), false, StandardCharsets.UTF_8);
    writer = new HistogramLogWriter(file);
    writer.outputLogFormatVersion();
    for (Kind kind : Kind.values()) {
      series.put(kind, new Series());
    }
    flusher.scheduleAtFixedRate(
        this::flush, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  public Series series(Kind kind) {
    return Objects.requireNonNull(series.get(kind));
  }

  /** Returns the first few different errors. */
  public List<String> errors() {
    return List.copyOf(errors);
  }

  private void flush() {
    series.forEach((kind, each) -> {
      Histogram interval = each.recorder.getIntervalHistogram();
      interval.setTag(kind.name());
      if (interval.getTotalCount() > 0) {
        writer.outputIntervalHistogram(interval);
      }
    });
    file.flush();
  }

  public static void read(List<Path> paths, Consumer<Interval> each) throws IOException {
    for (Path path : paths) {
      try (HistogramLogReader reader = new HistogramLogReader(path.toFile())) {
        while (reader.nextIntervalHistogram() instanceof Histogram interval) {
          each.accept(
              new Interval(
                  Kind.valueOf(interval.getTag()),
                  interval.getStartTimeStamp(),
                  interval.getEndTimeStamp(),
                  interval));
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    flusher.close();
    flush();
    file.close();
    if (file.checkError()) {
      throw new IOException("the latency log could not be written");
    }
  }
}
