package io.anabranch.bench;

import io.anabranch.api.ApiException;
import io.anabranch.api.Problem;
import io.anabranch.base.TextTable;
import io.anabranch.bench.cycle.Backlog;
import io.anabranch.bench.cycle.Cluster;
import io.anabranch.bench.cycle.Cycle;
import io.anabranch.bench.peers.Programs;
import io.anabranch.bench.report.Printable;
import io.anabranch.bench.workload.Charge;
import io.anabranch.bench.workload.Database;
import io.anabranch.bench.workload.Dataset;
import io.anabranch.bench.workload.Loader;
import io.anabranch.bench.workload.Parallel;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.postgresql.PGConnection;

/** Times, without other load, everything that a user waits for besides the standard cycle. */
final class Wide {
  private static final int READS = 20_000;
  private static final int READERS = 16;
  private static final int MANY_TABLES = 500;
  private static final int STARTS = 10;
  private static final int KILOBYTE = 1000;

  /** The share of the rows that a paused branch overwrites, and that the table of long rows has. */
  private static final int FRACTION = 10;

  private static final int INDEXED_FRACTION = 5;

  /** One timed step, and how many rows, reads or other things it handled. */
  record Timing(String step, double seconds, long count) {}

  /** All the steps. */
  record Timings(List<Timing> steps) implements Printable {
    @Override
    public String text() {
      TextTable table = new TextTable("step", "seconds", "a second");
      steps.forEach(step ->
          table.add(
              step.step,
              step.seconds,
              step.count == 0 ? "" : Math.round(step.count / step.seconds)));
      return table.toString();
    }
  }

  private final Cluster cluster;
  private final Database production;
  private final Settings settings;
  private final Dataset.Part charges;
  private final List<Timing> timings = new ArrayList<>();

  Wide(Cluster temporary, Settings settings) {
    cluster = temporary;
    production = cluster.production();
    this.settings = settings;
    charges = settings.dataset().parts().getFirst();
  }

