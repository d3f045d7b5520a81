package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.anabranch.base.Folders;
import io.anabranch.testkit.cluster.TestCluster;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The branch cluster is put back to before a lock, and starts while the catalog is down. */
class PutBackLockTest {
  private static final String WRITE = "UPDATE t SET n = 1";

  @AutoClose private final TestCluster cluster = TestCluster.start(1, 1);

  @Test
  void itAnswersQueriesAndTakesNoWriteBeforeItKnowsItsLocks() throws Exception {
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE t (id serial PRIMARY KEY, n int)",
        "INSERT INTO t (n) VALUES (0)");
    cluster.ok("branch", "create", "lost");
    cluster.ok("branch", "create", "open");
    URI lost = cluster.url("lost");
    Path data = cluster.folder().resolve("data/branch-1");
    Path copy = cluster.folder().resolve("copy");
    cluster.kill(cluster.leader("branch", 0));
    assertThat(new ProcessBuilder("cp", "-a", data.toString(), copy.toString()).start().waitFor())
        .isZero();
    cluster.up();
    cluster.ok("branch", "lock", "lost");
    cluster.kill(cluster.leader("branch", 0));
    cluster.kill(cluster.leader("control", 0));
    Folders.delete(data);
    Files.move(copy, data);
    cluster.ok("start-node", "branch-1");

    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .untilAsserted(() -> execute(lost, "SELECT n FROM t"));
    assertThatThrownBy(() -> execute(lost, WRITE)).hasMessageContaining("once the catalog has");
    assertThatThrownBy(() -> execute(lost, "SELECT nextval('t_id_seq')"))
        .hasMessageContaining("catalog");

    cluster.up();
    cluster.execute("open", WRITE);
    assertThatThrownBy(() -> execute(lost, WRITE)).hasMessageContaining("lost is locked");
    assertThat(cluster.query("lost", "SELECT n FROM t")).containsExactly("0");
  }

  private static void execute(URI url, String sql) throws SQLException {
    try (Connection connection = TestCluster.connect(url);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
