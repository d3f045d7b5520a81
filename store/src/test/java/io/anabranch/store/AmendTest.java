package io.anabranch.store;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Type;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes to a freeze, between writes to the live trees, against a model of both. */
class AmendTest {
  private static final TreeId ROOT = new TreeId(1);
  private static final FreezeId FREEZE = new FreezeId(9);
  private static final Map<TreeId, TreeDef.Derived> DERIVED =
      Map.of(
          new TreeId(2), Tables.rows(ROOT, null, Tables.A, Tables.B, Tables.failsAt(7), Tables.D),
          new TreeId(3), Tables.index(ROOT, null, null, false, Tables.C),
          new TreeId(4), Tables.index(ROOT, null, null, true, Tables.C));

  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFreezeAndTheLiveTreesEachKeepTheirOwnWrites(boolean lostAColumn) {
    Map<TreeId, TreeDef> trees = new LinkedHashMap<>(Map.of(ROOT, Tables.ROOT));
    trees.putAll(DERIVED);
    Map<FreezeId, Set<TreeId>> freezes = Map.of(FREEZE, Set.copyOf(trees.keySet()));
    TreeMap<Bytes, Bytes> live = new TreeMap<>();
    try (var replica = new Replica(folder.resolve("store"))) {
      if (lostAColumn) {
        var fields = new ArrayList<>(Tables.LAYOUT.fields());
        fields.add(2, new Layout.Field(new ColumnId(9), Type.INTEGER));
        replica.reshape(Map.of(ROOT, new TreeDef.Root(new Layout(fields, Tables.LAYOUT.key()))));
        trees.put(ROOT, new TreeDef.Root(Tables.LAYOUT, Map.of()));
      }
      replica.reshape(trees);
      replica.apply(batch -> change(batch, live));
      replica.apply(batch -> batch.reshape(new Forest(trees, freezes)));
      TreeMap<Bytes, Bytes> frozen = new TreeMap<>(live);
      for (int round = 1; round <= 60; round++) {
        replica.apply(batch -> change(batch.amend(FREEZE, trees), frozen));
        replica.apply(batch -> change(batch, live));
        if (round % 20 == 0) {
          replica.truncate();
          replica.crash();
        }
        check(replica, FREEZE, frozen);
        check(replica, null, live);
      }
    }
  }

  private void change(RootWriter writer, Map<Bytes, Bytes> rows) {
    for (int count = 0; count < 20; count++) {
      Bytes row = Tables.row(0, random.nextLong(80), random.nextLong(30), "text");
      Bytes key = Tables.CODEC.key(row);
      if (random.nextInt(3) == 0) {
        writer.write(ROOT, key, rows.remove(key), null);
      } else {
        writer.write(ROOT, key, rows.put(key, row), row);
      }
    }
  }

  private static void check(Replica replica, FreezeId at, Map<Bytes, Bytes> rows) {
    replica.ask(store -> {
      Content.ofRoot(rows).check(store.tree(ROOT, at), "root");
      DERIVED.forEach((id, tree) ->
          Content.derive(tree, new TreeMap<>(rows)).check(store.tree(id, at), id.toString()));
      return true;
    });
  }
}
