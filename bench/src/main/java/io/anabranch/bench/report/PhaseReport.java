package io.anabranch.bench.report;

import io.anabranch.base.TextTable;
import io.anabranch.bench.cycle.Timeline;
import io.anabranch.bench.workload.Charge;
import io.anabranch.bench.workload.LatencyLog;
import io.anabranch.bench.workload.LatencyLog.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/**
 * One phase's speed, and the latencies of the requests that ended in it.
 *
 * @param late the load generator's own delay in sending, which the other latencies include
 * @param p99Ratio its write p99 over the idle phase's
 * @param slowWrites how many writes took over 300 ms
 */
public record PhaseReport(
    String name,
    double seconds,
    long rowsPerSecond,
    long megabytesPerSecond,
    Latency writes,
    Latency singleRows,
    Latency transfers,
    double p99Ratio,
    long slowWrites,
    Latency reads,
    Latency lag,
    Latency late,
    long errors) {
  /** A summary of latencies. */
  public record Latency(long count, double p50Ms, double p99Ms, double maxMs) {
    static Latency of(Histogram micros) {
      return new Latency(
          micros.getTotalCount(),
          micros.getValueAtPercentile(50) / 1e3,
          micros.getValueAtPercentile(99) / 1e3,
          micros.getMaxValue() / 1e3);
    }
  }

  /** Adds up logs by phase. An interval on a boundary counts for both sides, but never as idle. */
  public static List<PhaseReport> of(List<Timeline.Phase> phases, List<Path> logs)
      throws IOException {
    List<Sums> sums = phases.stream().map(Sums::new).toList();
    LatencyLog.read(logs, interval -> sums.forEach(sum -> sum.offer(interval)));
    double idleP99 =
        sums.stream()
                .filter(sum -> sum.phase.role() == Timeline.Role.BASELINE)
                .findFirst()
                .orElseThrow()
                .writes
                .getValueAtPercentile(99)
            / 1e3;
    return sums.stream().map(sum -> sum.report(idleP99)).toList();
  }

  public static String table(List<PhaseReport> phases) {
    TextTable table =
        new TextTable(
            "phase",
            "seconds",
            "rows/s",
            "MB/s",
            "writes",
            "p50 ms",
            "p99 ms",
            "x idle",
            "one row p99",
            "transfer p99",
            "max ms",
            "over 300",
            "read p99",
            "late p99",
            "errors");
    for (PhaseReport phase : phases) {
      boolean bulk = phase.rowsPerSecond > 0;
      table.add(
          phase.name,
          phase.seconds,
          bulk ? phase.rowsPerSecond : "",
          bulk ? phase.megabytesPerSecond : "",
          phase.writes.count,
          phase.writes.p50Ms,
          phase.writes.p99Ms,
          phase.p99Ratio,
          phase.singleRows.p99Ms,
          phase.transfers.p99Ms,
          phase.writes.maxMs,
          phase.slowWrites,
          phase.reads.p99Ms,
          phase.late.p99Ms,
          phase.errors);
    }
    return table.toString();
  }

  private static final class Sums {
    private final Timeline.Phase phase;
    private final Map<Kind, Histogram> byKind = new EnumMap<>(Kind.class);
    private final Histogram writes = new Histogram(LatencyLog.SIGNIFICANT_DIGITS);

    Sums(Timeline.Phase phase) {
      this.phase = phase;
    }

    void offer(LatencyLog.Interval interval) {
      boolean belongs =
          phase.role() == Timeline.Role.BASELINE
              ? interval.startMillis() >= phase.startMillis()
                  && interval.endMillis() <= phase.endMillis()
              : interval.endMillis() > phase.startMillis()
                  && interval.startMillis() <= phase.endMillis();
      if (belongs) {
        histogram(interval.kind()).add(interval.micros());
        if (interval.kind().isWrite()) {
          writes.add(interval.micros());
        }
      }
    }

    private Histogram histogram(Kind kind) {
      return byKind.computeIfAbsent(kind, _ -> new Histogram(LatencyLog.SIGNIFICANT_DIGITS));
    }

    Latency latency(Kind kind) {
      return Latency.of(histogram(kind));
    }

    PhaseReport report(double idleP99) {
      long rate = Math.round(phase.rows() / Math.max(phase.seconds(), 1e-3));
      Latency all = Latency.of(writes);
      return new PhaseReport(
          phase.name(),
          phase.seconds(),
          rate,
          rate * Charge.BYTES / 1_000_000,
          all,
          latency(Kind.WRITE),
          latency(Kind.TRANSFER),
          idleP99 == 0 ? 0 : Math.round(100 * all.p99Ms / idleP99) / 100.0,
          writes.getCountBetweenValues(Report.BLOCK_LIMIT_MS * 1_000L, Long.MAX_VALUE),
          latency(Kind.READ),
          latency(Kind.LAG),
          latency(Kind.LATE),
          latency(Kind.ERROR).count);
    }
  }
}
