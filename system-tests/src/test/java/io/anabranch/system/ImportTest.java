package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.CommandLine;
import io.anabranch.testkit.cluster.NodeStatus;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Imports a PostgreSQL under pgbench and random changes of every type, while everything dies. */
class ImportTest {
  private static final int BULK_ROWS = 12_000;

  /** Each of pgbench's transactions adds the same to all four, and the bulk comes at once. */
  private static final String LOOK =
      """
      SELECT (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(tbalance) FROM pgbench_tellers),
        (SELECT sum(bbalance) FROM pgbench_branches), (SELECT coalesce(sum(delta), 0) FROM pgbench_history),
        (SELECT count(*) FROM pgbench_accounts), (SELECT count(*) FROM bulk), (SELECT count(*) FROM pgbench_history)
      """;

  private enum Victim {
    COMMAND,
    GATEWAY,
    FIRST_LEADER,
    SOURCE
  }

  @AutoClose static TestCluster cluster = TestCluster.start(3, 3);

  @AutoClose private final Importing importing = new Importing(cluster);
  private final AtomicBoolean writing = new AtomicBoolean(true);
  private final Queue<String> looks = new ConcurrentLinkedQueue<>();
  private Process command;

  ImportTest() throws IOException {}

  @Test
  void everyTransactionArrivesWholeAndOnce() throws Exception {
    long seed = new Random().nextLong();
    System.out.println("seed " + seed);
    assertThat(pgbench("-i", "-s", "3").exitCode()).isZero();
    importing.execute(
        Resources.toString(Resources.getResource("import/schema.sql"), StandardCharsets.UTF_8));
    importing.execute(
        "ALTER TABLE pgbench_history REPLICA IDENTITY FULL; CREATE TABLE bulk (id int PRIMARY KEY, body text)");
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        Future<?> load = threads.submit(this::write);
        copyUnderFaults();
        Future<?> looking = threads.submit(this::look);
        cluster.ok("branch", "create", "meanwhile");
        cluster.execute("meanwhile", "ALTER TABLE shop.orders ADD note text DEFAULT 'none'");
        var victims = new ArrayList<>(List.of(Victim.values()));
        Collections.shuffle(victims, new Random(seed));
        for (Victim victim : victims) {
          kill(victim);
          awaitNewRows();
        }
        // Larger than the command's heap, and cut off once on its way.
        importing.execute(
            "INSERT INTO bulk SELECT n, repeat(md5(n::text), 250) FROM generate_series(1, %d) n"
                .formatted(BULK_ROWS));
        Thread.sleep(1_000);
        kill(Victim.COMMAND);
        awaitNewRows();
        writing.set(false);
        load.get();
        looking.get();
      } finally {
        writing.set(false);
      }
    }
    requireWholeTransactions();
    importing.untilEqual("SELECT count(*) FROM pgbench_history");
    finish();
  }

  private void copyUnderFaults() throws Exception {
    command = importing.run();
    importing.until(() -> importing.status().get("rows_copied").asLong() > 0);
    kill(Victim.COMMAND);
    importing.until(() -> importing.said().split("Copying ").length > 2);
    cluster.kill(cluster.leader("production", 1));
    kill(Victim.GATEWAY);
    importing.until(() -> importing.state().equals("following"));
  }

  private void finish() throws Exception {
    assertThat(cluster.ok("import", "finish", importing.source.url()).get("equal").asBoolean())
        .isTrue();
    assertThat(importing.exitOf(command)).as(importing.said()).isZero();
    assertThat(importing.state()).isEqualTo("finished");
    assertThat(importing.ask("SELECT slot_name FROM pg_replication_slots")).isEmpty();
    assertThat(importing.ask("SELECT pubname FROM pg_publication")).isEmpty();
    cluster.ok("branch", "wait", "meanwhile");
    for (String table :
        importing.ask(
            "SELECT oid::regclass FROM pg_class WHERE relkind IN ('r', 'v') AND oid >= 16384")) {
      List<String> rows = dump(importing.source.url(), table);
      assertThat(dump(cluster.url(PRODUCTION).toString(), table).equals(rows)).as(table).isTrue();
    }
    assertThat(cluster.query("meanwhile", LOOK)).isEqualTo(cluster.query(PRODUCTION, LOOK));
    assertThat(cluster.query(PRODUCTION, "SELECT nextval('shop.orders_id_seq')"))
        .allMatch(next -> Long.parseLong(next) > lastOrder());
    assertThatThrownBy(
            () -> cluster.execute(PRODUCTION, "INSERT INTO shop.orders (tenant) VALUES (-1)"))
        .hasMessageContaining("orders_tenant_fkey");
  }

  private long lastOrder() {
    try {
      return Long.parseLong(importing.ask("SELECT last_value FROM shop.orders_id_seq").getFirst());
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  private static List<String> dump(String url, String table) {
    Outcome dumped =
        CommandLine.run(
            new ProcessBuilder(
                Postgres.program("psql"),
                "-X",
                url,
                "-c",
                "COPY (SELECT * FROM " + table + ") TO STDOUT"));
    assertThat(dumped.exitCode()).as(dumped.errors()).isZero();
    return dumped.output().lines().sorted().toList();
  }

  private void kill(Victim victim) throws IOException {
    switch (victim) {
      case COMMAND -> {
        assertThat(command.isAlive()).as(importing.said()).isTrue();
        command.destroyForcibly().onExit().join();
        command = importing.run();
      }
      case SOURCE -> importing.source.crashAndRecover();
      case FIRST_LEADER -> restart(cluster.leader("production", 0));
      case GATEWAY ->
          restart(
              cluster.nodes().stream()
                  .filter(
                      node -> node.cluster().equals("production") && node.role().equals("gateway"))
                  .findAny()
                  .orElseThrow());
    }
  }

  private static void restart(NodeStatus node) {
    cluster.kill(node);
    cluster.up();
  }

  /** Waits until a look has seen what the source commits from now on. */
  private void awaitNewRows() throws SQLException {
    long now = Long.parseLong(importing.ask("SELECT count(*) FROM pgbench_history").getFirst());
    importing.until(
        () -> looks.stream().anyMatch(look -> Long.parseLong(look.split("\\|")[6]) > now));
  }

  private void requireWholeTransactions() {
    assertThat(looks).hasSizeGreaterThan(Victim.values().length);
    long history = 0;
    for (String look : looks) {
      List<String> seen = List.of(look.split("\\|"));
      assertThat(seen.subList(0, 4)).as(look).containsOnly(seen.getFirst());
      assertThat(seen.get(4)).isEqualTo("300000");
      assertThat(seen.get(5)).isIn("0", "" + BULK_ROWS);
      assertThat(Long.parseLong(seen.get(6))).isGreaterThanOrEqualTo(history);
      history = Long.parseLong(seen.get(6));
    }
  }

  private Void look() throws InterruptedException {
    while (writing.get()) {
      try {
        looks.addAll(cluster.query(PRODUCTION, LOOK));
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as(e.toString()).matches("08...|40001|57P0.|72000");
      }
      Thread.sleep(200);
    }
    return null;
  }

  /** A crash of the source ends pgbench, so it runs in short turns. */
  private Void write() throws IOException {
    Path script = Files.writeString(cluster.folder().resolve("change.sql"), "SELECT change();");
    while (writing.get()) {
      pgbench("-n", "-T2", "-R200", "-c3", "--max-tries=5", "-btpcb-like", "-f" + script);
    }
    return null;
  }

  private Outcome pgbench(String... options) {
    var pgbench = new ProcessBuilder(Postgres.program("pgbench"));
    pgbench.command().addAll(List.of(options));
    pgbench.command().add(importing.source.url());
    return CommandLine.run(pgbench);
  }
}
