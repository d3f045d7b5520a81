package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Draws random forests, freezes and swaps, writes while they are built, and crashes at random
 * moments. Every tree must equal what is computed from scratch. {@code -Dseeds=N} runs more seeds.
 */
class StoreModelTest {
  @TempDir Path folder;

  @TestFactory
  Stream<DynamicTest> everyTreeIsAFunctionOfItsSource() {
    return LongStream.range(0, Long.getLong("seeds", 6))
        .mapToObj(seed ->
            DynamicTest.dynamicTest(
                "seed " + seed,
                () -> {
                  try (Replica replica = new Replica(folder.resolve("seed-" + seed))) {
                    new Run(replica, new SplittableRandom(seed)).run();
                  }
                }));
  }

  private static final class Run {
    private final Replica replica;
    private final RandomGenerator random;
    private final Map<TreeId, TreeDef> trees = new LinkedHashMap<>();
    private final Map<FreezeId, Map<TreeId, Content>> freezes = new LinkedHashMap<>();
    private final Map<FreezeId, Set<TreeId>> frozenRows = new HashMap<>();
    private TreeId root = new TreeId(0);
    private TreeMap<Bytes, Bytes> rows = new TreeMap<>();
    private long lastId;

    Run(Replica replica, RandomGenerator random) {
      this.replica = replica;
      this.random = random;
    }

    void run() {
      trees.put(root, Tables.ROOT);
      grow();
      write(random.nextInt(3) == 0 ? 20 : 1500);
      for (int step = 0; step < 80; step++) {
        switch (random.nextInt(20)) {
          case 0, 1, 2 -> grow();
          case 3, 4 -> drop();
          case 5 -> freeze();
          case 6 -> thaw();
          case 7 -> swap();
          case 8 -> {
            long durable = replica.store.durableIndex();
            assertThat(replica.crash()).isGreaterThanOrEqualTo(durable);
          }
          case 9 -> replica.store.flush();
          case 10 -> check();
          default -> {
            for (int i = 0; i < 10; i++) {
              write(1 + random.nextInt(4));
              Replica.SCHEDULER.sleep(Duration.ofMillis(1));
            }
          }
        }
      }
      replica.await(trees.keySet());
      check();
    }

    private void write(int count) {
      List<Consumer<Batch>> writes = new ArrayList<>();
      TreeId target = root;
      for (int i = 0; i < count; i++) {
        Long c = random.nextInt(10) == 0 ? null : (Long) random.nextLong(60);
        Bytes row =
            Tables.row(
                random.nextInt(20),
                random.nextInt(100),
                c,
                "x".repeat(random.nextInt(100) == 0 ? 3000 : 9) + random.nextInt(500));
        Bytes key = Tables.CODEC.key(row);
        Bytes after = random.nextInt(4) == 0 ? null : row;
        Bytes before = after == null ? rows.remove(key) : rows.put(key, after);
        writes.add(batch -> {
          assertThat(batch.get(target, key)).isEqualTo(before);
          batch.write(target, key, before, after);
        });
      }
      replica.apply(batch -> writes.forEach(write -> write.accept(batch)));
    }

    private void grow() {
      FreezeId at = random.nextInt(3) == 0 && !freezes.isEmpty() ? pick(freezes.keySet()) : null;
      TreeId source =
          at == null
              ? pick(trees.keySet().stream().filter(this::holdsRows).toList())
              : pick(frozenRows.get(at));
      if (random.nextBoolean() && (at != null || source.equals(root))) {
        source = add(Tables.randomRows(random, source, at));
        at = null;
      }
      for (int i = random.nextInt(3); i > 0; i--) {
        add(Tables.randomLeaf(random, source, at));
      }
      reshape(Set.of());
    }

    private TreeId add(TreeDef definition) {
      trees.put(new TreeId(++lastId), definition);
      return new TreeId(lastId);
    }

    private boolean holdsRows(TreeId id) {
      return trees.get(id) instanceof TreeDef.Root || trees.get(id) instanceof TreeDef.Rows;
    }

    private void drop() {
      TreeId id = pick(trees.keySet());
      if (!id.equals(root)) {
        trees.remove(id);
        reshape(Set.of());
      }
    }

    private void freeze() {
      FreezeId id = new FreezeId(++lastId);
      Map<TreeId, Content> held = new LinkedHashMap<>();
      trees.keySet().stream()
          .filter(tree -> tree.equals(root) || random.nextBoolean())
          .forEach(tree -> held.put(tree, expected(tree)));
      freezes.put(id, held);
      frozenRows.put(
          id,
          held.keySet().stream()
              .filter(this::holdsRows)
              .collect(Collectors.toCollection(LinkedHashSet::new)));
      reshape(Set.copyOf(held.keySet()));
    }

    private void thaw() {
      if (!freezes.isEmpty()) {
        freezes.remove(pick(freezes.keySet()));
        reshape(Set.of());
      }
    }

    private void swap() {
      TreeId shadow = pick(trees.keySet());
      if (trees.get(shadow) instanceof TreeDef.Rows) {
        rows = expected(shadow).entries();
        trees.remove(root);
        root = shadow;
        trees.put(root, Tables.ROOT);
        reshape(Set.of(root));
      }
    }

    private void reshape(Set<TreeId> requires) {
      for (TreeId id : List.copyOf(trees.keySet())) {
        if (trees.get(id) instanceof TreeDef.Derived d
            && !(d.at() == null ? trees.containsKey(d.source()) : freezes.containsKey(d.at()))) {
          trees.remove(id);
        }
      }
      Map<FreezeId, Set<TreeId>> held = new HashMap<>();
      freezes.forEach((id, contents) -> held.put(id, Set.copyOf(contents.keySet())));
      Forest forest = new Forest(new LinkedHashMap<>(trees), held);
      if (lastId % 2 == 0) {
        replica.store.expectReshape(forest, List.of());
      }
      replica.apply(requires, batch -> batch.reshape(forest));
      assertThat(replica.<Forest>ask(Store::forest)).isEqualTo(forest);
    }

    private Content expected(TreeId id) {
      if (!(trees.get(id) instanceof TreeDef.Derived derived)) {
        return Content.ofRoot(rows);
      }
      return Content.derive(
          derived,
          (derived.at() == null
                  ? expected(derived.source())
                  : freezes.get(derived.at()).get(derived.source()))
              .entries());
    }

    private void check() {
      List<TreeId> complete =
          replica.ask(s ->
              trees.keySet().stream()
                  .filter(id -> s.progress(id).phase() == BuildProgress.Phase.COMPLETE)
                  .toList());
      Map<TreeId, Content> contents =
          complete.stream().collect(Collectors.toMap(id -> id, this::expected));
      try (Snapshot snapshot = replica.ask(Store::snapshot)) {
        write(10);
        contents.forEach(
            (id, content) -> content.check(snapshot.tree(id, null), id + " " + trees.get(id)));
        freezes.forEach((at, held) ->
            held.forEach((id, content) -> content.check(snapshot.tree(id, at), id + " at " + at)));
      }
    }

    private <T> T pick(Collection<T> choices) {
      return List.copyOf(choices).get(random.nextInt(choices.size()));
    }
  }
}
