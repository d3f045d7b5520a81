package io.anabranch.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PieceCompactionTest {
  private static final long MIB = 1 << 20;
  private static final int ROWS_IN_A_MIB = 64;
  private static final int TABLE_MIB = 512;
  private static final Space TABLE = new Space(Space.SHARED_FAMILY, 100);

  @TempDir Path folder;

  @Test
  void writesAllOverATableDoNotMakeOnePieceRewriteAllOfIt() {
    try (var tuning = new Tuning(8 * MIB, 64 * MIB, false);
        var rocks = new Rocks(folder, tuning, Rocks.Use.SERVE)) {
      write(rocks, 1);
      Compactions.compact(rocks, TABLE.family());
      write(rocks, ROWS_IN_A_MIB);

      long before = tuning.throttle().limiter().getTotalBytesThrough();
      assertThat(rocks.families().compact(TABLE, new KeyRange(key(0), key(ROWS_IN_A_MIB))))
          .isTrue();
      long readAndWritten = tuning.throttle().limiter().getTotalBytesThrough() - before;
      assertThat(readAndWritten / 2).isLessThan(TABLE_MIB * MIB * 3 / 4);
    }
  }

  private static void write(Rocks rocks, int step) {
    var random = new SplittableRandom(step);
    var family = rocks.families().handle(TABLE.family());
    var value = new byte[(int) MIB / ROWS_IN_A_MIB];
    for (int row = 0; row < TABLE_MIB * ROWS_IN_A_MIB; row += step) {
      byte[] key = TABLE.stored(key(row));
      random.nextBytes(value);
      rocks.run(db -> db.put(family, rocks.unlogged(), key, value));
    }
    rocks.families().flush();
  }

  private static Bytes key(int row) {
    return Bytes.wrap(Ints.toByteArray(row));
  }
}
