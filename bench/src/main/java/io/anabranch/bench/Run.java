package io.anabranch.bench;

import io.anabranch.api.ApiException;
import io.anabranch.api.Json;
import io.anabranch.api.Operation;
import io.anabranch.api.Problem;
import io.anabranch.api.config.CommandContext;
import io.anabranch.bench.cycle.Cluster;
import io.anabranch.bench.cycle.Cycle;
import io.anabranch.bench.cycle.Timeline;
import io.anabranch.bench.report.LatencyPlot;
import io.anabranch.bench.report.LatencySeries;
import io.anabranch.bench.report.Printable;
import io.anabranch.bench.report.Report;
import io.anabranch.bench.workload.Checker;
import io.anabranch.bench.workload.Database;
import io.anabranch.bench.workload.Dataset;
import io.anabranch.bench.workload.LatencyLog;
import io.anabranch.bench.workload.Ledger;
import io.anabranch.bench.workload.Loader;
import io.anabranch.bench.workload.SlowWriteLog;
import io.anabranch.bench.workload.Traffic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;

/**
 * The steps of a benchmark run. One process can do them all, or many machines can each load, write
 * and check a slice while one runs the cycle. The steps meet only in the files of the results
 * folder.
 */
final class Run {
  private static final String SLICE = "slice-";

  /** The comment that tells the benchmark's tables from real ones of the same name. */
  private static final String MARK = "Made by anabranch bench";

  private final Cluster cluster;
  private final Settings settings;
  private final Dataset dataset;

  /** How long a load took. */
  record Loaded(long rows, double seconds) implements Printable {
    @Override
    public String text() {
      return String.format(
          Locale.ROOT, "Loaded %,d rows in %.1f s: %,.0f rows/s.%n", rows, seconds, rows / seconds);
    }
  }

  /** Work that is done while the load runs. */
  interface Meanwhile {
    void run(Traffic traffic) throws IOException;
  }

  Run(Cluster cluster, Settings settings) throws IOException {
    this.cluster = cluster;
    this.settings = settings;
    dataset = settings.dataset();
    Files.createDirectories(settings.out);
  }

  /** Does every step on this machine. */
  Report all() throws IOException {
    Settings.require(
        settings.slices == 1,
        "--slices is for the prepare, load, traffic, cycle and report commands");
    prepare();
    if (!settings.reuse) {
      System.err.print(load().text());
    }
    traffic(_ -> cycle());
    return report(settings, List.of(), true);
  }

  void prepare() {
    Database production = cluster.production();
    if (settings.reuse) {
      requireOwnTables();
      try (Cycle cycle = new Cycle(cluster, dataset)) {
        cycle.undoEarlier();
      }
    } else if (production.number(
            "SELECT count(*) FROM information_schema.tables WHERE table_name = '"
                + Dataset.MAIN_TABLE
                + "'")
        > 0) {
      throw new ApiException(
          Problem.Kind.REFUSED,
          "production already has a table named "
              + Dataset.MAIN_TABLE
              + "; if the benchmark made it, pass --reuse");
    } else {
      production.execute(dataset.definition());
      production.execute(dataset.parts().stream().map(part -> marking(part.table())).toList());
    }
  }

  private static String marking(String table) {
    return "COMMENT ON TABLE " + table + " IS '" + MARK + "'";
  }

  /** Each step changes rows or columns, so none may run on a table that somebody else made. */
  void requireOwnTables() {
    for (Dataset.Part part : dataset.parts()) {
      String marked =
          "SELECT count(*) FROM pg_class WHERE relname = '%s' AND obj_description(oid, 'pg_class') = '%s'"
              .formatted(part.table(), MARK);
      if (cluster.production().number(marked) == 0) {
        throw new ApiException(
            Problem.Kind.REFUSED,
            "production has no table "
                + part.table()
                + " that the benchmark made. Run 'bench prepare' first, on a cluster that has no such table.");
      }
    }
  }

  Loaded load() {
    requireOwnTables();
    long start = System.nanoTime();
    new Loader(cluster.production(), cluster.shards())
        .load(
            dataset.parts(),
            settings.threads,
            done -> cluster.show("load", done, dataset.sliceRows()));
    return new Loaded(dataset.sliceRows(), (System.nanoTime() - start) / 1e9);
  }

  static Path sliceLog(Settings settings, int slice) {
    return settings.out.resolve(SLICE + slice + ".hlog");
  }

  private static Path slowWriteLog(Settings settings, int slice) {
    return settings.out.resolve(SLICE + slice + "-slow.csv");
  }

