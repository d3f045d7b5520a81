package io.anabranch.system.edits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** One test's table and branches on a shared cluster. In SQL, {@code @} stands for its name. */
final class Tables {
  private static final AtomicInteger NAMES = new AtomicInteger();

  final String name = "t" + NAMES.incrementAndGet();
  final Control control;
  private final TestCluster cluster;

  Tables(TestCluster cluster) {
    this.cluster = cluster;
    try {
      this.control = new Control(cluster);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Creates a branch, runs statements on it and returns its name. */
  String branch(String suffix, String... statements) throws SQLException {
    String branch = name + "_" + suffix;
    control.create(branch);
    run(branch, statements);
    return branch;
  }

  void merge(String branch) {
    assertThat(control.merge(branch)).as(control::story).isTrue();
  }

  void run(String database, String... statements) throws SQLException {
    cluster.execute(database, Stream.of(statements).map(this::named).toArray(String[]::new));
  }

  List<String> read(String database, String sql) throws SQLException {
    if (!database.equals(TestCluster.PRODUCTION)) {
      assertThat(control.catchUp(database)).as(control::story).isTrue();
    }
    return cluster.query(database, named(sql));
  }

  void fails(String database, String sql, String state, String words) {
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(() -> run(database, sql))
        .withMessageContaining(named(words))
        .extracting(SQLException::getSQLState)
        .isEqualTo(state);
  }

  /** Returns a branch's diff as statements, with {@code @} for the name. */
  List<String> diff(String branch) {
    return control.diff(branch).changes().stream()
        .map(change -> change.sql().replace(name, "@"))
        .toList();
  }

  String named(String text) {
    return text.replace("@", name);
  }
}
