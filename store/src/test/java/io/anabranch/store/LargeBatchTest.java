package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.base.SqlException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A batch that outgrows its share of the heap writes early, and must still be all or nothing. */
class LargeBatchTest {
  private static final TreeId ROOT = new TreeId(1);
  private static final TreeId SHADOW = new TreeId(2);
  private static final TreeId INDEX = new TreeId(3);
  private static final FreezeId FREEZE = new FreezeId(4);
  private static final TreeDef.Rows SHADOW_ROWS =
      Tables.rows(ROOT, null, Tables.B, Tables.A, Tables.failsAt(7), Tables.D);
  private static final TreeDef.Entries INDEX_ENTRIES =
      Tables.index(SHADOW, null, null, true, Tables.C, Tables.B);
  private static final Map<TreeId, TreeDef> ALL =
      Map.of(ROOT, Tables.ROOT, SHADOW, SHADOW_ROWS, INDEX, INDEX_ENTRIES);
  private static final Bytes NOTE = Bytes.utf8("note");

  private final Map<Bytes, Bytes> before = rows(0);
  private final Map<Bytes, Bytes> after = rows(3);
  @TempDir Path folder;
  private Replica replica;

  private static Map<Bytes, Bytes> rows(long shift) {
    TreeMap<Bytes, Bytes> rows = new TreeMap<>();
    for (long i = 0; i < 500; i++) {
      Bytes row = Tables.row(i / 50, i % 50, (i + shift) % 23, "row " + i);
      rows.put(Tables.CODEC.key(row), row);
    }
    return rows;
  }

  @BeforeEach
  void open() {
    replica = new Replica(folder.resolve("store"));
    replica.reshape(ALL);
    replica.apply(batch -> before.forEach((key, row) -> batch.write(ROOT, key, null, row)));
    replica.apply(batch -> batch.reshape(new Forest(ALL, Map.of(FREEZE, Set.of(ROOT)))));
    replica.truncate();
  }

  @AfterEach
  void close() {
    Failpoints.listen(null);
    replica.close();
  }

  /** Deletes every row and writes it anew, so that each key is written in two spills. */
  private void rewrite(Batch batch) {
    batch.putMeta(NOTE, NOTE);
    before.forEach((key, row) -> batch.write(ROOT, key, row, null));
    after.forEach((key, row) -> batch.write(ROOT, key, null, row));
  }

  private void atLateSpill(Runnable action) {
    AtomicInteger spills = new AtomicInteger();
    Failpoints.listen(point -> {
      if (point.equals("store.spilled") && spills.incrementAndGet() == 100) {
        action.run();
      }
    });
  }

  private void assertHolds(Replica in, Map<Bytes, Bytes> rows) {
    try (Snapshot snapshot = in.ask(Store::snapshot)) {
      Content shadow = Content.derive(SHADOW_ROWS, new TreeMap<>(rows));
      Content.ofRoot(rows).check(snapshot.tree(ROOT, null), "root");
      Content.ofRoot(before).check(snapshot.tree(ROOT, FREEZE), "frozen root");
      shadow.check(snapshot.tree(SHADOW, null), "shadow");
      Content.derive(INDEX_ENTRIES, shadow.entries()).check(snapshot.tree(INDEX, null), "index");
      assertThat(snapshot.meta(NOTE)).isEqualTo(rows.equals(after) ? NOTE : null);
    }
  }

  @Test
  void aCopyFromTheMiddleOfABatchOpensWithNoneOfItAndIsNotLent() {
    Path copy = folder.resolve("copy");
    atLateSpill(() -> {
      replica.store.checkpoint(copy);
      assertThatThrownBy(() -> replica.store.export(folder.resolve("lent"), List.of()))
          .isInstanceOf(SqlException.class)
          .hasMessageContaining("middle of a large batch");
    });
    replica.apply(this::rewrite);
    assertHolds(replica, after);

    assertThat(copy).exists();
    try (Replica restarted = new Replica(copy)) {
      assertThat(restarted.store.appliedIndex()).isEqualTo(replica.store.appliedIndex() - 1);
      assertHolds(restarted, before);
      restarted.apply(this::rewrite);
      restarted.truncate();
      restarted.crash();
      assertHolds(restarted, after);
    }
  }

  @Test
  void aFailedBatchIsTakenBack() {
    atLateSpill(() -> {
      throw new StoreException(StoreException.Kind.INPUT_OUTPUT, "the disk failed", null);
    });
    replica.ask(store -> {
      assertThatThrownBy(() -> rewrite(store.batch())).hasMessage("the disk failed");
      store.discardBatch();
      return true;
    });
    assertHolds(replica, before);
    replica.apply(this::rewrite);
    assertHolds(replica, after);
  }

  @Test
  void aViewFromAnotherThreadWaitsForTheWholeBatch() {
    var read = new AtomicReference<CompletableFuture<List<Bytes>>>();
    replica.apply(batch -> batch.appendLog(1, 0, NOTE));
    atLateSpill(() -> {
      read.set(CompletableFuture.supplyAsync(() -> replica.store.readLog(1, 100)));
      Replica.SCHEDULER.sleep(Duration.ofMillis(100));
      assertThat(read.get()).isNotDone();
    });
    replica.apply(this::rewrite);
    assertThat(read.get().join()).containsExactly(NOTE);
  }

  @Test
  void aBatchOfTenTimesTheHeapCommits() throws Exception {
    Path output = folder.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx96m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeap.class.getName(),
                folder.resolve("small").toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
      assertThat(process.exitValue()).as(Files.readString(output)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  /** Writes rows of 4 MB under 60 copies of their table, and then many small rows. */
  static final class SmallHeap {
    private SmallHeap() {}

    public static void main(String[] arguments) {
      Map<TreeId, TreeDef> trees = new LinkedHashMap<>(Map.of(ROOT, Tables.ROOT));
      for (long copy = 2; copy < 62; copy++) {
        var shifted = Tables.apply(Tables.C, "+", Tables.number(copy));
        trees.put(new TreeId(copy), Tables.rows(ROOT, null, Tables.A, Tables.B, shifted, Tables.D));
      }
      try (Replica replica =
          new Replica(Path.of(arguments[0]), Storage.start(512L << 20, Replica.SCHEDULER))) {
        replica.reshape(trees);
        replica.apply(batch -> {
          for (long i = 0; i < 5_000; i++) {
            Bytes row = Tables.row(0, i, i, "x".repeat(i < 3 ? 4 << 20 : 100));
            batch.write(ROOT, Tables.CODEC.key(row), null, row);
          }
        });
        for (TreeId tree : trees.keySet()) {
          assertThat(replica.<Long>ask(store -> store.tree(tree, null).count())).isEqualTo(5_000);
        }
      }
    }
  }
}
