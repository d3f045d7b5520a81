package io.anabranch.system.clients;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.TestCluster;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The real migration tools drive branches from an empty database through two merges. */
class MigrationToolsTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(3, 1);
  @AutoClose private static final Postgres postgres = Postgres.start();
  @TempDir private static Path folder;

  @BeforeAll
  static void installNodeTools() throws Exception {
    Files.copy(Migrator.PROJECTS.resolve("package.json"), folder.resolve("package.json"));
    Program.npmInstall(cluster.url(PRODUCTION), folder);
  }

  @ParameterizedTest
  @EnumSource
  void aToolMigratesBranchesAndThenFindsNothingToDo(Migrator tool) throws Exception {
    Path project = folder.resolve(tool.label());
    tool.install(project, false);
    String first = branch(tool, "first");
    assertThat(tool.migrate(cluster.url(first), project)).isEqualTo(2);
    release(first);
    cluster.execute(PRODUCTION, "INSERT INTO people (name) VALUES ('Ada')");

    tool.install(project, true);
    String second = branch(tool, "second");
    assertThat(tool.migrate(cluster.url(second), project)).isEqualTo(1);
    release(second);
    assertThat(cluster.query(PRODUCTION, "SELECT id, name, age FROM people"))
        .containsExactly("1|Ada|7");
    assertThat(tool.migrate(cluster.url(branch(tool, "next")), project)).isZero();
    assertThat(tool.migrate(cluster.url(PRODUCTION), project)).isZero();

    List<String> described = tool.describe(cluster.url(PRODUCTION), project);
    if (!described.isEmpty()) {
      URI reference = URI.create(postgres.url());
      assertThat(tool.migrate(reference, project)).isEqualTo(3);
      assertThat(described).containsExactlyElementsOf(tool.describe(reference, project));
    }
  }

  /** Gives the next tool an empty database, as Flyway and the comparison of schemas need. */
  @AfterEach
  void dropEverything() throws Exception {
    for (var branch : cluster.ok("branch", "list").get("branches")) {
      cluster.ok("branch", "drop", branch.get("name").asText());
    }
    for (String table :
        cluster.query(
            PRODUCTION,
            "SELECT table_schema || '.' || quote_ident(table_name) FROM information_schema.tables")) {
      cluster.execute(PRODUCTION, "DELETE FROM " + table, "DROP TABLE " + table);
    }
    try (Connection connection = postgres.connect()) {
      Sql.execute(connection, "DROP SCHEMA public CASCADE", "CREATE SCHEMA public");
    }
  }

  private static String branch(Migrator tool, String purpose) {
    String name = tool.label() + "-" + purpose;
    cluster.ok("branch", "create", name);
    cluster.ok("branch", "wait", name);
    return name;
  }

  private static void release(String branch) {
    assertThat(cluster.merge(branch).get("migration_tables")).hasSize(1);
    assertThat(cluster.ok("record-migrations", branch).get("statements")).isNotEmpty();
    assertThat(cluster.ok("record-migrations", branch).get("statements")).isEmpty();
  }
}
