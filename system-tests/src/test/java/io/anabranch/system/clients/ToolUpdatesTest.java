package io.anabranch.system.clients;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.ApiClient;
import io.anabranch.api.MergeStatus;
import io.anabranch.system.edits.Control;
import io.anabranch.testkit.cluster.TestCluster;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The real tools' data migrations merge from a migration session, and reach rows written later. */
class ToolUpdatesTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);

  @ParameterizedTest
  @CsvSource({
    "DJANGO, django.py, shop/migrations/3_score.py",
    "ALEMBIC, alembic.py, revisions/versions/3_score.py",
    "FLYWAY, flyway.sql, migrations/V3__score.sql"
  })
  void aToolsUpdatesAreMergedWithTheirHistory(
      Migrator tool, String source, String target, @TempDir Path project) throws Exception {
    ApiClient api = Control.client(cluster);
    String branch = tool.label();
    api.await(api.createBranch(branch, false, null), _ -> {});
    URI url = URI.create(api.migrationUrl(branch, List.of()).url());
    tool.install(project, false);
    tool.migrate(url, project);
    merge(api, branch);
    cluster.execute(PRODUCTION, "INSERT INTO people (name) VALUES ('Ada'), ('Bob')");

    Files.copy(Migrator.PROJECTS.resolve("updates").resolve(source), project.resolve(target));
    assertThat(tool.migrate(url, project)).isOne();
    cluster.execute(
        PRODUCTION,
        "INSERT INTO people (name) VALUES ('Alan')",
        "UPDATE people SET name = 'Robert' WHERE name = 'Bob'");
    merge(api, branch);
    assertThat(cluster.query(PRODUCTION, "SELECT name, score FROM people ORDER BY name"))
        .containsExactly("Ada|30", "Alan|40", "Robert|6");
    assertThat(tool.migrate(cluster.url(PRODUCTION), project)).isZero();

    for (String table :
        cluster.query(branch, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'")) {
      cluster.execute(branch, "DROP TABLE " + table + " CASCADE");
    }
    merge(api, branch);
  }

  private static void merge(ApiClient api, String branch) {
    api.requestMerge(branch);
    api.approveMerge(branch, null);
    api.applyMerge(branch, false);
    assertThat(api.awaitMerge(branch, _ -> {}).state()).isEqualTo(MergeStatus.State.MERGED);
  }
}
