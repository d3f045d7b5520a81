package io.anabranch.store.tree;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.rocks.Span;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** A build's digests must be those that commits keep, and that every release has stored. */
class TallyTest {
  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void hashesEveryLengthAsTheLibraryDoes() {
    for (int round = 0; round < 20_000; round++) {
      int length = round % 400;
      int from = random.nextInt(9);
      byte[] bytes = bytes(from + length + Komihash.SLACK_BYTES).array();
      assertThat(Komihash.of(bytes, from, length))
          .isEqualTo(Hashing.komihash5_0().hashBytesToLong(bytes, from, length));
    }
  }

  @Test
  void aChunkAddsUpAsItsEntriesDo() {
    var chunk = new Chunk();
    Tally expected = Tally.ZERO;
    for (int entry = 0; entry < 20_000; entry++) {
      Bytes key = bytes(random.nextInt(40));
      Bytes value = random.nextBoolean() ? bytes(random.nextInt(100)) : zeros(random.nextInt(10));
      chunk.add(Span.of(key), Span.of(value));
      expected = expected.change(key, null, value);
    }
    var counter = new Tally.Counter();
    counter.add(chunk);

    assertThat(counter.tally()).isEqualTo(expected);
  }

  private Bytes bytes(int length) {
    Bytes bytes = zeros(length);
    random.nextBytes(bytes.array());
    return bytes;
  }

  private static Bytes zeros(int length) {
    return Bytes.wrap(new byte[length]);
  }
}
