package io.anabranch.shard.staging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.anabranch.base.Bytes;
import io.anabranch.shard.query.MemoryAccount;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyFilterTest {
  private static final Section ROWS = new Section(Section.Kind.ROWS, 1);
  private static final int KEYS = 500_000;

  private static Bytes key(long number) {
    return Bytes.wrap(Longs.toByteArray(number));
  }

  private static long found(KeyFilter filter, long from) {
    return LongStream.range(from, from + KEYS).filter(i -> filter.mayHold(ROWS, key(i))).count();
  }

  @Test
  void holdsEveryKeyAndFewOthersAsItGrows() {
    try (var filter = new KeyFilter()) {
      LongStream.range(0, KEYS).forEach(i -> filter.add(ROWS, key(i)));
      assertThat(found(filter, 0)).isEqualTo(KEYS);
      assertThat(found(filter, KEYS)).isLessThan(KEYS / 40);
    }
  }

  @Test
  void holdsEveryKeyWhenTheNodeHasNoHeapToSpare() {
    try (var others = new MemoryAccount();
        var filter = new KeyFilter()) {
      others.add(Runtime.getRuntime().maxMemory() / 8);
      LongStream.range(0, KEYS).forEach(i -> filter.add(ROWS, key(i)));
      assertThat(found(filter, 0)).isEqualTo(KEYS);
      assertThat(found(filter, KEYS)).isGreaterThan(KEYS / 2);
    }
  }
}
