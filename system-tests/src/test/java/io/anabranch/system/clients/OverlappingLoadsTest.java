package io.anabranch.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;

/**
 * Loads of rising keys skip most lookups, and must still find a key that another load has taken.
 */
class OverlappingLoadsTest {
  private static final int LOADS = 240;
  private static final int ROWS = 2_000;
  private static final int LOADERS = 6;

  @Test
  void eachLoadIsWholeOrRefusedAndNoneOverwritesAnother() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1);
        var loaders = Executors.newFixedThreadPool(LOADERS)) {
      cluster.execute(TestCluster.PRODUCTION, "CREATE TABLE loaded (k int PRIMARY KEY, load int)");
      List<Future<Boolean>> outcomes =
          IntStream.range(0, LOADS).mapToObj(n -> loaders.submit(() -> load(cluster, n))).toList();
      var committed = new ArrayList<String>();
      for (int n = 0; n < LOADS; n++) {
        if (outcomes.get(n).get()) {
          committed.add(n + ":" + ROWS);
        }
      }

      assertThat(committed).hasSizeBetween(LOADS / 3, LOADS / 2);
      assertThat(
              cluster.query(
                  TestCluster.PRODUCTION,
                  "SELECT load || ':' || count(*) FROM loaded GROUP BY load ORDER BY load"))
          .isEqualTo(committed);
    }
  }

  /** Each load's last key is the next one's first. Returns false if it met a duplicate. */
  private static boolean load(TestCluster cluster, int number) throws IOException, SQLException {
    String rows =
        IntStream.range(0, ROWS)
            .mapToObj(row -> (number * (ROWS - 1) + row) + "\t" + number + "\n")
            .collect(Collectors.joining());
    try (Connection connection = cluster.connect(TestCluster.PRODUCTION)) {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY loaded FROM STDIN", new StringReader(rows));
      return true;
    } catch (PSQLException e) {
      assertThat(e.getSQLState()).isEqualTo("23505");
      return false;
    }
  }
}
