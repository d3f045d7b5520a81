package io.anabranch.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
  private static final TableId TABLE = new TableId(1);

  @Test
  void itKnowsTheLastStampOfEachRowAmongManyPages() {
    var random = new SplittableRandom(1);
    var writes = new RecentWrites();
    long[] last = new long[30_000];
    long newest = 10;
    for (int i = 0; i < 50_000; i++) {
      newest += i % 9_000 == 0 ? 100_000 : random.nextInt(2);
      long stamp = newest - random.nextInt(5);
      int row = random.nextInt(last.length);
      last[row] = Math.max(last[row], stamp);
      writes.add(
          stamp, DatabaseId.PRODUCTION, List.of(new RowChange(TABLE, key(row), null, key(row))));
    }
    long oldest = newest / 3;
    writes.forgetThrough(oldest);

    for (int row = 0; row < last.length; row += 7) {
      for (long stamp : new long[] {oldest, last[row] - 1, last[row], newest}) {
        long since = Math.max(stamp, oldest);
        assertThat(writes.mayInclude(since, DatabaseId.PRODUCTION, TABLE, key(row)))
            .isEqualTo(last[row] > since);
        assertThat(writes.mayInclude(since, DatabaseId.PRODUCTION, new TableId(2), key(row)))
            .isFalse();
      }
    }
  }

  private static Bytes key(int row) {
    return Bytes.wrap(Ints.toByteArray(row));
  }
}
