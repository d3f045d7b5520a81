package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.store.tree.Draft;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes that were worked out ahead must be those that the batch would make, or be refused. */
class DraftTest {
  private static final TreeId ROOT = new TreeId(1);
  private static final TreeId SHADOW = new TreeId(2);
  private static final TreeId INDEX = new TreeId(3);
  private static final long MISFIT = 7;
  private static final TreeDef.Rows SHADOW_ROWS =
      Tables.rows(ROOT, null, Tables.A, Tables.B, Tables.failsAt(MISFIT), Tables.D);
  private static final TreeDef.Entries ENTRIES = Tables.index(ROOT, null, null, false, Tables.C);
  private static final Map<TreeId, TreeDef> ALL =
      Map.of(ROOT, Tables.ROOT, SHADOW, SHADOW_ROWS, INDEX, ENTRIES);

  private final TreeMap<Bytes, Bytes> rows = new TreeMap<>();
  @TempDir Path folder;
  private Replica replica;

  @BeforeEach
  void open() {
    replica = new Replica(folder.resolve("store"));
    replica.reshape(ALL);
  }

  @AfterEach
  void close() {
    replica.close();
  }

  @Test
  void draftsThatWereMadeTogetherApplyInTurnAndOutliveACrash() {
    Draft first = replica.store.draft(set(1, 10L).andThen(set(2, 20L)));
    Draft second = replica.store.draft(set(1, null).andThen(set(2, 21L)).andThen(set(3, MISFIT)));
    assertThat(apply(first)).isTrue();
    assertThat(apply(second)).isTrue();
    replica.truncate();
    replica.crash();
    replica.ask(store -> {
      Content.ofRoot(rows).check(store.tree(ROOT, null), "root");
      Content.derive(SHADOW_ROWS, rows).check(store.tree(SHADOW, null), "shadow");
      Content.derive(ENTRIES, rows).check(store.tree(INDEX, null), "index");
      return true;
    });
  }

  @Test
  void aDraftIsRefusedOnceARowThatItChangesMayBeAMisfit() {
    Consumer<RootWriter> misfit = set(1, MISFIT);
    assertThat(replica.store.draft(set(1, 10L))).isNull();
    Draft other = replica.store.draft(set(2, 10L));
    replica.apply(misfit::accept);
    assertThat(apply(other)).isFalse();
  }

  @Test
  void aDraftIsRefusedAfterAFreezeAndNoneIsMadeDuringIt() {
    Draft early = replica.store.draft(set(1, 10L));
    replica.apply(batch -> batch.reshape(new Forest(ALL, Map.of(new FreezeId(4), Set.of(ROOT)))));
    assertThat(apply(early)).isFalse();
    assertThat(replica.store.draft(set(2, 10L))).isNull();
  }

  /** Runs of deletes leave more behind than one seek may pass. */
  @Test
  void aDraftForAUniqueIndexIsTakenJustIfItsValuesAreFree() {
    // The tiny store drafts only a few rows.
    replica.close();
    replica = new Replica(folder.resolve("roomy"), Storage.start(64 << 20, Replica.SCHEDULER));
    var trees = new HashMap<>(ALL);
    var unique = new TreeId(4);
    var definition = Tables.index(ROOT, null, null, true, Tables.C);
    trees.put(unique, definition);
    replica.reshape(trees);
    var random = new Random(1);
    Map<Long, Long> values = new TreeMap<>();
    long id = 0;
    for (int round = 0; round < 200; round++) {
      Consumer<RootWriter> inserts = _ -> {};
      boolean free = true;
      for (int left = 1 + random.nextInt(30); left > 0; left--) {
        long value = MISFIT + 1 + random.nextInt(9_900);
        free &= !values.containsValue(value);
        values.put(++id, value);
        inserts = inserts.andThen(set(id, value));
      }
      Draft draft = replica.store.draft(inserts);
      assertThat(draft != null && apply(draft)).isEqualTo(free);
      if (!free) {
        replica.apply(inserts::accept);
      }
      replica.ask(store -> {
        Content.derive(definition, rows).check(store.tree(unique, null), "unique");
        return true;
      });
      long from = round % 20 == 0 ? random.nextInt(10_000) : 10_000;
      Set<Long> kept = new HashSet<>();
      for (var row : new TreeMap<>(values).entrySet()) {
        if ((row.getValue() >= from && row.getValue() < from + 3_000)
            || !kept.add(row.getValue())) {
          replica.apply(set(row.getKey(), null)::accept);
          values.remove(row.getKey());
        }
      }
    }
  }

  /** Returns the change that gives a row this value, or deletes it for null. */
  private Consumer<RootWriter> set(long id, Long value) {
    Bytes row = Tables.row(0, id, value, "text");
    Bytes key = Tables.CODEC.key(row);
    Bytes after = value == null ? null : row;
    Bytes before = after == null ? rows.remove(key) : rows.put(key, after);
    return writer -> writer.write(ROOT, key, before, after);
  }

  private boolean apply(Draft draft) {
    var taken = new boolean[1];
    replica.apply(batch -> taken[0] = batch.tryWrite(draft));
    return taken[0];
  }
}