  Timings run(Path launcher) {
    production.execute(Dataset.definition(charges.table()));
    time("COPY in", charges.rows(), () -> load(charges));
    time(
        "COPY out",
        charges.rows(),
        () ->
            production.call(connection ->
                connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY charges TO STDOUT", OutputStream.nullOutputStream())));
    reads("production", production);
    branchLife();
    timings.add(
        new Timing(
            "catch up",
            new Backlog(charges, settings.backlog).catchUp(cluster, "live"),
            settings.backlog));
    longRows();
    manyIndexes();
    manyTables();
    long start = System.nanoTime();
    for (int i = 0; i < STARTS; i++) {
      Programs.run(new ProcessBuilder(launcher.toAbsolutePath().toString(), "--version"));
    }
    timings.add(new Timing("start-up", (System.nanoTime() - start) / 1e9 / STARTS, 0));
    return new Timings(timings);
  }

  private void branchLife() {
    time("first branch", charges.rows(), () -> cluster.createBranch("live"));
    reads("live", cluster.database("live"));
    time("later branch", 0, () -> cluster.createBranch("own"));
    Database own = cluster.database("own");
    time("ALTER", charges.rows(), () -> cluster.alter("own", Cycle.CHANGE));
    time(
        "verify",
        charges.rows(),
        () -> {
          if (!cluster.api().verify("own", _ -> {}).equal()) {
            throw new ApiException(Problem.Kind.FAILED, "verify found a difference");
          }
        });
    time("pause", 0, () -> cluster.await(cluster.api().pauseBranch("own")));
    time(
        "write own rows",
        charges.rows() / FRACTION,
        () ->
            inParts(
                charges,
                where ->
                    own.execute(
                        "UPDATE charges SET amount_cents = amount_cents + 1"
                            + where
                            + " AND charge_id <= "
                            + Charge.PER_ACCOUNT / FRACTION)));
    reads("own rows", own);
    time("resume", 0, () -> cluster.await(cluster.api().resumeBranch("own")));
    change("new column", 0, "ALTER TABLE charges ADD COLUMN disputed boolean");
    time("rebase", charges.rows(), () -> cluster.await(cluster.api().rebaseBranch("own")));
    time("drop", 0, () -> cluster.dropBranch("own"));
  }

  private void reads(String where, Database database) {
    timeQuery(
        "by key, " + where,
        database,
        "SELECT * FROM charges WHERE account_id = ? AND charge_id = 7");
    String indexed =
        database.number("SELECT count(*) FROM pg_indexes WHERE indexname = 'charges_by_status'") > 0
            ? "status = 'overdue'"
            : "invoice_id = ? * 1000 + 3";
    timeQuery(
        "by index, " + where,
        database,
        "SELECT * FROM charges WHERE account_id = ? AND " + indexed);
    time(
        "scan, " + where,
        charges.rows(),
        () -> database.number("SELECT sum(amount_cents) FROM charges WHERE currency <> 'GBP'"));
  }

  /** Times the second of two rounds, since the first mostly measures the servers' compilers. */
  private void timeQuery(String step, Database database, String sql) {
    query(database, sql);
    time(step, READS, () -> query(database, sql));
  }

  /** Runs a query for random accounts, which every parameter is given. */
  private void query(Database database, String sql) {
    long parameters = sql.chars().filter(c -> c == '?').count();
    Parallel.forEach(
        Collections.nCopies(READERS, sql),
        READERS,
        _ ->
            database.call(connection -> {
              try (PreparedStatement query = connection.prepareStatement(sql)) {
                for (int i = 0; i < READS / READERS; i++) {
                  long account =
                      ThreadLocalRandom.current().nextLong(charges.first(), charges.end());
                  for (int parameter = 1; parameter <= parameters; parameter++) {
                    query.setLong(parameter, account);
                  }
                  try (ResultSet rows = query.executeQuery()) {
                    rows.next();
                  }
                }
              }
              return true;
            }));
  }

  private void longRows() {
    Dataset.Part documents =
        new Dataset.Part("documents", 1, 1 + Math.ceilDiv(charges.end() - 1, FRACTION));
    production.execute(Dataset.definition(documents.table()));
    production.execute(
        "ALTER TABLE documents ADD COLUMN body text DEFAULT "
            + String.join(
                " || ",
                Collections.nCopies((KILOBYTE - Charge.BYTES) / 36, "gen_random_uuid()::text")));
    time("COPY in, 1 KB", documents.rows(), () -> load(documents));
    change(
        "1 KB", documents.rows(), "ALTER TABLE documents ALTER COLUMN amount_cents TYPE numeric");
  }

  private void manyIndexes() {
    Dataset.Part indexed =
        new Dataset.Part("indexed", 1, 1 + Math.ceilDiv(charges.end() - 1, INDEXED_FRACTION));
    production.execute(Dataset.definition(indexed.table()));
    production.execute(
        Stream.of("account_id, status", "created_at", "amount_cents", "memo")
            .map(columns -> "CREATE INDEX ON indexed (" + columns + ")")
            .toList());
    time("COPY in, 5 indexes", indexed.rows(), () -> load(indexed));
    change(
        "5 indexes", indexed.rows(), "ALTER TABLE indexed ALTER COLUMN amount_cents TYPE numeric");
  }

  private void manyTables() {
    time(
        "create tables",
        MANY_TABLES,
        () ->
            production.execute(
                IntStream.range(0, MANY_TABLES)
                    .mapToObj(i -> Dataset.definition("small_" + i).getFirst())
                    .toList()));
    time("branch, " + MANY_TABLES + " tables", 0, () -> cluster.createBranch("many"));
    change(
        MANY_TABLES + " tables", 0, "ALTER TABLE small_0 ALTER COLUMN amount_cents TYPE numeric");
  }

  private void change(String what, long rows, String alter) {
    cluster.createBranch("change");
    time("ALTER, " + what, rows, () -> cluster.alter("change", List.of(alter)));
    time(
        "merge, " + what,
        rows,
        () -> {
          cluster.buildMerge("change");
          cluster.swap("change");
        });
    cluster.dropBranch("change");
  }

  private void load(Dataset.Part part) {
    new Loader(production, cluster.shards()).load(List.of(part), settings.threads, _ -> {});
  }

  private void inParts(Dataset.Part table, Consumer<String> work) {
    Parallel.forEach(
        table.split(1000),
        settings.threads,
        part ->
            work.accept(
                " WHERE account_id >= " + part.first() + " AND account_id < " + part.end()));
  }

  private void time(String step, long count, Runnable work) {
    cluster.show(step, 0, 0);
    long start = System.nanoTime();
    work.run();
    timings.add(new Timing(step, (System.nanoTime() - start) / 1e9, count));
  }
}
