package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.Problem;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a catalog whose production has one table, t. */
@Timeout(60)
abstract class CatalogFixture {
  TestCatalog catalog;
  ApiClient admin;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    catalog = new TestCatalog(folder);
    admin = catalog.admin;
    catalog.ddl("production", "CREATE TABLE t (id bigint PRIMARY KEY, v text)");
    catalog.production.rowsPerTable = 1_000;
  }

  @AfterEach
  void stop() {
    catalog.close();
    VersionGate.unsaved(Release.VERSIONS).install();
  }

  static void finishUpgrade() {
    new VersionGate(Release.VERSIONS, VersionGate.Level.of(Release.VERSIONS.newest()), _ -> {})
        .install();
  }

  static Problem assertProblem(Problem.Kind kind, String words, Runnable call) {
    Problem problem = catchThrowableOfType(ApiException.class, call::run).problem();
    assertThat(problem.message()).contains(words);
    assertThat(problem.kind()).isEqualTo(kind);
    return problem;
  }

  static void assertSqlError(SqlState state, String words, Runnable call) {
    SqlException error = catchThrowableOfType(SqlException.class, call::run);
    assertThat(error).hasMessageContaining(words);
    assertThat(error.state()).isEqualTo(state);
  }
}
