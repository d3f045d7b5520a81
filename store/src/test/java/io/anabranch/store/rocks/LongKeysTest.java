package io.anabranch.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.TableProperties;

class LongKeysTest {
  private static final int ROUNDS = 8;

  @Test
  void keysThatAreAlikeInPairsAndCompressWellGetFilesWithSmallIndexes(@TempDir Path folder) {
    try (var tuning = new Tuning(4 << 20, 32 << 20, false);
        var rocks = new Rocks(folder, tuning, Rocks.Use.SERVE)) {
      Families families = rocks.families();
      var space = new Space(families.create(), 40);
      families.settle(space.family());
      for (int round = 0; round < ROUNDS; round++) {
        Writes writes = new Writes(rocks);
        for (int pair = round; pair < 800; pair += ROUNDS) {
          for (int twin = 0; twin < 2; twin++) {
            byte[] key = ByteBuffer.allocate(100_000).putInt(pair).putInt(99_990, twin).array();
            writes.set(space, Bytes.wrap(key), Bytes.EMPTY);
          }
        }
        writes.commit();
        families.flush();
      }
      assertThat(families.compact(space, KeyRange.ALL)).isTrue();
      families.joinSmallFiles();

      Collection<TableProperties> files =
          rocks.call(db -> db.getPropertiesOfAllTables(families.handle(space.family())).values());
      assertThat(files.stream().mapToLong(TableProperties::getIndexSize).max().orElseThrow())
          .as("the largest index, of 80 MB in all")
          .isLessThan(40 << 20);
    }
  }
}
