package io.anabranch.bench.report;

import io.anabranch.base.TextTable;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The runs of several systems. It prints each in full, and then all in one table.
 *
 * @param failures a line for each run, or part of one, that did not finish
 */
public record Comparison(List<Entry> systems, List<String> failures) implements Printable {
  private static final int THOUSAND = 1000;

  /**
   * The names of the phases that can be compared across systems. A name is empty if the system has
   * no such phase.
   *
   * @param swap the phase in which it swaps while a long transaction is open
   */
  public record Jobs(String copy, String alter, String change, String swap) {}

  /**
   * One system's run.
   *
   * @param catchUpPerSecond the changes a second, for each shard, at which a backlog was applied,
   *     or 0
   */
  public record Entry(
      String system,
      int cores,
      long rows,
      Jobs jobs,
      List<PhaseReport> phases,
      long catchUpPerSecond,
      Report.Slice load) {
    String text() {
      return String.format(Locale.ROOT, "%s on %d cores, %,d rows%n", system, cores, rows)
          + PhaseReport.table(phases)
          + load.text();
    }

    Object figure(String phase, Function<PhaseReport, Object> figure) {
      return phases.stream()
          .filter(each -> each.name().strip().equals(phase))
          .findFirst()
          .map(figure)
          .orElse("");
    }

    Object speed(String phase) {
      return figure(phase, each -> each.rowsPerSecond() / THOUSAND);
    }

    Object p99(String phase) {
      return figure(phase, each -> each.writes().p99Ms());
    }
  }

  public Comparison and(Comparison more) {
    return new Comparison(
        Stream.concat(systems.stream(), more.systems.stream()).toList(),
        Stream.concat(failures.stream(), more.failures.stream()).toList());
  }

  @Override
  public String text() {
    return Stream.concat(systems.stream().map(Entry::text), Stream.of(summary()))
        .collect(Collectors.joining("\n"));
  }

  private String summary() {
    var table =
        new TextTable(
            "system", "cores", "copy", "change", "backlog", "idle", "copy", "alter", "change",
            "after", "swap", "late", "check");
    for (Entry entry : systems) {
      Jobs jobs = entry.jobs;
      table.add(
          entry.system,
          entry.cores,
          entry.speed(jobs.copy),
          entry.speed(jobs.change),
          entry.catchUpPerSecond == 0 ? "" : entry.catchUpPerSecond / THOUSAND,
          entry.p99("idle"),
          entry.p99(jobs.copy),
          entry.p99(jobs.alter),
          entry.p99(jobs.change),
          entry.p99("after"),
          entry.figure(jobs.swap, phase -> Math.round(phase.writes().maxMs())),
          entry.figure("idle", phase -> phase.late().p99Ms()),
          verdict(entry.load));
    }
    return "Thousands of rows/s; write p99, the swap's slowest write and the load's own p99 in ms\n"
        + table
        + failures.stream().map(line -> line + "\n").collect(Collectors.joining());
  }

  private static String verdict(Report.Slice load) {
    if (load.check().wrong() > 0) {
      return "WRONG";
    }
    return load.errors().isEmpty() ? "ok" : "errors";
  }

  @Override
  public int exitCode() {
    return systems.stream()
        .mapToInt(entry -> entry.load.exitCode())
        .reduce(failures.isEmpty() ? 0 : 1, Math::max);
  }
}
