package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.base.CompiledPool;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Layout;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node has trees for each table of each branch on each shard, so a tree must hold little. */
class ManyTreesTest {
  private static final TreeId ROOT = new TreeId(10);
  private static final TreeId RULE = new TreeId(12);
  private Replica replica;

  @BeforeEach
  void open(@TempDir Path folder) {
    replica = new Replica(folder.resolve("store"));
    Map<TreeId, TreeDef> trees = new HashMap<>();
    for (long first : List.of(10L, 20L)) {
      var root = new TreeId(first);
      trees.put(root, new TreeDef.Root(new Layout(Tables.LAYOUT.fields(), Tables.LAYOUT.key())));
      trees.put(new TreeId(first + 1), Tables.index(root, null, positive(), false, Tables.C));
      trees.put(new TreeId(first + 2), new TreeDef.Rule(root, null, positive()));
    }
    replica.reshape(trees);
  }

  @AfterEach
  void close() {
    replica.close();
  }

  @Test
  void equalDefinitionsAreKeptOnceAtWorkAndAfterAStart() {
    assertShared();
    replica.truncate();
    replica.crash();
    assertShared();
  }

  @Test
  void aFollowerGivesWayToOtherCompiledThingsAndStillFollows() {
    WeakReference<byte[]> row = writeMisfit(1);
    CompiledPool.Cache<Integer, Integer> others = CompiledPool.PROCESS.newCache();
    for (int i = 0; i < 8; i++) {
      others.put(i, i, Runtime.getRuntime().maxMemory() / 64);
    }
    others.clear();
    System.gc();
    assertThat(row.refersTo(null)).isTrue();

    writeMisfit(2);
    assertThat(replica.<Long>ask(store -> store.tree(RULE, null).misfitCount())).isEqualTo(2);
  }

  private WeakReference<byte[]> writeMisfit(long id) {
    Bytes row = Tables.row(0, id, -1L, "x".repeat(50_000));
    replica.apply(batch -> batch.write(ROOT, Tables.CODEC.key(row), null, row));
    replica.truncate();
    return new WeakReference<>(row.array());
  }

  private void assertShared() {
    assertThat(((TreeDef.Root) tree(10)).layout()).isSameAs(((TreeDef.Root) tree(20)).layout());
    var index = (TreeDef.Entries) tree(11);
    assertThat(index.parts()).isSameAs(((TreeDef.Entries) tree(21)).parts());
    assertThat(index.predicate()).isSameAs(((TreeDef.Entries) tree(21)).predicate());
    assertThat(((TreeDef.Rule) tree(12)).condition())
        .isSameAs(((TreeDef.Rule) tree(22)).condition());
  }

  private TreeDef tree(long id) {
    return Objects.requireNonNull(replica.ask(Store::forest).trees().get(new TreeId(id)));
  }

  private static Expr positive() {
    return Tables.apply(Tables.C, ">", Tables.number(0));
  }
}
