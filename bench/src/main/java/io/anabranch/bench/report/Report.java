package io.anabranch.bench.report;

import io.anabranch.bench.cycle.Crowd;
import io.anabranch.bench.cycle.Cycle;
import io.anabranch.bench.cycle.OpenTransaction;
import io.anabranch.bench.cycle.Timeline;
import io.anabranch.bench.workload.Checker;
import io.anabranch.bench.workload.SlowWriteLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one standard cycle.
 *
 * @param reversed whether it undid the standard change
 * @param check null while the load still runs
 * @param errors the first few different errors that requests got
 */
public record Report(
    boolean reversed,
    double cycleSeconds,
    @Nullable Double firstAnswerSeconds,
    @Nullable Double settledSeconds,
    List<PhaseReport> phases,
    List<Stall> stalls,
    long swapAttempts,
    double longestBlockMs,
    Crowd.@Nullable Result branches,
    Checker.@Nullable Result check,
    List<String> errors)
    implements Printable {
  static final int BLOCK_LIMIT_MS = 300;
  private static final int EXIT_FAILED = 1;
  private static final int EXIT_DIFFERENCE = 4;

  /** What one machine's load saw, besides its latencies. */
  public record Slice(Checker.Result check, List<String> errors) implements Printable {
    @Override
    public String text() {
      return describe(check, errors);
    }

    @Override
    public int exitCode() {
      return check.wrong() > 0 ? EXIT_DIFFERENCE : 0;
    }
  }

  /** Adds up a cycle. Without slices, it says that the rows are not checked. */
  public static Report of(
      Cycle.Result cycle,
      List<Timeline.Phase> faults,
      List<Slice> slices,
      List<Path> logs,
      List<Path> slowWriteLogs)
      throws IOException {
    List<Timeline.Phase> phases = Stream.concat(cycle.phases().stream(), faults.stream()).toList();
    List<SlowWriteLog.Write> slow = new ArrayList<>();
    for (Path log : slowWriteLogs) {
      slow.addAll(
          SlowWriteLog.read(
              log,
              write ->
                  (write.millis() >= Stall.LEAST_MS || write.failed())
                      && phases.stream().anyMatch(phase -> phase.includes(write.endMillis()))));
    }
    long millis =
        cycle.phases().stream()
            .filter(phase -> phase.role() == Timeline.Role.CYCLE)
            .mapToLong(phase -> phase.endMillis() - phase.startMillis())
            .sum();
    return new Report(
        cycle.reversed(),
        millis / 1e3,
        cycle.firstAnswerSeconds(),
        cycle.settledSeconds(),
        PhaseReport.of(phases, logs),
        Stall.of(slow, phases, cycle.shards()),
        cycle.swapAttempts(),
        cycle.longestBlockMs(),
        cycle.branches(),
        slices.isEmpty() && cycle.openTransaction().wrong() == 0
            ? null
            : slices.stream()
                .map(Slice::check)
                .reduce(cycle.openTransaction(), Checker.Result::plus),
        slices.stream().flatMap(slice -> slice.errors().stream()).distinct().toList());
  }

  /** A slow write is reported and is no failure, since a busy machine causes them too. */
  @Override
  public int exitCode() {
    return check != null && check.wrong() > 0
        ? EXIT_DIFFERENCE
        : (longestBlockMs > BLOCK_LIMIT_MS
                || !errors.isEmpty()
                || phases.stream().anyMatch(phase -> phase.errors() > 0))
            ? EXIT_FAILED
            : 0;
  }

  @Override
  public String text() {
    StringBuilder out = new StringBuilder(PhaseReport.table(phases));
    if (!stalls.isEmpty()) {
      out.append('\n').append(Stall.table(stalls));
    }
    out.append(
        String.format(
            Locale.ROOT,
            "%nThe cycle%s took %.2f s, and %s. The slowest write in any phase took %.1f ms.%nThe swap took %d attempt(s) and held no write over %.1f ms, with a %d s transaction open across it.%n",
            reversed ? ", which undid the standard change," : "",
            cycleSeconds,
            settledSeconds == null
                ? "did not settle"
                : String.format(Locale.ROOT, "was settled %.1f s after its start", settledSeconds),
            phases.stream().mapToDouble(phase -> phase.writes().maxMs()).max().orElse(0),
            swapAttempts,
            longestBlockMs,
            OpenTransaction.LENGTH.toSeconds()));
    if (firstAnswerSeconds != null) {
      out.append(
          String.format(
              Locale.ROOT,
              "The first branch answered from a small table after %.2f s.%n",
              firstAnswerSeconds));
    }
    if (branches != null) {
      out.append(describe(branches));
    }
    return out.append(check == null ? "The rows are not checked yet.\n" : describe(check, errors))
        .toString();
  }

  private String describe(Crowd.Result crowd) {
    String lag =
        phases.stream()
            .filter(phase -> phase.lag().count() > 0)
            .map(phase -> String.format(Locale.ROOT, "%s %.0f", phase.name(), phase.lag().p99Ms()))
            .collect(Collectors.joining(", "));
    Crowd.Cores cores = crowd.productionCores();
    return String.format(
            Locale.ROOT,
            "%d of %d branches are live after the merge. Each later one answered within %d ms.%nLag p99 in ms: %s.%nBranch disk: %,d MB with one, %,d MB with all, %,d MB once each rewrites charges.%nAfter the merge the feed took at least %,d changed rows a second.%n",
            crowd.liveAtEnd(),
            crowd.branches(),
            crowd.slowestCreateMs(),
            lag,
            crowd.diskWithOne() / 1_000_000,
            crowd.diskWithLight() / 1_000_000,
            crowd.diskWithAll() / 1_000_000,
            crowd.feedChangesPerSecond())
        + (cores == null
            ? ""
            : String.format(
                Locale.ROOT,
                "Production used %.2f cores with one branch and %.2f with all.%n",
                cores.withOne(),
                cores.withAll()));
  }

  private static String describe(Checker.Result check, List<String> errors) {
    String verdict =
        check.wrong() == 0
            ? "every acknowledged write is there, and nothing else changed."
            : check.wrong() + " are WRONG.";
    return String.format(Locale.ROOT, "Checked %,d rows: %s%n", check.rows(), verdict)
        + Stream.concat(check.examples().stream(), errors.stream().map(error -> "error " + error))
            .map(line -> "  " + line + "\n")
            .collect(Collectors.joining());
  }
}
