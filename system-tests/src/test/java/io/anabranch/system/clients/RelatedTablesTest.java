package io.anabranch.system.clients;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.TestCluster;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Real programs whose schemas have foreign keys, with no setting but the placement. */
class RelatedTablesTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);

  @Test
  void djangosOwnAppsMigrateOnABranchAndTheAdminSiteWorksOnceMerged() throws Exception {
    cluster.ok("branch", "create", "django");
    assertThat(django("django", "-m django migrate")).contains("Applying admin.0001_initial... OK");
    assertThat(django("django", "-m django test")).contains("Ran 2 tests", "OK");
    cluster.ok("merge", "request", "django");
    cluster.ok("merge", "approve", "django");
    cluster.ok("merge", "apply", "django");

    assertThat(django(PRODUCTION, "-m django migrate")).contains("No migrations to apply");
    assertThat(django(PRODUCTION, "browse.py").lines()).containsExactly("3 1", "0 2");
    assertThat(django(PRODUCTION, "-m django inspectdb auth_user_groups"))
        .contains("user = models.ForeignKey('AuthUser'");
    Sql.assertFails(
        "23503", "django_admin_log", () -> cluster.execute(PRODUCTION, "DELETE FROM auth_user"));
  }

  @Test
  void pgbenchMakesItsKeysOnABranchAndRunsUnderThem() throws Exception {
    cluster.ok("branch", "create", "bench");
    pgbench("bench", "-i --foreign-keys");
    cluster.merge("bench");
    pgbench(PRODUCTION, "-i -I gv");
    for (String database : List.of("bench", PRODUCTION)) {
      assertThat(pgbench(database, "-c 4 -t 25")).contains("100/100").doesNotContain("error");
      assertThat(
              cluster.query(
                  database,
                  "SELECT count(*), sum(delta) - (SELECT sum(abalance) FROM pgbench_accounts) FROM pgbench_history"))
          .containsExactly("100|0");
      Sql.assertFails(
          "23503",
          "pgbench_history",
          () -> cluster.execute(database, "DELETE FROM pgbench_tellers"));
    }
  }

  @Test
  void theDriverDescribesAKeyAsOnPostgres() throws Exception {
    try (var postgres = Postgres.start();
        Connection theirs = postgres.connect();
        Connection ours = cluster.connect(PRODUCTION)) {
      assertThat(importedKeys(ours)).hasSize(2).isEqualTo(importedKeys(theirs));
    }
  }

  private static List<String> importedKeys(Connection connection) throws SQLException {
    Sql.execute(
        connection,
        "CREATE TABLE nodes (k int, id int, above int, PRIMARY KEY (k, id), FOREIGN KEY (k, above) REFERENCES nodes ON DELETE CASCADE DEFERRABLE)");
    return Sql.rows(
        connection.getMetaData().getImportedKeys(null, "public", "nodes"),
        "PKTABLE_NAME",
        "PKCOLUMN_NAME",
        "FKCOLUMN_NAME",
        "KEY_SEQ",
        "UPDATE_RULE",
        "DELETE_RULE",
        "FK_NAME",
        "PK_NAME",
        "DEFERRABILITY");
  }

  private static String django(String database, String arguments) throws Exception {
    return Migrator.run(
        cluster.url(database),
        Program.RESOURCES.resolve("django-admin"),
        Migrator.PYTHON + " " + arguments);
  }

  private static String pgbench(String database, String arguments) throws Exception {
    URI url = cluster.url(database);
    return Migrator.run(
        url,
        Program.RESOURCES,
        "%s %s %s?options=-c%%20anabranch.placement%%3Dsingle"
            .formatted(Postgres.program("pgbench"), arguments, url));
  }
}
