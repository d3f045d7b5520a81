package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ForwardingMap;
import io.anabranch.base.Bytes;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes wait for a reshape's step, so what grows with the trees is done before it. */
class ExpectedReshapeTest {
  private final Map<TreeId, TreeDef> trees = new HashMap<>();
  private final Map<TreeId, TreeMap<Bytes, Bytes>> rows = new HashMap<>();
  private final AtomicInteger looks = new AtomicInteger();
  private long lastId;
  private Replica replica;

  @BeforeEach
  void open(@TempDir Path folder) {
    replica = new Replica(folder.resolve("store"));
  }

  @AfterEach
  void close() {
    replica.close();
  }

  @Test
  void theStepDoesNotLookAtTheForestAgain() {
    TreeId kept = root();
    TreeId dropped = root();
    replica.reshape(Map.copyOf(trees));
    write(kept, 1);
    write(dropped, 2);
    trees.remove(dropped);
    rows.remove(dropped);
    index(kept);
    TreeId added = root();
    index(added);
    Forest forest = expect();
    write(kept, 3);

    assertThat(looksOfTheStep(forest)).isZero();

    write(added, 4);
    TreeId later = root();
    replica.reshape(Map.copyOf(trees));
    write(later, 5);
    assertAllRight();
  }

  @Test
  void treesThatTheStepLeavesForLaterAreBuilt() {
    for (int i = 0; i < 300; i++) {
      root();
    }
    replica.reshape(Map.copyOf(trees));
    for (TreeId root : List.copyOf(trees.keySet())) {
      write(root, root.value());
      index(root);
    }
    assertThat(looksOfTheStep(expect())).isZero();
    assertAllRight();
  }

  @Test
  void aTableThatIsNoLongerEmptyHasItsIndexBuilt() {
    TreeId root = root();
    replica.reshape(Map.copyOf(trees));
    index(root);
    Forest forest = expect();
    write(root, 1);
    assertThat(looksOfTheStep(forest)).isPositive();
    assertAllRight();
  }

  @Test
  void aSpaceThatWasTakenMeanwhileIsNotGivenOutAgain() {
    root();
    Forest forest = expect();
    replica.apply(batch -> batch.putScratch(1, PackedEntries.NONE));
    assertThat(looksOfTheStep(forest)).isPositive();
  }

  @Test
  void aTreeThatWasDroppedMeanwhileComesBackEmpty() {
    TreeId root = root();
    replica.reshape(Map.copyOf(trees));
    write(root, 1);
    Forest forest = expect();
    replica.reshape(Map.of());
    rows.get(root).clear();
    assertThat(looksOfTheStep(forest)).isPositive();
    assertAllRight();
  }

  @Test
  void anotherForestGetsNothingOfIt() {
    root();
    expect();
    index(root());
    replica.reshape(Map.copyOf(trees));
    assertAllRight();
  }

  private TreeId root() {
    var id = new TreeId(++lastId);
    trees.put(id, Tables.ROOT);
    rows.put(id, new TreeMap<>());
    return id;
  }

  private void index(TreeId root) {
    trees.put(new TreeId(++lastId), Tables.index(root, null, null, false, Tables.C));
  }

  private void write(TreeId root, long id) {
    Bytes row = Tables.row(0, id, id, "text");
    rows.get(root).put(Tables.CODEC.key(row), row);
    replica.apply(batch -> batch.write(root, Tables.CODEC.key(row), null, row));
  }

  private Forest expect() {
    Map<TreeId, TreeDef> wanted = Map.copyOf(trees);
    var watched =
        new ForwardingMap<TreeId, TreeDef>() {
          @Override
          protected Map<TreeId, TreeDef> delegate() {
            looks.incrementAndGet();
            return wanted;
          }
        };
    var forest = new Forest(watched, Map.of());
    replica.store.expectReshape(forest, List.of());
    return forest;
  }

  private int looksOfTheStep(Forest forest) {
    looks.set(0);
    replica.apply(batch -> batch.reshape(forest));
    return looks.get();
  }

  private void assertAllRight() {
    assertContents();
    replica.truncate();
    replica.crash();
    assertContents();
  }

  private void assertContents() {
    replica.await(trees.keySet());
    replica.ask(store -> {
      assertThat(store.forest().trees()).isEqualTo(trees);
      trees.forEach((id, definition) ->
          (definition instanceof TreeDef.Derived derived
                  ? Content.derive(derived, rows.get(derived.source()))
                  : Content.ofRoot(rows.get(id)))
              .check(store.tree(id, null), id.toString()));
      return true;
    });
  }
}
