package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.View;
import io.anabranch.store.tree.Draft;
import io.anabranch.store.tree.Shape;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Large trees get column families of their own, whether they grow or are built. */
class OwnFamiliesTest {
  private static final TreeId ROOT = new TreeId(1);
  private static final TreeId INDEX = new TreeId(2);
  private static final TreeId SMALL = new TreeId(3);
  private static final TreeDef.Entries ON_C = Tables.index(ROOT, null, null, false, Tables.C);
  private static final Map<TreeId, TreeDef> TREES =
      Map.of(ROOT, Tables.ROOT, INDEX, ON_C, SMALL, Tables.ROOT);

  private final TreeMap<Bytes, Bytes> rows = new TreeMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final CompletableFuture<Void> copied = new CompletableFuture<>();
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private Replica replica;

  @BeforeEach
  void open(@TempDir Path folder) {
    replica = new Replica(folder);
    replica.reshape(TREES);
    Bytes row = Tables.row(1, 1, 1L, "small");
    replica.apply(batch -> batch.write(SMALL, Tables.CODEC.key(row), null, row));
  }

  @AfterEach
  void close() {
    Failpoints.listen(null);
    released.complete(null);
    replica.close();
  }

  @Test
  void treesThatGrowMoveApartUnderWritesAndTheirReadersFollow() {
    TreeReader early = replica.ask(store -> store.tree(ROOT, null));
    holdAMove();
    write(500);
    Draft outdated = replica.store.draft(changes(1));
    replica.apply(batch -> assertThat(batch.tryWrite(outdated)).isTrue());
    Content past = Content.ofRoot(rows);
    try (Snapshot snapshot = replica.ask(Store::snapshot)) {
      released.complete(null);
      writeUntilApart();
      write(500);
      past.check(snapshot.tree(ROOT, null), "the snapshot");
    }
    assertThat(replica.<Boolean>ask(store -> store.batch().tryWrite(outdated))).isFalse();
    assertThat(familyOf(SMALL)).isEqualTo(Space.SHARED_FAMILY);
    Replica.until(replica.store::settled);
    replica.ask(_ -> {
      Content.ofRoot(rows).check(early, "the early reader");
      return true;
    });
    check();
  }

  @Test
  void aCrashDuringAMoveLosesNothingAndLeavesNoFamily() {
    holdAMove();
    write(500);
    replica.truncate();
    replica.crash();
    replica.ask(Store::forest);
    Replica.until(replica.store::settled);
    assertThat(rocks().families().count()).isEqualTo(3);
    check();
    released.complete(null);
    writeUntilApart();
    replica.store.flush();
    write(100);
    replica.crash();
    check();
  }

  @Test
  void aTreeThatIsFrozenDuringItsMoveStaysUntilTheThaw() {
    holdAMove();
    var at = new FreezeId(1);
    replica.apply(batch -> batch.reshape(new Forest(TREES, Map.of(at, Set.of(ROOT)))));
    Content past = Content.ofRoot(rows);
    released.complete(null);
    Replica.until(replica.store::settled);
    write(500);
    try (Snapshot snapshot = replica.ask(Store::snapshot)) {
      past.check(snapshot.tree(ROOT, at), "the freeze");
    }
    assertThat(familyOf(ROOT)).isEqualTo(Space.SHARED_FAMILY);
    replica.reshape(TREES);
    writeUntilApart();
    check();
  }

  @Test
  void noTreeMovesWhileTheDiskIsShort() {
    var free = new AtomicLong(600 << 20);
    replica.close();
    replica = new Replica(replica.folder, Storage.tiny(Replica.SCHEDULER, false, _ -> free.get()));
    for (int i = 0; i < 100; i++) {
      write(20);
    }
    Replica.until(replica.store::settled);
    assertThat(familyOf(ROOT)).isEqualTo(Space.SHARED_FAMILY);
    free.set(2L << 30);
    writeUntilApart();
    check();
  }

  @Test
  void droppingABuiltTableTouchesNoFileOfTheIndexThatWasBuiltWithIt() {
    writeUntilApart();
    var copy = new TreeId(4);
    var itsIndex = new TreeId(5);
    var trees = new HashMap<>(TREES);
    trees.put(copy, Tables.rows(ROOT, null, Tables.A, Tables.B, Tables.C, Tables.D));
    trees.put(itsIndex, Tables.index(copy, null, null, false, Tables.C));
    replica.reshape(trees);
    replica.await(trees.keySet());
    write(100);
    Replica.until(replica.store::settled);
    replica.store.flush();
    List<String> before = filesOf(itsIndex);
    long dropped = familyOf(copy);

    trees.remove(copy);
    trees.put(itsIndex, ON_C);
    replica.reshape(trees);
    Replica.until(replica.store::settled);

    assertThat(rocks().families().settled()).doesNotContain(dropped);
    assertThat(filesOf(itsIndex)).isNotEmpty().isEqualTo(before);
  }

  private void holdAMove() {
    Failpoints.listen(point -> {
      if (point.equals("store.move-copied")) {
        copied.complete(null);
        released.join();
      }
    });
    Replica.until(() -> {
      write(500);
      return copied.isDone();
    });
  }

  private void writeUntilApart() {
    Replica.until(() -> {
      write(100);
      return Stream.of(ROOT, INDEX, SMALL).map(this::familyOf).distinct().count() == 3;
    });
  }

  private void write(int count) {
    Consumer<RootWriter> changes = changes(count);
    replica.apply(changes::accept);
  }

  private Consumer<RootWriter> changes(int count) {
    List<Consumer<RootWriter>> changes = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Bytes row =
          Tables.row(random.nextLong(3000), 0, random.nextLong(50), "row " + random.nextInt());
      Bytes key = Tables.CODEC.key(row);
      Bytes after = random.nextInt(5) == 0 ? null : row;
      Bytes before = after == null ? rows.remove(key) : rows.put(key, after);
      changes.add(writer -> writer.write(ROOT, key, before, after));
    }
    return writer -> changes.forEach(change -> change.accept(writer));
  }

  private void check() {
    try (Snapshot snapshot = replica.ask(Store::snapshot)) {
      Content.ofRoot(rows).check(snapshot.tree(ROOT, null), "the rows");
      Content.derive(ON_C, rows).check(snapshot.tree(INDEX, null), "the index");
    }
  }

  private Rocks rocks() {
    return ((RocksStore) replica.store).rocks();
  }

  private long familyOf(TreeId tree) {
    try (View view = rocks().view()) {
      return Shape.read(view).complete(tree).entries().family();
    }
  }

  private List<String> filesOf(TreeId tree) {
    Bytes family = Bytes.utf8(Long.toString(familyOf(tree)));
    return rocks()
        .call(db ->
            db.getLiveFilesMetaData().stream()
                .filter(file -> Bytes.wrap(file.columnFamilyName()).equals(family))
                .map(file -> file.fileName())
                .sorted()
                .toList());
  }
}
