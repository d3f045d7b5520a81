package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Folders;
import io.anabranch.model.row.KeyRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store takes writes to trees whose files come later, and never shows such a tree in part. */
class AbsentTreesTest {
  private static final TreeId ROOT = new TreeId(1);
  private static final TreeId INDEX = new TreeId(2);
  private static final TreeId LATER = new TreeId(3);
  private static final FreezeId AT = new FreezeId(4);
  private static final TreeDef.Entries UNIQUE = Tables.index(ROOT, null, null, true, Tables.D);
  private static final TreeDef.Entries ON_C = Tables.index(ROOT, null, null, false, Tables.C);
  private static final Map<TreeId, TreeDef> TREES = Map.of(ROOT, Tables.ROOT, INDEX, UNIQUE);

  private final TreeMap<Bytes, Bytes> rows = new TreeMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir private Path folder;
  private Replica lender;
  private Replica mirror;
  private List<ExportPart> parts;

  @BeforeEach
  void adoptWithoutTheFiles() throws IOException {
    lender = new Replica(folder.resolve("lender"));
    mirror = new Replica(folder.resolve("mirror"));
    lender.reshape(TREES);
    write(3000, lender);
    parts = export("first");
    try (Store.Donor donor = donor("first", Set.of())) {
      donor.stage(Map.of(ROOT, ROOT, INDEX, INDEX), TREES.keySet());
    }
    mirror.reshape(TREES);
  }

  @AfterEach
  void close() {
    Failpoints.listen(null);
    mirror.close();
    lender.close();
  }

  @Test
  void writesFreezesAndBuildsFromBeforeTheArrivalHoldAfterIt() throws IOException {
    write(500, lender, mirror);
    Content past = Content.ofRoot(rows);
    mirror.apply(batch ->
        batch.reshape(
            new Forest(
                Map.of(ROOT, Tables.ROOT, INDEX, UNIQUE, LATER, ON_C), Map.of(AT, Set.of(ROOT)))));
    write(500, lender, mirror);
    mirror.store.flush();
    write(100, lender, mirror);
    mirror.crash();

    try (Snapshot early = mirror.ask(Store::snapshot)) {
      assertThat(early.tree(ROOT, null).count()).isEqualTo(rows.size());
      assertThat(early.isComplete(LATER)).isFalse();
      Failpoints.listen(point -> {
        if (point.equals("store.arriving")) {
          write(200, lender, mirror);
        }
      });
      assertThat(bring("first")).isTrue();
      for (TreeReader tree :
          List.of(early.tree(ROOT, null), early.tree(ROOT, AT), early.tree(INDEX, null))) {
        assertThatThrownBy(() -> tree.get(rows.firstKey())).hasMessageContaining("being copied");
        assertThatThrownBy(() -> tree.scan(KeyRange.ALL, false))
            .hasMessageContaining("being copied");
      }
    }
    mirror.crash();
    write(100, mirror);
    mirror.await(List.of(LATER));
    Replica.until(mirror.store::settled);
    check();
    try (Snapshot now = mirror.ask(Store::snapshot)) {
      past.check(now.tree(ROOT, AT), "the frozen rows");
      Content.derive(ON_C, rows).check(now.tree(LATER, null), "the later index");
    }
  }

  @Test
  void writesGoOnAfterAFullDiskKeptAnArrivalFromEnding() throws IOException {
    Failpoints.listen(point -> {
      if (point.equals("store.joined")) {
        throw new StoreException(StoreException.Kind.DISK_FULL, "no space left", null);
      }
    });
    assertThatThrownBy(() -> bring("first")).hasMessageContaining("no space left");
    Failpoints.listen(null);
    Replica.until(mirror.store::settled);

    write(500, lender, mirror);
    assertThat(bring("first")).isTrue();
    check();
  }

  @Test
  void laterFilesServeAsWell() throws IOException {
    write(500, lender, mirror);
    parts = export("second");
    write(500, lender, mirror);
    assertThat(bring("second")).isTrue();
    check();
  }

  @Test
  void filesWithOneOtherRowAreRefused() throws IOException {
    write(500, lender, mirror);
    Bytes stray = Tables.row(-1, 0, 0L, "stray");
    lender.apply(batch -> batch.write(ROOT, Tables.CODEC.key(stray), null, stray));
    List<ExportPart> first = parts;
    parts = export("other");
    assertThat(bring("other")).isFalse();
    assertThat(mirror.store.absentTrees()).containsExactlyInAnyOrder(ROOT, INDEX);

    parts = first;
    assertThat(bring("first")).isTrue();
    check();
  }

  @Test
  void aSoundFileInThePlaceOfAnotherIsDamage() throws IOException {
    ExportPart part = parts.getLast();
    Path other =
        Collections.max(
            Collections2.filter(
                Folders.list(folder.resolve("first")), file -> file.toString().endsWith(".sst")));
    Path victim = folder.resolve("first").resolve(Collections.min(part.files()));
    Files.copy(other, victim, StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(() -> donor("first", part.files())).matches(StoreException::isDamage);
  }

  private List<ExportPart> export(String name) {
    return lender.store.exportInParts(folder.resolve(name), List.of()).parts();
  }

  /** Opens an export with the files of no part but these. */
  private Store.Donor donor(String export, Set<String> wanted) throws IOException {
    Path some = Files.createTempDirectory(folder, export);
    for (Path file : Folders.list(folder.resolve(export))) {
      String name = file.getFileName().toString();
      if (wanted.contains(name) || parts.stream().noneMatch(part -> part.files().contains(name))) {
        Files.copy(file, some.resolve(name));
      }
    }
    return mirror.store.openPartialDonor(List.of(some));
  }

  private boolean bring(String export) throws IOException {
    boolean fits = true;
    for (ExportPart part : parts) {
      Store.Arrival arrival;
      try (Store.Donor donor = donor(export, part.files())) {
        arrival = donor.bring(Maps.toMap(part.trees(), tree -> tree));
      }
      fits &= arrival.complete();
    }
    return fits;
  }

  private void write(int count, Replica... replicas) {
    List<Consumer<Batch>> changes = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Bytes row =
          Tables.row(
              random.nextInt(50), random.nextInt(50), random.nextLong(9), "d" + random.nextLong());
      Bytes key = Tables.CODEC.key(row);
      Bytes after = random.nextInt(4) == 0 ? null : row;
      Bytes before = after == null ? rows.remove(key) : rows.put(key, after);
      changes.add(batch -> batch.write(ROOT, key, before, after));
    }
    for (Replica replica : replicas) {
      replica.apply(batch -> changes.forEach(change -> change.accept(batch)));
    }
  }

  private void check() {
    try (Snapshot now = mirror.ask(Store::snapshot)) {
      Content.ofRoot(rows).check(now.tree(ROOT, null), "the rows");
      Content.derive(UNIQUE, rows).check(now.tree(INDEX, null), "the index");
    }
  }
}
