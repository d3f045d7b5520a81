package io.anabranch.bench;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Ascii;
import io.anabranch.api.ApiException;
import io.anabranch.api.Json;
import io.anabranch.api.Operation;
import io.anabranch.api.config.CommandContext;
import io.anabranch.bench.cycle.Backlog;
import io.anabranch.bench.cycle.Cluster;
import io.anabranch.bench.cycle.OpenTransaction;
import io.anabranch.bench.cycle.Timeline;
import io.anabranch.bench.cycle.Timeline.Role;
import io.anabranch.bench.peers.Cores;
import io.anabranch.bench.peers.MysqlServer;
import io.anabranch.bench.peers.PostgresServer;
import io.anabranch.bench.report.Comparison;
import io.anabranch.bench.report.LatencyPlot;
import io.anabranch.bench.report.LatencySeries;
import io.anabranch.bench.report.PhaseReport;
import io.anabranch.bench.report.Report;
import io.anabranch.bench.workload.Database;
import io.anabranch.bench.workload.Dataset;
import io.anabranch.bench.workload.Loader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Runs Anabranch and its packaged peers one after another, on the same cores, rows and load. */
final class Peers {
  private static final List<String> POSTGRES_TUNING =
      List.of(
          "shared_buffers=8GB",
          "maintenance_work_mem=2GB",
          "max_worker_processes=16",
          "max_wal_size=4GB",
          "wal_level=logical",
          "max_connections=300",
          "wal_retrieve_retry_interval=50ms");
  private static final int MOST_WORKERS = 7;
  private static final int FAILURE_CHARACTERS = 160;
  private static final String OPEN_TRANSACTIONS = ", open transactions";
  private static final Duration POLL = Duration.ofMillis(20);

  /** The pause between two jobs, so that the first's backlog is not charged to the second. */
  private static final Duration SETTLE = Duration.ofSeconds(5);

  /** Between two long transactions. With none, the tools can wait minutes for their locks. */
  private static final Duration GAP = Duration.ofSeconds(2);

  /** How many phases a peer's plot shows: idle, its schema change, and the time after. */
  private static final int FIRST_JOB = 3;

  /** The systems that can be compared. */
  enum Contender {
    ANABRANCH,
    POSTGRESQL,
    MYSQL
  }

  /** One system's run, which may fail without ending the others. */
  private interface Trial {
    void run() throws IOException;
  }

  private final CommandContext context;
  private final Settings settings;
  private final Dataset dataset;
  private final Backlog backlog;
  private final Cores serverCores;
  private final Cores loadCores;
  private final List<Comparison.Entry> entries = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private final List<LatencySeries> plots = new ArrayList<>();

  Peers(CommandContext context, Settings settings, Cores serverCores, Cores loadCores)
      throws IOException {
    Settings.require(
        serverCores.equals(Cores.ALL) == loadCores.equals(Cores.ALL),
        "give both --server-cores and --load-cores, or neither");
    this.context = context;
    this.settings = settings;
    this.serverCores = serverCores;
    this.loadCores = loadCores;
    dataset = settings.dataset();
    backlog = new Backlog(dataset.parts().getFirst(), settings.backlog);
    Files.createDirectories(settings.out);
  }

  /** Runs the systems, Anabranch with one replica and with so many. */
  Comparison run(Set<Contender> systems, int shards, int replicas, Path mysqld) {
    if (systems.contains(Contender.ANABRANCH)) {
      for (int copies : new TreeSet<>(List.of(1, replicas))) {
        attempt("Anabranch x" + copies, () -> anabranch(shards, copies));
      }
    }
    if (systems.contains(Contender.POSTGRESQL)) {
      attempt("PostgreSQL", this::postgresql);
    }
    if (systems.contains(Contender.MYSQL)) {
      attempt("MySQL", () -> mysql(mysqld));
    }
    return result();
  }

  private void attempt(String system, Trial trial) {
    loadCores.enter();
    try {
      trial.run();
    } catch (IOException | ApiException | UncheckedIOException | CompletionException e) {
      noteFailure(system, e);
    }
  }

  private void noteFailure(String what, Exception cause) {
    String failure =
        "%s on %d cores failed: %s".formatted(what, serverCores.count(), cause.getMessage());
    System.err.println(failure);
    failures.add(Ascii.truncate(failure.replace('\n', ' '), FAILURE_CHARACTERS, "..."));
  }

