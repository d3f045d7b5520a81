package io.anabranch.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A long scan shows a deleted row if RocksDB counts one deletion too few. RocksDB offers that count
 * only as a diagnostic, so this holds each of its releases to what the scan needs.
 */
class MemtableScanTest {
  private static final int KEYS = 600;

  @TempDir Path folder;
  private final Tuning tuning = new Tuning(4 << 20, 16 << 20, false);
  private final SplittableRandom random = new SplittableRandom(1);
  private Rocks rocks;
  private Space space;

  @BeforeEach
  void open() {
    rocks = new Rocks(folder, tuning, Rocks.Use.SERVE);
    space = new Space(rocks.families().create(), 40);
  }

  @AfterEach
  void close() {
    rocks.close();
    tuning.close();
  }

  @Test
  void eachStepCountsExactlyTheKeysThatItsViewSeesDeleted() {
    for (int percentDeleted : new int[] {5, 50, 99, 100}) {
      rocks.families().flush();
      NavigableMap<Long, Boolean> deleted = new TreeMap<>();
      // More versions of a key than RocksDB steps over before it seeks instead.
      for (int version = 0; version < 20; version++) {
        deleted.putAll(change(percentDeleted));
      }
      try (View view = rocks.view()) {
        change(50);
        for (int pass = 0; pass < 2; pass++) {
          try (MemtableScan scan = view.layers(space, KeyRange.ALL).memory()) {
            follow(scan, deleted);
          }
        }
      }
    }
  }

  @Test
  void noFamilyTurnsTheDeletionsThatAScanPassesIntoARange() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      Path newest =
          files
              .filter(file -> file.getFileName().toString().startsWith("OPTIONS-"))
              .max(Comparator.naturalOrder())
              .orElseThrow();
      assertThat(Files.readAllLines(newest))
          .filteredOn(line -> line.contains("min_tombstones_for_range_conversion"))
          .hasSizeGreaterThan(1)
          .allMatch(line -> line.endsWith("=0"));
    }
  }

  /** Steps and jumps through the scan, each time on a new thread. */
  private void follow(MemtableScan scan, NavigableMap<Long, Boolean> deleted) {
    long at = -1;
    for (boolean more = true; more; ) {
      boolean jumps = at >= 0 && random.nextInt(10) == 0;
      long from = jumps ? Math.max(0, at + random.nextInt(-20, 20)) : at;
      more =
          CompletableFuture.supplyAsync(
                  () -> jumps ? scan.nextAfter(Keys.of(from)) : scan.next(),
                  step -> new Thread(step).start())
              .join();
      NavigableMap<Long, Boolean> ahead = deleted.tailMap(from, false);
      long passed = ahead.values().stream().takeWhile(gone -> gone).count();
      assertThat(scan.deletionsPassed()).as("deletions after key %d", from).isEqualTo(passed);
      assertThat(more).isEqualTo(passed < ahead.size());
      at = more ? Keys.number(scan.key()) : at;
    }
  }

  /** Writes or deletes most keys, and returns which it deleted. */
  private Map<Long, Boolean> change(int percentDeleted) {
    Map<Long, Boolean> deleted = new TreeMap<>();
    var writes = new Writes(rocks);
    for (long key = 0; key < KEYS; key += random.nextInt(1, 3)) {
      deleted.put(key, random.nextInt(100) < percentDeleted);
      writes.set(space, Keys.of(key), deleted.get(key) ? null : Bytes.utf8("row"));
    }
    writes.commit();
    return deleted;
  }
}
