package io.anabranch.branching;

import static io.anabranch.branching.ShardPair.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.anabranch.model.change.KeptMerge;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.StoredChanges;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A revert reads and writes no rows, so it takes the same time at any size. */
class KeptTreesTest {
  private final AtomicLong ids = new AtomicLong(1_000);
  private ShardPair pair;
  private LoneShard production;

  static Stream<String> merges() {
    return Stream.of(
        "ALTER TABLE t ADD tier int DEFAULT 7",
        "ALTER TABLE t DROP memo",
        "ALTER TABLE t DROP n",
        "ALTER TABLE t ALTER id TYPE bigint, ALTER n TYPE bigint, ALTER memo TYPE text",
        "ALTER TABLE t ALTER n DROP NOT NULL, DROP CONSTRAINT t_n_check; DROP INDEX by_memo",
        "ALTER TABLE t ALTER n TYPE bigint, ADD tax bigint GENERATED ALWAYS AS (n / 5) STORED; DROP INDEX by_memo; CREATE INDEX ON t (id, tax)",
        "ALTER TABLE t ALTER n TYPE bigint USING n * 100",
        "ALTER TABLE t ALTER n TYPE bigint USING n * 100, ALTER memo TYPE text",
        "ALTER TABLE t ALTER n TYPE bigint, ALTER memo TYPE text USING upper(memo)",
        "ALTER TABLE t ALTER n TYPE numeric",
        "ALTER TABLE t ADD twice int USING n * 2, DROP memo",
        "DROP TABLE t");
  }

  @BeforeEach
  void start(@TempDir Path folder) {
    pair = new ShardPair(folder);
    production = pair.production;
    pair.ddl(
        PRODUCTION,
        """
        CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL CHECK (n > 0), memo varchar(9));
        CREATE UNIQUE INDEX by_memo ON t (id, memo);
        CREATE INDEX by_n ON t (n)\
        """);
    pair.put(PRODUCTION, "1,10,a", "2,20,b", "3,30,c");
  }

  @AfterEach
  void stop() {
    pair.close();
  }

  @ParameterizedTest
  @MethodSource("merges")
  void aRevertFindsAllItsTreesComplete(String ddl) {
    Schema before = Hidden.strip(schema());
    List<Long> digests = digests();
    KeptMerge kept = merge(ddl);
    Set<TreeId> trees = forest().keySet();

    var revert = new SwitchPlan(schema().version(), kept.revert(Map.of(), false), null);
    production.step(batch -> production.role.beginSwitch(batch, PRODUCTION, revert, 0));
    assertThat(forest().keySet()).isEqualTo(trees);
    production.step(batch -> production.role.swap(batch, PRODUCTION, revert, 0));
    assertThat(schema().tables()).isEqualTo(before.tables());
    assertThat(digests()).isEqualTo(digests);
    assertThat(pair.rows(PRODUCTION)).containsExactly("1,10,a", "2,20,b", "3,30,c");
  }

  @ParameterizedTest
  @MethodSource("merges")
  void soDoesThatOfAMergeWhichEndedAnEarlierChance(String ddl) {
    merge("ALTER TABLE t ADD spare text DEFAULT 'x'");
    merge("ALTER TABLE t DROP spare");
    aRevertFindsAllItsTreesComplete(ddl);
  }

  @ParameterizedTest
  @MethodSource("merges")
  void aFinishCopiesNothingAndLeavesOnlyTheTables(String ddl) {
    KeptMerge kept = merge(ddl);
    Set<TreeId> trees = forest().keySet();

    var finish = new SwitchPlan(schema().version(), kept.finish(), null);
    production.step(batch -> production.role.beginSwitch(batch, PRODUCTION, finish, 0));
    production.step(batch -> production.role.swap(batch, PRODUCTION, finish, 0));
    assertThat(forest().keySet())
        .isSubsetOf(trees)
        .hasSize(schema().tables().stream().mapToInt(table -> 1 + table.indexes().size()).sum());
  }

  private KeptMerge merge(String ddl) {
    SchemaChange change =
        SchemaEditor.apply(
                Hidden.strip(schema()),
                ddl,
                new EditContext(ids::incrementAndGet, Instant.EPOCH, 1))
            .change();
    KeptMerge kept = KeptMerge.of(change, ids::incrementAndGet, Environment.DEFAULT, 1);
    var plan =
        SwitchPlan.revertible(
            schema().version(),
            StoredChanges.startingFrom(
                Maps.uniqueIndex(schema().tables(), Table::id), kept.change()),
            kept.revert(Map.of(), false));
    production.step(batch -> production.role.beginSwitch(batch, PRODUCTION, plan, 0));
    production.awaitBuilt(PRODUCTION, plan);
    production.run(() -> {
      var batch = production.store().batch();
      production.role.swap(batch, PRODUCTION, plan, 0);
      batch.commit(production.store().appliedIndex() + 1);
      // No build can have ended within this task.
      assertThat(production.store().forest().trees().keySet())
          .allMatch(production.store()::isComplete);
    });
    return kept;
  }

  private Schema schema() {
    return production.get(() -> production.role.database(PRODUCTION).schema());
  }

  private Map<TreeId, TreeDef> forest() {
    return production.store().forest().trees();
  }

  /** Returns the digests of the indexes. */
  private List<Long> digests() {
    return production.get(() ->
        forest().entrySet().stream()
            .filter(tree -> tree.getValue() instanceof TreeDef.Entries)
            .map(tree -> production.store().tree(tree.getKey(), null).digest())
            .sorted()
            .toList());
  }
}
