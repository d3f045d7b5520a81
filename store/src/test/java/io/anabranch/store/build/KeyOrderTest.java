package io.anabranch.store.build;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.rocks.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyOrderTest {
  private final Random random = new Random(1);

  /** Only its last byte is zero, so no key starts another. */
  private Bytes key(int shared, int most, int letters) {
    byte[] key = new byte[shared + random.nextInt(most) + 1];
    for (int i = 0; i < key.length - 1; i++) {
      key[i] = (byte) (i < shared ? 0x80 : 255 - random.nextInt(letters) * (255 / letters));
    }
    return Bytes.wrap(key);
  }

  private List<Bytes> sort(List<Bytes> keys) {
    Chunk chunk = new Chunk();
    keys.forEach(key -> chunk.add(Span.of(key), Span.of(key(0, 4, 255))));
    KeyOrder order = new KeyOrder(chunk, _ -> {});
    order.sort();
    return IntStream.range(0, keys.size()).mapToObj(i -> keys.get(order.entryAt(i))).toList();
  }

  @ParameterizedTest
  @CsvSource({
    "1, 0, 5, 2",
    "13, 3, 9, 2",
    "200, 0, 30, 3",
    "5000, 21, 4, 255",
    "50000, 0, 60, 2",
    "50000, 7, 12, 255"
  })
  void keysComeInTheOrderOfTheirBytes(int count, int shared, int most, int letters) {
    List<Bytes> keys =
        Stream.generate(() -> key(shared, most, letters)).limit(count).distinct().toList();
    List<Bytes> sorted = keys.stream().sorted().toList();

    assertThat(sort(keys)).isEqualTo(sorted);
    assertThat(sort(sorted)).isEqualTo(sorted);
    assertThat(sort(sorted.reversed())).isEqualTo(sorted);
  }

  @Test
  void keysThatPartOneAtATimeNeedNoDeepStack() {
    List<Bytes> keys = new ArrayList<>();
    for (int length = 1; length < 12_000; length += 6) {
      byte[] key = new byte[length];
      Arrays.fill(key, 0, length - 1, (byte) 1);
      keys.add(Bytes.wrap(key));
    }
    List<Bytes> sorted = List.copyOf(keys);
    Collections.shuffle(keys, random);

    assertThat(sort(keys)).isEqualTo(sorted);
  }

  @Test
  void anEntryThatOccursTwiceIsRefused() {
    Chunk chunk = new Chunk();
    Span key = Span.of(Bytes.wrap(new byte[Long.BYTES]));
    chunk.add(key, key);
    chunk.add(key, key);

    assertThatThrownBy(new KeyOrder(chunk, _ -> {})::sort).hasMessageContaining("occurs twice");
  }
}
