package io.anabranch.bench.report;

import io.anabranch.bench.cycle.Timeline;
import io.anabranch.bench.workload.LatencyLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Write latency over time, in seconds from some moment, with the phases marked. */
public record LatencySeries(String title, List<Point> points, List<Mark> marks) {
  /** More points than this cannot be told apart in a plot. */
  private static final int MAX_POINTS = 600;

  /** The writes that ended in one step of time. */
  public record Point(double second, PhaseReport.Latency writes) {}

  /** The start of a phase. */
  public record Mark(double second, String phase) {}

  /** Adds up the logs from the start of the first phase to the end of the last. */
  public static LatencySeries of(String title, List<Timeline.Phase> phases, List<Path> logs)
      throws IOException {
    long start = phases.getFirst().startMillis();
    long length = phases.getLast().endMillis() - start;
    long step =
        Math.max(1, Math.ceilDiv(length, (long) MAX_POINTS * LatencyLog.INTERVAL_MILLIS))
            * LatencyLog.INTERVAL_MILLIS;
    SortedMap<Long, Histogram> steps = new TreeMap<>();
    LatencyLog.read(
        logs,
        interval -> {
          long at = interval.startMillis() - start;
          if (interval.kind().isWrite() && at >= 0 && at < length) {
            steps
                .computeIfAbsent(at / step, _ -> new Histogram(LatencyLog.SIGNIFICANT_DIGITS))
                .add(interval.micros());
          }
        });
    return new LatencySeries(
        title,
        steps.entrySet().stream()
            .map(entry ->
                new Point(entry.getKey() * step / 1e3, PhaseReport.Latency.of(entry.getValue())))
            .toList(),
        phases.stream()
            .map(phase -> new Mark((phase.startMillis() - start) / 1e3, phase.name()))
            .toList());
  }

  public String csv() {
    StringBuilder out = new StringBuilder("second,phase,writes,p50_ms,p99_ms,max_ms\n");
    for (Point point : points) {
      String phase =
          marks.reversed().stream()
              .filter(mark -> mark.second() <= point.second())
              .findFirst()
              .orElseThrow()
              .phase();
      out.append(
          String.format(
              Locale.ROOT,
              "%.1f,%s,%d,%.3f,%.3f,%.3f%n",
              point.second(),
              phase,
              point.writes().count(),
              point.writes().p50Ms(),
              point.writes().p99Ms(),
              point.writes().maxMs()));
    }
    return out.toString();
  }
}
