package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Typing;
import io.anabranch.store.tree.Foresight;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Trees take the results that a count has computed, and hold the same as without them. */
class ForesightTest {
  private static final TreeId ROOT = new TreeId(1);
  private static final TreeId SHADOW = new TreeId(2);
  private static final TreeId REKEYED = new TreeId(3);
  private static final Expr UPPER = Typing.function("upper", List.of(Tables.D));
  private static final Expr FAILS_AT_7 =
      Tables.apply(Typing.function("length", List.of(UPPER)), "+", Tables.failsAt(7));
  private static final TreeDef.Rows ROWS =
      Tables.rows(ROOT, null, Tables.A, Tables.B, Tables.C, UPPER);
  private static final Map<TreeId, TreeDef.Derived> TREES =
      Map.of(
          SHADOW,
          ROWS,
          REKEYED,
          Tables.rows(ROOT, null, Tables.A, Tables.C, FAILS_AT_7, UPPER),
          new TreeId(4),
          Tables.index(REKEYED, null, null, true, Typing.function("md5", List.of(UPPER))),
          new TreeId(5),
          Tables.index(ROOT, null, null, false, FAILS_AT_7),
          new TreeId(6),
          new TreeDef.Rule(ROOT, null, Tables.apply(FAILS_AT_7, ">", Tables.number(20_000))));
  private static final String LONG = "x".repeat(20_000);

  private final Foresight foresight = new Foresight();
  private final TreeMap<Bytes, Bytes> rows = new TreeMap<>();
  @TempDir Path folder;
  private Replica replica;

  @BeforeEach
  void open() {
    replica = new Replica(folder.resolve("store"));
    Map<TreeId, TreeDef> all = new HashMap<>(TREES);
    all.put(ROOT, Tables.ROOT);
    replica.reshape(all);
  }

  @AfterEach
  void close() {
    foresight.close();
    replica.close();
  }

  @Test
  void everyKindOfTreeHoldsWhatItWouldHaveComputed() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 100; i++) {
      Bytes row = Tables.row(1, random.nextInt(6), random.nextLong(5, 10), LONG + i % 3);
      Bytes key = Tables.CODEC.key(row);
      // Some counts end within a row.
      count(key, rows.get(key), row, i % 2 == 0 ? Long.MAX_VALUE / 2 : random.nextInt(500_000));
      write(row);
      replica.ask(store -> {
        Map<TreeId, Content> expected = new HashMap<>(Map.of(ROOT, Content.ofRoot(rows)));
        for (long id = 2; id <= 6; id++) {
          TreeDef.Derived tree = TREES.get(new TreeId(id));
          Content content = Content.derive(tree, expected.get(tree.source()).entries());
          content.check(store.tree(new TreeId(id), null), "tree " + id);
          expected.put(new TreeId(id), content);
        }
        return true;
      });
    }
  }

  @Test
  void aTreeTakesAKnownResult() {
    Bytes planted = Tables.row(1, 1, 1L, "planted");
    Bytes row = Tables.row(1, 1, 1L, LONG);
    Bytes key = Tables.CODEC.key(row);
    var subject = new Foresight.Subject(ROWS, Tables.LAYOUT);
    foresight.keep(subject, key, row, new Translator.Translated(key, planted));
    write(row);
    assertThat(shadow(key)).isEqualTo(planted);
  }

  @Test
  void aCountReplacesWhatWasKnown() {
    Bytes row = Tables.row(1, 1, 1L, LONG);
    Bytes key = Tables.CODEC.key(row);
    var subject = new Foresight.Subject(ROWS, Tables.LAYOUT);
    foresight.keep(subject, key, row, new Translator.Translated(key, row));
    count(key, null, row, Long.MAX_VALUE / 2);
    write(row);
    assertThat(shadow(key)).isEqualTo(Tables.row(1, 1, 1L, "X".repeat(LONG.length())));
  }

  private void count(Bytes key, Bytes before, Bytes after, long limit) {
    var cost = new TreeCost(ROOT, Tables.LAYOUT, TREES, limit);
    cost.keepIn(foresight);
    cost.add(key, before, after);
  }

  private void write(Bytes row) {
    Bytes key = Tables.CODEC.key(row);
    Bytes before = rows.put(key, row);
    replica.apply(batch -> batch.write(ROOT, key, before, row));
  }

  private Bytes shadow(Bytes key) {
    return replica.ask(store -> store.tree(SHADOW, null).get(key));
  }
}
