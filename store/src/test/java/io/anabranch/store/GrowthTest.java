package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.anabranch.base.Bytes;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Work must grow in step with duplicates and with tables. The sizes are such that linear work takes
 * seconds, and quadratic work many times the limit.
 */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GrowthTest {
  private static final TreeId ROOT = new TreeId(1);
  private static final TreeId FOLLOWER = new TreeId(2);
  private static final int DUPLICATES = 60_000;
  private static final int TABLES = 4_000;

  private final TreeMap<Bytes, Bytes> rows = new TreeMap<>();
  private Replica replica;

  @BeforeEach
  void open(@TempDir Path folder) {
    replica = new Replica(folder, Storage.start(256L << 20, Replica.SCHEDULER));
  }

  @AfterEach
  void close() {
    replica.close();
  }

  private void set(List<Long> keys, int batchRows, LongUnaryOperator value) {
    for (List<Long> group : Lists.partition(keys, batchRows)) {
      replica.apply(batch -> {
        for (long number : group) {
          Bytes row = Tables.row(0, number, value.applyAsLong(number), "");
          Bytes key = Tables.CODEC.key(row);
          batch.write(ROOT, key, rows.put(key, row), row);
        }
      });
    }
  }

  private void makeAndFixDuplicates(TreeDef.Derived follower) {
    replica.reshape(Map.of(ROOT, Tables.ROOT, FOLLOWER, follower));
    List<Long> rising = LongStream.range(0, DUPLICATES).boxed().toList();
    for (int batchRows : List.of(DUPLICATES, 100)) {
      List<Long> keys = batchRows == DUPLICATES ? rising : rising.reversed();
      set(keys, batchRows, _ -> -1);
      assertThat(replica.<Long>ask(store -> store.tree(FOLLOWER, null).misfitCount()))
          .isEqualTo(DUPLICATES - 1);
      set(rising, batchRows, number -> number);
    }
    try (Snapshot snapshot = replica.ask(Store::snapshot)) {
      Content.derive(follower, rows).check(snapshot.tree(FOLLOWER, null), "follower");
    }
  }

  @Test
  void duplicatesOfAUniqueValueAreMadeAndFixedInLinearTime() {
    makeAndFixDuplicates(Tables.index(ROOT, null, null, true, Tables.C));
  }

  @Test
  void collisionsOnANewKeyAreMadeAndFixedInLinearTime() {
    makeAndFixDuplicates(Tables.rows(ROOT, null, Tables.A, Tables.C, Tables.B, Tables.D));
  }

  @Test
  void thousandsOfTablesAreBuiltInLinearTimeWhileEachIsWatched() {
    Map<TreeId, TreeDef> trees = new LinkedHashMap<>();
    List<TreeId> roots = LongStream.range(0, TABLES).mapToObj(TreeId::new).toList();
    roots.forEach(root -> trees.put(root, Tables.ROOT));
    replica.reshape(new LinkedHashMap<>(trees));
    Bytes row = Tables.row(1, 2, 3L, "x");
    replica.apply(
        batch -> roots.forEach(root -> batch.write(root, Tables.CODEC.key(row), null, row)));

    for (TreeId root : roots) {
      TreeId shadow = new TreeId(trees.size());
      trees.put(shadow, Tables.rows(root, null, Tables.A, Tables.B, Tables.failsAt(7), Tables.D));
      trees.put(new TreeId(trees.size()), Tables.index(shadow, null, null, false, Tables.C));
    }
    replica.ask(store -> {
      store.onProgress(() -> trees.keySet().forEach(store::progress));
      return true;
    });
    replica.reshape(trees);
    replica.await(trees.keySet(), Duration.ofSeconds(90));
    assertThat(
            replica.<Boolean>ask(store ->
                trees.keySet().stream().allMatch(tree -> store.tree(tree, null).count() == 1)))
        .isTrue();
  }
}