  private void anabranch(int shards, int replicas) throws IOException {
    serverCores.enter();
    try (var temporary = context.startTemporary(shards, replicas, replicas);
        var progress = context.progress()) {
      loadCores.enter();
      Cluster cluster = new Cluster(temporary.client(), progress);
      Run run = new Run(cluster, settings);
      run.prepare();
      run.load();
      List<Timeline.Phase> phases = new ArrayList<>();
      Report.Slice load = run.traffic(_ -> phases.addAll(run.cycle().phases()));
      cluster.createBranch("backlog");
      double seconds = backlog.catchUp(cluster, "backlog");
      add(
          "Anabranch x" + replicas,
          new Comparison.Jobs("branch", "alter", "merge", "swap"),
          phases,
          phases.size(),
          backlog.changes() / seconds / shards,
          load);
    }
  }

  private void postgresql() throws IOException {
    List<String> tuning = new ArrayList<>(POSTGRES_TUNING);
    tuning.add(
        "max_parallel_maintenance_workers=" + Math.min(serverCores.count() - 1, MOST_WORKERS));
    try (var server = new PostgresServer(serverCores, tuning);
        var subscriber = new PostgresServer(serverCores, tuning);
        var progress = context.progress()) {
      Database source = server.database();
      Database replica = subscriber.database();
      source.execute(dataset.definition());
      new Loader(source, 1)
          .load(
              dataset.parts(),
              settings.threads,
              done ->
                  progress.update("load PostgreSQL", done, dataset.rows(), Operation.Unit.ROWS));
      source.execute(
          "CREATE EXTENSION pg_repack",
          "CREATE PUBLICATION everything FOR TABLE charges",
          "VACUUM ANALYZE",
          "CHECKPOINT");
      Runnable repack =
          () ->
              server.run(
                  "pg_repack",
                  "--table=charges",
                  "--no-order",
                  "--no-analyze",
                  "--jobs=2",
                  "postgres");
      Timeline timeline = new Timeline(phase -> progress.update(phase, 0, 0, Operation.Unit.ROWS));
      Report.Slice load =
          Run.traffic(
              source,
              1,
              settings,
              progress,
              _ -> {
                timeline.idle(settings.warmUp(), settings.idle());
                job(timeline, "pg_repack", repack);
                jobWithOpenTransactions(timeline, "pg_repack", source, repack);
                job(
                    timeline,
                    "pg_basebackup",
                    () ->
                        server.run(
                            "pg_basebackup",
                            "-D",
                            "backup",
                            "-c",
                            "fast",
                            "-X",
                            "stream",
                            "--no-manifest"));
                job(timeline, "logical sync", () -> subscribe(replica, server.url()));
              });
      add(
          "PostgreSQL",
          new Comparison.Jobs("pg_basebackup", "", "pg_repack", "pg_repack" + OPEN_TRANSACTIONS),
          timeline.phases(),
          FIRST_JOB,
          backlog.changes() / catchUp(source, replica),
          load);
    }
  }

  /** The secondary index is built after the copy, which is the faster way. */
  private static void subscribe(Database replica, String sourceUrl) {
    List<String> definition = Dataset.definition(Dataset.MAIN_TABLE);
    replica.execute(
        definition.getFirst(),
        "CREATE SUBSCRIPTION everything CONNECTION '"
            + sourceUrl
            + "' PUBLICATION everything WITH (binary = true)");
    awaitRow(replica, "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate = 'r'");
    replica.execute(definition.getLast());
  }

  private double catchUp(Database source, Database replica) {
    replica.execute("ALTER SUBSCRIPTION everything DISABLE");
    awaitRow(replica, "SELECT count(*) FROM pg_stat_subscription WHERE pid IS NULL");
    backlog.write(source);
    source.execute("INSERT INTO charges (account_id, charge_id) VALUES (-1, 0)");
    long start = System.nanoTime();
    replica.execute("ALTER SUBSCRIPTION everything ENABLE");
    awaitRow(replica, "SELECT count(*) FROM charges WHERE account_id = -1");
    double seconds = (System.nanoTime() - start) / 1e9;
    backlog.check(source, replica);
    return seconds;
  }

