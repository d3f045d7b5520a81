package io.anabranch.system.clients;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.TestCluster;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Active Record with related tables, and no setting but the placement. */
class RailsTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);
  @AutoClose private static final Postgres postgres = Postgres.start();

  @Test
  void migratesOnBranchesAndThenRunsAsOnPostgres() throws Exception {
    migrateAndMerge(1);
    runOnBoth(PRODUCTION, "fill");
    migrateAndMerge(2);

    assertThat(runOnBoth(PRODUCTION, "migrate 2")).containsExactly("[]");
    assertThat(runOnBoth(PRODUCTION, "dump")).anyMatch(line -> line.contains("cents > 0"));
    assertThat(runOnBoth(PRODUCTION, "use")).anyMatch(line -> line.contains("already been taken"));

    migrateAndMerge(3);
    assertThat(runOnBoth(PRODUCTION, "seeded")).contains("\"seeded\"", "3");
  }

  private static void migrateAndMerge(int version) throws Exception {
    String branch = "rails" + version;
    cluster.ok("branch", "create", branch);
    runOnBoth(branch, "migrate " + version);
    cluster.ok("merge", "request", branch);
    cluster.ok("merge", "approve", branch);
    cluster.ok("merge", "apply", branch);
  }

  private static List<String> runOnBoth(String database, String step) throws Exception {
    List<String> ours =
        run(
            URI.create(
                cluster.url(database)
                    + "?options=-c%20anabranch.placement%3Dsingle"
                    + (step.equals("migrate 3") ? "%20-c%20anabranch.migration%3Don" : "")),
            step);
    assertThat(ours).containsExactlyElementsOf(run(URI.create(postgres.url()), step));
    return ours;
  }

  /** Leaves out the extensions, of which PostgreSQL always has one. */
  private static List<String> run(URI database, String step) throws Exception {
    return Migrator.run(database, Program.RESOURCES.resolve("rails"), "ruby -W0 shop.rb " + step)
        .lines()
        .filter(line -> !line.isBlank() && !line.contains("extension"))
        .toList();
  }
}
