package io.anabranch.system.clients;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Flyway and Liquibase on branches. */
class JavaMigrationsTest extends MigrationToolCase {
  JavaMigrationsTest() {
    super(Migrator.FLYWAY, Migrator.LIQUIBASE);
  }

  @Test
  void aMigrationThatTwoBranchesShareRunsOnce() throws Exception {
    assertASharedMigrationRunsOnce(Migrator.FLYWAY);
  }

  @Test
  void flywayGoesOnAfterARebaseOntoAMigrationOfTheSameRank() throws Exception {
    Path project = folder.resolve("same-rank");
    Migrator.FLYWAY.install(project, false);
    Migrator.FLYWAY.migrate(cluster.url(branch("base")), project);
    release("base");
    branch("tax");
    Path memo = project.resolve("migrations/V4__memo.sql");
    Files.writeString(memo, "ALTER TABLE people ADD memo text");
    Migrator.FLYWAY.migrate(cluster.url(branch("memo")), project);
    Files.delete(memo);
    Files.writeString(project.resolve("migrations/V3__tax.sql"), "ALTER TABLE people ADD tax int");
    Migrator.FLYWAY.migrate(cluster.url("tax"), project);
    release("tax");

    Files.writeString(memo, "ALTER TABLE people ADD memo text");
    Files.writeString(project.resolve("migrations/V5__due.sql"), "ALTER TABLE people ADD due int");
    cluster.ok("branch", "rebase", "memo");
    cluster.ok("branch", "rebase", "memo");
    assertThat(Migrator.FLYWAY.migrate(cluster.url("memo"), project)).isOne();
    String versions = "SELECT version FROM flyway_schema_history ORDER BY installed_rank";
    assertThat(cluster.query("memo", versions)).containsExactly("1", "2", "3", "4", "5");
    release("memo");
    for (String database : List.of(PRODUCTION, "memo")) {
      assertThat(cluster.query(database, versions)).containsExactly("1", "2", "3", "4", "5");
      assertThat(Migrator.FLYWAY.migrate(cluster.url(database), project)).isZero();
    }
  }
}
