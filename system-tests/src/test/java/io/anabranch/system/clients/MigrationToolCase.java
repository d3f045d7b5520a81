package io.anabranch.system.clients;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.Outcome;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A real migration tool drives branches from an empty database through two merges and a revert, on
 * three replicas. Each subclass has some of the tools.
 */
abstract class MigrationToolCase extends MigrationCase {
  @AutoClose private final Postgres postgres = Postgres.start();

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newCachedThreadPool();

  private final List<Migrator> tools;
  Path folder;

  MigrationToolCase(Migrator... tools) {
    super(2, 3);
    this.tools = List.of(tools);
  }

  List<Migrator> tools() {
    return tools;
  }

  @BeforeAll
  void install(@TempDir Path temporary) throws Exception {
    folder = temporary;
    if (tools.stream()
        .anyMatch(
            Set.of(Migrator.KNEX, Migrator.TYPEORM, Migrator.SEQUELIZE, Migrator.DRIZZLE)
                ::contains)) {
      for (String file : List.of("package.json", "package-lock.json")) {
        Files.copy(Migrator.PROJECTS.resolve(file), folder.resolve(file));
      }
      Program.npmInstall(cluster.url(PRODUCTION), folder);
    }
  }

  @ParameterizedTest
  @MethodSource("tools")
  void aToolMigratesBranchesAndThenFindsNothingToDo(Migrator tool) throws Exception {
    Path project = folder.resolve(tool.label());
    tool.install(project, false);
    String first = branch("first");
    assertThat(tool.migrate(cluster.url(first), project)).isEqualTo(2);
    release(first);
    cluster.execute(PRODUCTION, "INSERT INTO people (name) VALUES ('0')");

    tool.install(project, true);
    String second = branch("second");
    var released = new AtomicBoolean();
    Future<Integer> updates = threads.submit(() -> renameUntil(released));
    assertThat(tool.migrate(cluster.url(second), project)).isEqualTo(1);
    release(second);
    released.set(true);
    int last = updates.get();
    assertThat(cluster.ok("record-migrations", second).get("statements")).isNotEmpty();
    assertThat(cluster.query(PRODUCTION, "SELECT id, name, age FROM people"))
        .containsExactly("1|" + last + "|7");
    assertThat(tool.migrate(cluster.url(branch("next")), project)).isZero();
    assertThat(tool.migrate(cluster.url(PRODUCTION), project)).isZero();
    // What the tool has now written to production, such as a row to lock, must not upset it here.
    rebase("next");
    assertThat(tool.migrate(cluster.url("next"), project)).isZero();
    assertThat(tool.migrate(cluster.url(second), project)).isZero();
    List<String> described = tool.describe(cluster.url(PRODUCTION), project);
    if (!described.isEmpty()) {
      URI reference = URI.create(postgres.url());
      assertThat(tool.migrate(reference, project)).isEqualTo(3);
      assertThat(described).containsExactlyElementsOf(tool.describe(reference, project));
    }

    revert(second);
    assertThat(tool.migrate(cluster.url(branch("again")), project)).isOne();
  }

  /** Two branches run the same migration, and the second to merge finds it run on a new one. */
  void assertASharedMigrationRunsOnce(Migrator tool) throws Exception {
    Path project = folder.resolve("stacked-" + tool.label());
    tool.install(project, false);
    tool.migrate(cluster.url(branch("base")), project);
    release("base");
    tool.install(project, true);
    branch("idle");
    for (String name : List.of("lower", "upper")) {
      assertThat(tool.migrate(cluster.url(branch(name)), project)).isOne();
    }
    cluster.execute("upper", INVOICES);
    release("lower");

    assertNeedsANewBranch("upper");
    rebase("idle");
    for (String database : List.of(PRODUCTION, "lower", "idle", branch("anew"))) {
      assertThat(tool.migrate(cluster.url(database), project)).as(database).isZero();
    }
  }

  void assertADataMigrationIsNotMergedUnasked(Migrator tool, String migrations) throws Exception {
    Path project = folder.resolve("data-" + tool.label());
    tool.install(project, false);
    tool.migrate(cluster.url(branch("base")), project);
    release("base");
    cluster.execute(PRODUCTION, "INSERT INTO people (name) VALUES ('Ada')");
    tool.install(project, true);
    Files.copy(
        Migrator.PROJECTS.resolve("fills/" + tool.label() + ".py"),
        project.resolve(migrations).resolve("4_fill.py"));
    assertThat(tool.migrate(cluster.url(branch("fill")), project)).isEqualTo(2);
    assertThat(cluster.query("fill", "SELECT age FROM people")).containsExactly("36");

    Outcome request = cluster.run("merge", "request", "fill");

    assertThat(request.exitCode()).isEqualTo(3);
    assertThat(request.json().get("message").asText())
        .contains("rows of people before a migration was listed as run");
    assertThat(cluster.run("record-migrations", "fill").exitCode()).isEqualTo(3);
  }

  /** The migration fills a table that it creates, and adds to one that production is writing. */
  void assertSeedRowsMergeAndRevert(Migrator tool, String migrations) throws Exception {
    Path project = folder.resolve("seeds-" + tool.label());
    tool.install(project, true);
    tool.migrate(migrationUrl(branch("base")), project);
    release("base");
    cluster.execute(PRODUCTION, "INSERT INTO people (name, age) VALUES ('0', 0)");
    Files.copy(
        Migrator.PROJECTS.resolve("seeds/" + tool.label() + ".py"),
        project.resolve(migrations).resolve("4_seed.py"));
    var released = new AtomicBoolean();
    Future<Integer> updates = threads.submit(() -> renameUntil(released));
    assertThat(tool.migrate(migrationUrl(branch("seed")), project)).isOne();
    release("seed");
    released.set(true);
    assertThat(updates.get()).isPositive();

    for (String database : List.of(PRODUCTION, "seed")) {
      assertThat(cluster.query(database, "SELECT id, name FROM plans ORDER BY id"))
          .containsExactly("1|free", "2|team", "3|it's big");
      assertThat(cluster.query(database, "SELECT name FROM people WHERE age > 0 ORDER BY age"))
          .containsExactly("system", "support");
      assertThat(tool.migrate(cluster.url(database), project)).isZero();
    }
    revert("seed");
    assertThat(cluster.query(PRODUCTION, "SELECT id FROM people")).containsExactly("1");
    assertThat(tool.migrate(migrationUrl(branch("again")), project)).isOne();
  }

  @AfterEach
  void emptyPostgres() throws Exception {
    try (Connection connection = postgres.connect()) {
      Sql.execute(
          connection, "DROP SCHEMA IF EXISTS public, drizzle CASCADE", "CREATE SCHEMA public");
    }
  }

  /** Keeps writing the table that is being migrated, and returns how many writes there were. */
  private int renameUntil(AtomicBoolean done) throws Exception {
    try (Connection connection = cluster.connect(PRODUCTION)) {
      int count = 0;
      for (; !done.get(); count++) {
        Sql.execute(connection, "UPDATE people SET name = name::int + 1 WHERE id = 1");
        Thread.sleep(5);
      }
      return count;
    }
  }
}