  /** Writes and reads this slice while other work runs, then checks all of it. */
  Report.Slice traffic(Meanwhile meanwhile) throws IOException {
    requireOwnTables();
    return traffic(cluster.production(), cluster.shards(), settings, cluster.progress(), meanwhile);
  }

  /** Does the same on any database. */
  static Report.Slice traffic(
      Database production,
      int shards,
      Settings settings,
      CommandContext.Progress progress,
      Meanwhile meanwhile)
      throws IOException {
    Dataset dataset = settings.dataset();
    List<Ledger> ledgers = dataset.parts().stream().map(Ledger::new).toList();
    Checker checker =
        new Checker(
            production,
            settings.threads,
            done -> progress.update("check", done, dataset.sliceRows(), Operation.Unit.ROWS));
    if (settings.reuse && checker.adopt(ledgers).wrong() > 0) {
      throw new ApiException(
          Problem.Kind.REFUSED,
          "the tables do not hold the benchmark's rows; give --rows and --side-tables as when they were loaded");
    }
    Path resultFile = settings.out.resolve(SLICE + settings.slice + ".json");
    Files.deleteIfExists(resultFile);
    LatencyLog log = new LatencyLog(sliceLog(settings, settings.slice));
    var slow = new SlowWriteLog(slowWriteLog(settings, settings.slice), settings.slice);
    Traffic traffic = new Traffic(production, ledgers, settings.mix(shards), log, slow);
    try (log;
        slow;
        traffic) {
      meanwhile.run(traffic);
    }
    Report.Slice result =
        new Report.Slice(checker.check(ledgers).plus(traffic.surprises()), log.errors());
    Files.writeString(resultFile, Json.write(result));
    return result;
  }

  Cycle.Result cycle() throws IOException {
    try (LatencyLog log = new LatencyLog(settings.out.resolve(settings.part + ".hlog"));
        Cycle cycle = new Cycle(cluster, dataset)) {
      Cycle.Result result =
          cycle.run(
              settings.warmUp(),
              settings.idle(),
              settings.longestSettling(),
              settings.branches,
              log);
      Files.writeString(settings.out.resolve(settings.part + ".json"), Json.write(result));

      return result;
    }
  }

  /**
   * Adds up the files of the cycle and of every slice, and writes the latency series and its plot.
   *
   * @param checked whether the load has ended and checked the rows
   */
  static Report report(Settings settings, List<Timeline.Phase> faults, boolean checked)
      throws IOException {
    Cycle.Result cycle = read(Cycle.Result.class, settings.out.resolve(settings.part + ".json"));
    List<Report.Slice> slices = new ArrayList<>();
    List<Path> logs = new ArrayList<>(List.of(settings.out.resolve(settings.part + ".hlog")));
    List<Path> slowWriteLogs = new ArrayList<>();
    for (int slice = 0; slice < settings.slices; slice++) {
      if (checked) {
        slices.add(read(Report.Slice.class, settings.out.resolve(SLICE + slice + ".json")));
      }
      slowWriteLogs.add(gathered(slowWriteLog(settings, slice)));
      logs.add(gathered(sliceLog(settings, slice)));
      requireCovers(logs.getLast(), cycle.phases());
    }
    LatencySeries series = LatencySeries.of("Anabranch", cycle.phases(), logs);
    Files.writeString(settings.out.resolve("latency.csv"), series.csv());
    Files.writeString(settings.out.resolve("latency.svg"), LatencyPlot.svg(List.of(series)));
    Report report = Report.of(cycle, faults, slices, logs, slowWriteLogs);
    Files.writeString(settings.out.resolve("report.json"), Json.write(report));
    return report;
  }

  /** A slice that ran at another time would leave the cycle looking calmer than it was. */
  private static void requireCovers(Path log, List<Timeline.Phase> phases) throws IOException {
    LongSummaryStatistics times = new LongSummaryStatistics();
    LatencyLog.read(List.of(log), interval -> times.accept(interval.endMillis()));
    Settings.require(
        times.getMin() < phases.getFirst().endMillis()
            && times.getMax() > phases.getLast().startMillis(),
        log + " does not cover the cycle: its traffic must run from the idle phase to the last");
  }

  private static <T> T read(Class<T> type, Path file) throws IOException {
    return Json.readAnswer(type, Files.readString(gathered(file)));
  }

  private static Path gathered(Path file) {
    Settings.require(
        Files.exists(file), file + " is missing: gather every machine's results in one folder");
    return file;
  }
}
