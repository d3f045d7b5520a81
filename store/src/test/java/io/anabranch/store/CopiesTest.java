package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Folders;
import io.anabranch.base.budget.Priority;
import io.anabranch.store.rocks.Failures;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a store's files hold, and what becomes of a copy of them that is not whole. */
class CopiesTest {
  private static final TreeId ROOT = new TreeId(1);
  private static final TreeId INDEX = new TreeId(2);
  private static final TreeDef.Entries ENTRIES =
      Tables.index(ROOT, null, null, true, Tables.C, Tables.B);
  private static final Map<TreeId, TreeDef> TREES = Map.of(ROOT, Tables.ROOT, INDEX, ENTRIES);
  private static final Map<TreeId, TreeId> SAME_IDS = Map.of(ROOT, ROOT, INDEX, INDEX);

  /** No part of it repeats, so compression leaves it readable. */
  private static final String SECRET = "Zq8#kW2!vN5^";

  /** {@code -Dstride=1} flips a bit of every byte, which takes some minutes. */
  private static final int STRIDE = Integer.getInteger("stride", 37);

  /** The footer of a table has no checksum, and the end of a manifest may pass for a torn write. */
  private static final int TAIL_BYTES = 60;

  @TempDir Path folder;
  private Replica replica;
  private final TreeMap<Bytes, Bytes> rows = new TreeMap<>();

  /** Leaves tables that RocksDB wrote, one that the builder wrote, and a change log. */
  @BeforeEach
  void load() {
    replica = new Replica(folder.resolve("store"));
    replica.reshape(Map.of(ROOT, Tables.ROOT));
    insert(0, 80);
    replica.reshape(TREES);
    replica.await(TREES.keySet());
    replica.apply(batch -> {
      batch.putMeta(Bytes.utf8("users"), Bytes.utf8(SECRET));
      batch.appendLog(1, 0, Bytes.utf8("entry"));
    });
    insert(80, 90);
  }

  private void insert(long from, long to) {
    var added = new TreeMap<Bytes, Bytes>();
    for (long i = from; i < to; i++) {
      Bytes row = Tables.row(1, i, i, "row");
      added.put(Tables.CODEC.key(row), row);
    }
    rows.putAll(added);
    replica.apply(batch -> added.forEach((key, row) -> batch.write(ROOT, key, null, row)));
    replica.truncate();
  }

  @AfterEach
  void close() {
    Failpoints.listen(null);
    replica.close();
  }

  @Test
  void anExportHoldsNoMetaRecordInAnyFile() {
    replica.store.checkpoint(folder.resolve("checkpoint"));
    assertThat(Folders.list(folder.resolve("checkpoint"))).anyMatch(CopiesTest::holdsSecret);
    assertThat(Folders.list(export())).isNotEmpty().noneMatch(CopiesTest::holdsSecret);
    assertThat(folder.toFile().list()).containsExactlyInAnyOrder("store", "checkpoint", "export");
  }

  private static boolean holdsSecret(Path file) {
    return Failures.call(() -> Files.readString(file, StandardCharsets.ISO_8859_1))
        .contains(SECRET);
  }

  private Path export() {
    Path export = folder.resolve("export");
    replica.store.export(export, List.of());
    return export;
  }

  @Test
  void aFlippedBitInASnapshotIsFoundOrChangesNothing() throws IOException {
    Path snapshot = folder.resolve("snapshot");
    long index = replica.store.checkpoint(snapshot);
    flipBits(
        snapshot,
        copy -> {
          try (Replica installed = new Replica(copy)) {
            assertThat(installed.store.appliedIndex()).isEqualTo(index);
            assertThat(installed.store.readLog(1, 100)).containsExactly(Bytes.utf8("entry"));
            assertWhole(installed);
          }
        });
  }

  @Test
  void aFlippedBitInASeedIsFoundOrChangesNothing() throws IOException {
    flipBits(
        export(),
        copy -> {
          try (Replica mirror = new Replica(folder.resolve("mirror"))) {
            stage(mirror, copy);
            mirror.reshape(TREES);
            assertWhole(mirror);
          }
          Folders.delete(folder.resolve("mirror"));
        });
  }