  private static void awaitRow(Database database, String count) {
    database.call(connection -> {
      long deadline = System.nanoTime() + Duration.ofHours(1).toNanos();
      while (Database.number(connection, count) == 0) {
        if (System.nanoTime() - deadline > 0) {
          throw new IOException("logical replication made no headway in an hour");
        }
        sleepUninterruptibly(POLL);
      }
      return true;
    });
  }

  private void mysql(Path mysqld) throws IOException {
    try (var server = new MysqlServer(mysqld, serverCores);
        var progress = context.progress()) {
      Database database = server.database();
      database.execute(
          dataset.definition().stream().map(sql -> sql.replace("timestamp", "datetime")).toList());
      new Loader(database, 1, server::copy)
          .load(
              dataset.parts(),
              settings.threads,
              done -> progress.update("load MySQL", done, dataset.rows(), Operation.Unit.ROWS));
      database.execute("ANALYZE TABLE " + Dataset.MAIN_TABLE);
      Timeline timeline = new Timeline(phase -> progress.update(phase, 0, 0, Operation.Unit.ROWS));
      Report.Slice load =
          Run.traffic(
              database,
              1,
              settings,
              progress,
              _ -> {
                timeline.idle(settings.warmUp(), settings.idle());
                job(
                    timeline,
                    "pt-osc",
                    () ->
                        server.alterOnline(
                            Dataset.MAIN_TABLE,
                            "MODIFY amount_cents bigint, ADD tax_cents bigint GENERATED ALWAYS AS (amount_cents DIV 5) STORED, DROP INDEX charges_by_invoice, ADD INDEX charges_by_status (account_id, status, invoice_id)"));
                jobWithOpenTransactions(
                    timeline,
                    "pt-osc",
                    database,
                    () -> server.alterOnline(Dataset.MAIN_TABLE, "ENGINE=InnoDB"));
              });
      add(
          "MySQL",
          new Comparison.Jobs("", "", "pt-osc", "pt-osc" + OPEN_TRANSACTIONS),
          timeline.phases(),
          FIRST_JOB,
          0,
          load);
    }
  }

  private void job(Timeline timeline, String name, Runnable work) {
    timeline.run(name, Role.OTHER, dataset.rows(), work);
    settle(timeline);
  }

  /**
   * A peer's swap cannot be postponed, so long transactions recur until it is done. Either side may
   * time out on the other's locks, which is reported and does not cost the system its other
   * figures.
   */
  private void jobWithOpenTransactions(
      Timeline timeline, String name, Database database, Runnable work) {
    timeline.run(
        name + OPEN_TRANSACTIONS,
        Role.OTHER,
        0,
        () -> {
          OpenTransaction first = new OpenTransaction(database);
          CompletableFuture<Void> job = CompletableFuture.runAsync(work);
          first.finish();
          for (sleepUninterruptibly(GAP); !job.isDone(); sleepUninterruptibly(GAP)) {
            try {
              new OpenTransaction(database).finish();
            } catch (ApiException e) {
              noteFailure("A long transaction beside " + name, e);
            }
          }
          try {
            job.join();
          } catch (CompletionException e) {
            noteFailure(name + OPEN_TRANSACTIONS + ",", e);
          }
        });
    settle(timeline);
  }

  private static void settle(Timeline timeline) {
    timeline.run("  after", Role.OTHER, 0, () -> sleepUninterruptibly(SETTLE));
  }

  private void add(
      String system,
      Comparison.Jobs jobs,
      List<Timeline.Phase> phases,
      int plotted,
      double catchUpPerSecond,
      Report.Slice load)
      throws IOException {
    List<Path> logs = List.of(Run.sliceLog(settings, 0));
    entries.add(
        new Comparison.Entry(
            system,
            serverCores.count(),
            dataset.rows(),
            jobs,
            PhaseReport.of(phases, logs),
            Math.round(catchUpPerSecond),
            load));
    plots.add(LatencySeries.of(system, phases.subList(0, plotted), logs));
    Files.writeString(settings.out.resolve("peers.svg"), LatencyPlot.svg(plots));
    Files.writeString(settings.out.resolve("peers.json"), Json.write(result()));
  }

  private Comparison result() {
    return new Comparison(List.copyOf(entries), List.copyOf(failures));
  }
}
