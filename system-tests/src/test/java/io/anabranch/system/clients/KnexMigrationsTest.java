package io.anabranch.system.clients;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Knex on branches. */
class KnexMigrationsTest extends MigrationToolCase {
  KnexMigrationsTest() {
    super(Migrator.KNEX);
  }

  @Test
  void aMigrationThatTwoBranchesShareRunsOnce() throws Exception {
    assertASharedMigrationRunsOnce(Migrator.KNEX);
  }

  @Test
  void knexRollsStackedReleasesBackOneByOneAndEachMigrationOnce() throws Exception {
    Path project = folder.resolve("rolled-back");
    Migrator.KNEX.install(project, false);
    Migrator.KNEX.migrate(cluster.url(branch("base")), project);
    release("base");
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE prices (id int PRIMARY KEY, price int)",
        "INSERT INTO prices VALUES (1, 250)");
    String migration =
        "exports.up = (db) => db.raw('ALTER TABLE prices %s');"
            + " exports.down = (db) => db.raw('ALTER TABLE prices %s');";
    String cents = "ALTER price TYPE int USING price ";
    Files.writeString(
        project.resolve("migrations/3_cents.js"),
        migration.formatted(cents + "* 100", cents + "/ 100"));
    Migrator.KNEX.migrate(cluster.url(branch("lower")), project);
    Files.writeString(
        project.resolve("migrations/4_note.js"), migration.formatted("ADD note text", "DROP note"));
    assertThat(Migrator.KNEX.migrate(cluster.url(branch("upper")), project)).isEqualTo(2);
    release("lower");
    assertNeedsANewBranch("upper");
    assertThat(Migrator.KNEX.migrate(cluster.url(branch("anew")), project)).isOne();
    release("anew");

    for (String price : List.of("25000", "250")) {
      String name = branch("back-to-" + price);
      Migrator.run(cluster.url(name), project, Migrator.NPM + "knex migrate:rollback");
      release(name);
      assertThat(cluster.query(PRODUCTION, "SELECT * FROM prices")).containsExactly("1|" + price);
    }
    assertThat(cluster.query(PRODUCTION, "SELECT name FROM knex_migrations ORDER BY id"))
        .containsExactly("1_create.js", "2_orders.js");
  }
}