  /** With one of these bits flipped, RocksDB's own reader goes round for ever. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void everyFlippedBitInTheKindOfAManifestRecordIsFound() throws IOException {
    Path snapshot = folder.resolve("snapshot");
    replica.store.checkpoint(snapshot);
    Path manifest = snapshot.resolve(Files.readString(snapshot.resolve("CURRENT")).strip());
    byte[] sound = Files.readAllBytes(manifest);
    // Each record has a checksum, a length of two bytes and its kind. This is the second's kind.
    int at = 7 + ByteBuffer.wrap(sound).order(ByteOrder.LITTLE_ENDIAN).getShort(4) + 6;
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      byte[] flipped = sound.clone();
      flipped[at] ^= (byte) (1 << bit);
      Files.write(manifest, flipped);
      assertThat(passes(snapshot)).as("bit %d", bit).isFalse();
    }
  }

  private interface Use {
    void of(Path copy) throws IOException;
  }

  /** Uses each copy that passes the check with one bit flipped, which must then work in full. */
  private void flipBits(Path original, Use use) throws IOException {
    Path copy = folder.resolve("flipped");
    List<String> found = new ArrayList<>();
    for (Path file : Folders.list(original)) {
      String name = file.getFileName().toString();
      byte[] sound = Files.readAllBytes(file);
      for (int at : places(name, sound.length)) {
        copy(original, copy);
        byte[] flipped = sound.clone();
        flipped[at] ^= (byte) (1 << at % Byte.SIZE);
        Files.write(copy.resolve(name), flipped);
        try {
          if (passes(copy)) {
            use.of(copy);
          } else {
            found.add(name);
          }
        } catch (RuntimeException | AssertionError e) {
          throw new AssertionError("byte %d of %d in %s".formatted(at, sound.length, name), e);
        }
      }
    }
    assertThat(found).contains("CURRENT").anyMatch(name -> name.startsWith("MANIFEST"));
    assertThat(found).containsAll(tables(original));
  }

  private static SortedSet<Integer> places(String file, int bytes) {
    var places = new TreeSet<Integer>();
    // Nothing reads the options, which are many times the size of the rest.
    int stride = file.startsWith("OPTIONS") ? 20_000 : STRIDE;
    IntStream.iterate(0, at -> at < bytes, at -> at + stride).forEach(places::add);
    if (file.startsWith("MANIFEST") || file.equals("CURRENT")) {
      IntStream.range(Math.max(0, bytes - TAIL_BYTES), bytes).forEach(places::add);
    } else if (file.endsWith(".sst")) {
      // These are a footer's kind of checksum, its two handles, its version and its magic number.
      IntStream.of(53, 52, 51, 50, 49, 48, 47, 12, 11, 1).forEach(back -> places.add(bytes - back));
    }
    return places;
  }

  private static boolean passes(Path copy) {
    try {
      Storage.verify(copy, Replica.SCHEDULER.budget(), () -> Priority.AWAITED);
      return true;
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.DAMAGED) {
        throw e;
      }
      return false;
    }
  }

  private void assertWhole(Replica in) {
    try (Snapshot snapshot = in.ask(Store::snapshot)) {
      Content.ofRoot(rows).check(snapshot.tree(ROOT, null), "root");
      Content.derive(ENTRIES, rows).check(snapshot.tree(INDEX, null), "index");
      rows.forEach((key, row) -> assertThat(snapshot.tree(ROOT, null).get(key)).isEqualTo(row));
    }
  }

  @Test
  void aStoreOpensWhenALossOfPowerTookTheLinksOfAnImport() {
    Path export = export();
    Path image = folder.resolve("image");
    try (Replica mirror = new Replica(folder.resolve("mirror"))) {
      mirror.apply(batch -> batch.putMeta(Bytes.utf8("own"), Bytes.utf8("write")));
      mirror.truncate();
      List<String> durable = tables(mirror.folder);
      Failpoints.listen(point -> {
        if (point.equals("store.linked") && !Files.exists(image)) {
          copy(mirror.folder, image);
          assertThat(tables(image)).hasSizeGreaterThan(durable.size());
          tables(image).stream()
              .filter(table -> !durable.contains(table))
              .forEach(table -> Folders.delete(image.resolve(table)));
        }
      });
      stage(mirror, export);
    }
    assertThat(image).exists();
    try (Replica restarted = new Replica(image)) {
      assertThat(restarted.store.meta(Bytes.utf8("own"))).isEqualTo(Bytes.utf8("write"));
      stage(restarted, export);
      restarted.crash();
      restarted.reshape(TREES);
      assertWhole(restarted);
    }
  }

  @Test
  void flushesOfAFewRowsLeaveNoFileEach() {
    for (long position = 2; position < 60; position++) {
      long next = position;
      replica.apply(batch -> batch.appendLog(next, 0, Bytes.utf8("entry")));
      insert(100 + position, 101 + position);
    }
    // A merge, like any change of the trees, ends with a sweep.
    replica.reshape(Map.of(ROOT, Tables.ROOT));
    Replica.until(() -> tables(replica.folder).size() < 20);
    assertThat(replica.store.readLog(1, 1 << 20)).hasSize(59);
    try (Snapshot snapshot = replica.ask(Store::snapshot)) {
      Content.ofRoot(rows).check(snapshot.tree(ROOT, null), "root");
    }
  }

  private static void stage(Replica mirror, Path export) {
    try (Store.Donor donor = mirror.store.openDonor(export)) {
      donor.stage(SAME_IDS);
    }
  }

  private static List<String> tables(Path store) {
    return Folders.list(store).stream()
        .map(file -> file.getFileName().toString())
        .filter(name -> name.endsWith(".sst"))
        .toList();
  }

  private static void copy(Path from, Path to) {
    Folders.delete(to);
    Folders.create(to);
    Folders.list(from).stream()
        .filter(Files::isRegularFile)
        .forEach(file -> Failures.run(() -> Files.copy(file, to.resolve(file.getFileName()))));
  }
}
