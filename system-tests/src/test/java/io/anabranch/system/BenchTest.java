package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.bench.workload.Checker;
import io.anabranch.bench.workload.ClientConnection;
import io.anabranch.bench.workload.Database;
import io.anabranch.bench.workload.Dataset;
import io.anabranch.bench.workload.Ledger;
import io.anabranch.bench.workload.Loader;
import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The benchmark runs the standard cycle, and its check finds each way in which a row can be wrong.
 */
class BenchTest {
  @Test
  void theCycleKeepsEveryWriteAndCanRunAgain(@TempDir Path results) throws IOException {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      List<String> bench =
          List.of(
              "bench",
              "--rows=50000",
              "--rate=200",
              "--connections=8",
              "--warm-up=1",
              "--idle=1",
              "--cross-shard=0.1",
              "--side-tables=1",
              "--out=" + results);
      var first =
          cluster.ok(
              Stream.concat(bench.stream(), Stream.of("--branches=7")).toArray(String[]::new));
      assertThat(first.at("/check/rows").asLong()).isGreaterThan(50_000);
      assertThat(first.at("/branches/live_at_end").asInt()).isEqualTo(7);
      assertThat(first.at("/branches/feed_changes_per_second").asLong()).isPositive();
      assertThat(results.resolve("latency.csv")).content().contains(",idle,", ",after,");
      assertThat(first.at("/settled_seconds").asDouble())
          .isGreaterThan(first.at("/cycle_seconds").asDouble());
      var second =
          cluster.ok(Stream.concat(bench.stream(), Stream.of("--reuse")).toArray(String[]::new));
      assertThat(second.at("/check/rows").asLong()).isGreaterThan(first.at("/check/rows").asLong());
    }
  }

  @Test
  void aFailedTransferFailsNoLaterRequest() throws SQLException {
    try (Postgres postgres = Postgres.start();
        var session = new ClientConnection(Database.of(postgres.url(), List.of()))) {
      session.connection().setAutoCommit(false);
      assertThatThrownBy(() -> session.prepare("SELECT 1 / 0").execute())
          .hasMessageContaining("division by zero");
      session.rollBack();
      assertThat(session.prepare("SELECT 1").execute()).isTrue();
      assertThat(session.connection().getAutoCommit()).isTrue();
    }
  }

  @Test
  void theCheckFindsPlantedFaults() {
    try (Postgres postgres = Postgres.start()) {
      Database database = Database.of(postgres.url(), List.of());
      Dataset dataset = new Dataset(1000, 0, 0, 1);
      database.execute(dataset.definition());
      new Loader(database, 1).load(dataset.parts(), 1, _ -> {});
      database.execute(
          "DELETE FROM charges WHERE account_id = 1 AND charge_id = 1",
          "UPDATE charges SET amount_cents = amount_cents + 1 WHERE account_id = 2 AND charge_id = 2",
          "UPDATE charges SET memo = 'changed' WHERE account_id = 3 AND charge_id = 3",
          "INSERT INTO charges (account_id, charge_id) VALUES (4, 500)");
      Checker.Result result =
          new Checker(database, 1, _ -> {}).check(List.of(new Ledger(dataset.parts().getFirst())));
      assertThat(result.examples())
          .extracting(example -> example.substring(0, example.indexOf(" is ")))
          .containsExactlyInAnyOrder(
              "charges(1, 1)", "charges(2, 2)", "charges(3, 3)", "charges(4, 500)");
    }
  }
}
