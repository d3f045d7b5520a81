package io.anabranch.system.edits;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.SQLException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares merges that follow and build on each other with PostgreSQL; see {@link ComposedLife}.
 * Other seeds: -Danabranch.firstSeed, -Danabranch.seeds, and -Danabranch.lives on a cluster.
 */
class ComposedMergesTest {
  private static final int FIRST_SEED = Integer.getInteger("anabranch.firstSeed", 0);
  private static final Multiset<String> COUNTS = TreeMultiset.create();
  private static Oracle oracle;

  @BeforeAll
  static void start() throws SQLException {
    oracle = new Oracle();
  }

  @AfterAll
  static void stop() throws SQLException {
    oracle.close();
    COUNTS.forEachEntry((what, count) -> System.out.println(count + "\t" + what));
  }

  static IntStream seeds() {
    return IntStream.range(FIRST_SEED, FIRST_SEED + Integer.getInteger("anabranch.seeds", 80));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void translatedRowsMatchPostgres(int seed) throws Exception {
    new ComposedLife(seed, new TranslatedMerges(), oracle, COUNTS).live();
  }

  @Test
  void aClusterMatchesPostgres() throws Exception {
    try (var cluster = TestCluster.start(2, 1);
        var subject = new ClusterMerges(cluster)) {
      for (int life = 0; life < Integer.getInteger("anabranch.lives", 1); life++) {
        new ComposedLife(FIRST_SEED + life, subject, oracle, COUNTS).live();
      }
    }
  }
}
