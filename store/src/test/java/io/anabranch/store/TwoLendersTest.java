package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.anabranch.base.Bytes;
import io.anabranch.base.Folders;
import io.anabranch.store.rocks.Handles;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.sst.Layers;
import io.anabranch.store.tree.Shape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactionOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.SstFileMetaData;

/**
 * Two replicas flush and compact apart, and each lends some of its files. Whenever those leave no
 * gap, they must read as the table does: by key, by scan, by a build, and after any compaction.
 */
class TwoLendersTest {
  private static final TreeId ROOT = new TreeId(1);
  private static final TreeId INDEX = new TreeId(2);
  private static final Map<TreeId, TreeId> SAME = Map.of(ROOT, ROOT);
  private static final int GROUPS = 200;
  private static final int BOTTOM = 6;

  private record Lent(Path all, Path head, Layers layers) {}

  private final TreeMap<Bytes, Bytes> rows = new TreeMap<>();
  private final Set<Bytes> everWritten = new HashSet<>();
  private final List<Replica> replicas = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(0);
  @TempDir private Path folder;
  private Replica one;
  private Replica other;
  private Replica mirror;
  private Lent early;
  private int repeats = 1;
  private int firstGroup;
  private int unnumberedLevel = BOTTOM;
  private int groups = GROUPS;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("twoLenders.seeds", 8));
  }

  @AfterEach
  void close() {
    replicas.forEach(Replica::close);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void filesThatLeaveNoGapAreTheTable(int seed) throws IOException {
    random = new SplittableRandom(seed);
    unnumberedLevel = List.of(0, 4, 5, BOTTOM).get(seed / 2 % 4);
    adopt();
    write(random.nextInt(300), other, mirror);
    Lent late = lend(other, "late");
    write(random.nextInt(100), mirror);

    // Even seeds take the files as a copy does, and odd ones in any order.
    List<String> ofEarly = new ArrayList<>(early.layers().fromLowestKey());
    List<String> ofLate = new ArrayList<>(late.layers().fromHighestKey());
    if (seed % 2 == 1) {
      Collections.shuffle(ofEarly, random);
      Collections.shuffle(ofLate, random);
    }
    Layers.Mix mix = meet(ofEarly, late, ofLate);
    assertThat(bring(late, mix)).isTrue();

    check();
    var index = Tables.index(ROOT, null, null, false, Tables.C);
    mirror.reshape(Map.of(ROOT, Tables.ROOT, INDEX, index));
    mirror.await(List.of(INDEX));
    try (Snapshot now = mirror.ask(Store::snapshot)) {
      Content.derive(index, rows).check(now.tree(INDEX, null), "the index");
    }
    for (int round = 0; round < 6; round++) {
      write(20, mirror);
      compactSome(mirror);
      check();
    }
    mirror.crash();
    check();
  }

  @Test
  void aLenderWithOneOtherRowIsRefusedAndTheFirstStillServes() throws IOException {
    adopt();
    Bytes stray = Tables.row(-1, 0, 0L, "stray");
    other.apply(batch -> batch.write(ROOT, Tables.CODEC.key(stray), null, stray));
    Lent late = lend(other, "late");
    assertThat(bring(late, meetInOrder(late))).isFalse();
    try (Store.Donor donor = mirror.store.openPartialDonor(List.of(early.all()))) {
      assertThat(donor.bring(SAME).complete()).isTrue();
    }
    check();
  }

  @Test
  void aSoundFileInThePlaceOfAnotherIsDamage() throws IOException {
    adopt();
    write(10, other, mirror);
    Lent late = lend(other, "late");
    Layers.Mix mix = meetInOrder(late);
    Files.copy(
        early.all().resolve(early.layers().names().getFirst()),
        late.all().resolve(late.layers().names().getLast()),
        StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(() -> bring(late, mix)).matches(StoreException::isDamage);
  }

  /** Gives two lenders the same rows in other files, and stages the first one's checkpoint. */
  private void adopt() throws IOException {
    one = replica("one");
    other = replica("other");
    mirror = replica("mirror");
    one.reshape(Map.of(ROOT, Tables.ROOT));
    other.reshape(Map.of(ROOT, Tables.ROOT));
    // Short rows keep the tree small enough to be moved to a family of its own.
    while (Stream.of(one, other)
        .anyMatch(lender -> spaceOf(lender).family() == Space.SHARED_FAMILY)) {
      write(200, one, other);
      Replica.SCHEDULER.sleep(Duration.ofMillis(50));
    }
    repeats = 12;
    write(4000, one, other);
    for (Replica lender : List.of(one, other)) {
      lender.truncate();
      // Entries of the top level lose their numbers only in a family that has no other level.
      if (unnumberedLevel > 0) {
        rocksOf(lender).run(db -> db.setOptions(handleOf(lender), smallFiles()));
      }
      rocksOf(lender)
          .run(db -> {
            try (var options =
                new CompactRangeOptions()
                    .setChangeLevel(true)
                    .setTargetLevel(unnumberedLevel > 0 ? BOTTOM : 0)
                    .setBottommostLevelCompaction(
                        CompactRangeOptions.BottommostLevelCompaction.kForce)) {
              db.compactRange(handleOf(lender), null, null, options);
            }
          });
    }
    if (unnumberedLevel > 0 && unnumberedLevel < BOTTOM) {
      extendWithoutNumbers();
    }
    // Either may have the higher sequence numbers, or they are the same.
    Replica ahead = random.nextBoolean() ? one : other;
    long level = Math.max(sequenceOf(one), sequenceOf(other));
    long lead = random.nextInt(3) * 5000L;
    for (Replica lender : List.of(one, other)) {
      while (sequenceOf(lender) < level + (lender.equals(ahead) ? lead : 0)) {
        rocksOf(lender).run(db -> db.delete(Space.META.stored(Bytes.utf8("nothing"))));
      }
    }
    for (int round = 0; round < 12; round++) {
      write(150, one, other);
      if (unnumberedLevel > 0) {
        compactSome(random.nextBoolean() ? one : other);
      }
    }
    early = lend(one, "early");
    try (Store.Donor donor = mirror.store.openPartialDonor(List.of(early.head()))) {
      donor.stage(SAME, Set.of(ROOT));
    }
    mirror.reshape(Map.of(ROOT, Tables.ROOT));
  }

  /**
   * Adds rising keys, as a load does. With no file below them they lose their sequence numbers at
   * any level, and later compactions put them in files that lie on others.
   */
  private void extendWithoutNumbers() {
    firstGroup = GROUPS;
    write(3000, one, other);
    firstGroup = 0;
    groups = 2 * GROUPS;
    for (Replica lender : List.of(one, other)) {
      lender.store.flush();
      rocksOf(lender)
          .run(db -> {
            var top = db.getColumnFamilyMetaData(handleOf(lender)).levels().getFirst().files();
            try (var options = new CompactionOptions().setOutputFileSizeLimit(fileBytes())) {
              db.compactFiles(
                  options,
                  handleOf(lender),
                  top.stream().map(SstFileMetaData::fileName).toList(),
                  unnumberedLevel,
                  0,
                  null);
            }
          });
    }
  }

  /** Returns that of one block, or of several. */
  private long fileBytes() {
    return random.nextBoolean() ? 1 : random.nextInt(40_000);
  }

  private Replica replica(String name) {
    replicas.add(
        new Replica(
            folder.resolve(name), Storage.tiny(Replica.SCHEDULER, true, Folders::freeBytes)));
    return replicas.getLast();
  }

  private MutableColumnFamilyOptions smallFiles() {
    return MutableColumnFamilyOptions.builder()
        .setDisableAutoCompactions(true)
        .setTargetFileSizeBase(1 + fileBytes())
        .build();
  }

  /** Flushes, and moves the oldest of one level's files into the next that RocksDB accepts. */
  private void compactSome(Replica replica) {
    replica.store.flush();
    rocksOf(replica)
        .run(db -> {
          ColumnFamilyHandle family = handleOf(replica);
          db.setOptions(family, smallFiles());
          var levels =
              db.getColumnFamilyMetaData(family).levels().stream()
                  .filter(level -> !level.files().isEmpty() && level.level() < 6)
                  .toList();
          var level = levels.isEmpty() ? null : levels.get(random.nextInt(levels.size()));
          if (level != null && random.nextInt(4) > 0) {
            var files = level.files();
            var file =
                files.get(level.level() == 0 ? files.size() - 1 : random.nextInt(files.size()));
            try (var options = new CompactionOptions().setOutputFileSizeLimit(fileBytes())) {
              int to = Math.max(4, level.level() + 1);
              db.compactFiles(options, family, List.of(file.fileName()), to, 0, null);
            }
          }
        });
  }

  private static long sequenceOf(Replica replica) {
    return rocksOf(replica).call(db -> db.getLatestSequenceNumber());
  }

  private static Rocks rocksOf(Replica replica) {
    return ((RocksStore) replica.store).rocks();
  }

  private static Space spaceOf(Replica replica) {
    try (var view = rocksOf(replica).view()) {
      return Shape.read(view).complete(ROOT).entries();
    }
  }

  private static ColumnFamilyHandle handleOf(Replica replica) {
    return Handles.of(rocksOf(replica), spaceOf(replica).family());
  }

  private Lent lend(Replica lender, String name) throws IOException {
    Path all = folder.resolve(name);
    Set<String> files =
        Iterables.getOnlyElement(lender.store.exportInParts(all, List.of()).parts()).files();
    Path head = Files.createDirectory(folder.resolve(name + "-head"));
    for (Path file : Folders.list(all)) {
      if (!files.contains(file.getFileName().toString())) {
        Files.copy(file, head.resolve(file.getFileName()));
      }
    }
    return new Lent(all, head, Layers.read(head, files));
  }

  private Layers.Mix meetInOrder(Lent late) {
    return meet(
        new ArrayList<>(early.layers().fromLowestKey()),
        late,
        new ArrayList<>(late.layers().fromHighestKey()));
  }

  /** Takes files from the two lists, at some ratio, until they leave no gap. */
  private Layers.Mix meet(List<String> ofEarly, Lent late, List<String> ofLate) {
    Set<String> fromEarly = new HashSet<>();
    Set<String> fromLate = new HashSet<>();
    double share = random.nextDouble(0.2, 0.8);
    Optional<Layers.Mix> mix = Optional.empty();
    while (mix.isEmpty()) {
      if (!ofEarly.isEmpty() && (ofLate.isEmpty() || random.nextDouble() < share)) {
        fromEarly.add(ofEarly.removeFirst());
      } else {
        fromLate.add(ofLate.removeFirst());
      }
      mix = early.layers().mix(fromEarly, late.layers(), fromLate);
    }
    return mix.orElseThrow();
  }

  private boolean bring(Lent late, Layers.Mix mix) {
    Store.Arrival arrival;
    try (Store.Donor staged = mirror.store.openPartialDonor(List.of(early.head()));
        Store.Donor donor = mirror.store.openPartialDonor(List.of(late.head()))) {
      arrival =
          donor.bring(
              new Store.Donor.Share(SAME, late.all()),
              staged,
              new Store.Donor.Share(SAME, early.all()),
              mix);
    }
    return arrival.complete();
  }

  /** Writes in a stretch of the keys, so that files differ in their width. */
  private void write(int count, Replica... to) {
    int width = count > 1000 ? GROUPS : 1 + random.nextInt(groups);
    int from = firstGroup + random.nextInt(groups - width + 1);
    List<Consumer<Batch>> changes = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      String text = Long.toString(random.nextLong()).repeat(repeats);
      Bytes row =
          Tables.row(from + random.nextInt(width), random.nextInt(12), random.nextLong(9), text);
      Bytes key = Tables.CODEC.key(row);
      Bytes after = random.nextInt(4) == 0 ? null : row;
      Bytes before = after == null ? rows.remove(key) : rows.put(key, after);
      everWritten.add(key);
      changes.add(batch -> batch.write(ROOT, key, before, after));
    }
    for (Replica replica : to) {
      replica.apply(batch -> changes.forEach(change -> change.accept(batch)));
    }
  }

  private void check() {
    try (Snapshot now = mirror.ask(Store::snapshot)) {
      TreeReader tree = now.tree(ROOT, null);
      Content.ofRoot(rows).check(tree, "the rows");
      everWritten.forEach(key -> assertThat(tree.get(key)).isEqualTo(rows.get(key)));
    }
  }
}
