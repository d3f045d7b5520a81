package io.anabranch.store.sst;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.anabranch.base.Bytes;
import io.anabranch.model.row.Buffer;
import io.anabranch.model.row.RowFormat;
import io.anabranch.model.type.Type;
import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.rocks.Span;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackerTest {
  private static final List<String> WORDS =
      List.of("demurrage", "detention", "insurance", "surcharge", "handling");

  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void theLibraryUnpacksAnyBlockWhicheverFieldsAreLookedAt() {
    var packer = new FieldPacker();
    for (int round = 0; round < 20_000; round++) {
      int values = 1 + random.nextInt(1 << random.nextInt(9));
      int longest = 1 << random.nextInt(11);
      BlockWriter block = block(1 << random.nextInt(16), () -> noise(values, longest));
      var packed = new Encoder();
      packed.reserve(
          Format.LZ4.fastCompressor().maxCompressedLength(block.size()) + FieldPacker.SLACK_BYTES);
      int fields = random.nextInt(1 << random.nextInt(25));
      assertUnpacks(packed.length(packer.pack(block, fields, packed.array(), 0)), block);
    }
  }

  @Test
  void rowsWhoseFieldsRepeatArePackedQuicklyAndNearlyAsWell() {
    assertThat(growth(() -> row(word(), token() + token(), word() + token())))
        .isGreaterThan(1)
        .isLessThan(1.25);
  }

  @Test
  void rowsThatRepeatWithinTheirFieldsGoToTheLibrary() {
    Supplier<String> text =
        () -> Stream.generate(this::word).limit(12).collect(Collectors.joining(" "));
    assertThat(growth(() -> row(text.get()))).isEqualTo(1);
  }

  @Test
  void aBlockTooLargeForShortDistancesIsPackedToo() {
    try (var packer = new Packer()) {
      for (int bytes : List.of(1 << 14, 1 << 18, 1 << 14)) {
        BlockWriter block = block(bytes, () -> row(word(), token() + token() + token()));
        var packed = new Encoder();
        packer.pack(block, packed);
        assertUnpacks(packed, block);
      }
    }
  }

  /** Returns the size of some blocks against the library's. */
  private double growth(Supplier<byte[]> rows) {
    double size = 0;
    long least = 0;
    try (var packer = new Packer();
        var library = Format.LZ4.fastResetCompressor(2)) {
      for (int round = 0; round < 600; round++) {
        BlockWriter block = block(1 << 14, rows);
        var packed = new Encoder();
        packer.pack(block, packed);
        assertUnpacks(packed, block);
        size += packed.length();
        byte[] out = packed.array();
        least += library.compress(block.bytes().array(), 0, block.size(), out, 0, out.length);
      }
    }
    return size / least;
  }

  private static void assertUnpacks(Encoder packed, BlockWriter block) {
    byte[] unpacked = Format.LZ4.safeDecompressor().decompress(packed.copy(), block.size());
    assertThat(Arrays.mismatch(unpacked, block.bytes().copy())).isNegative();
  }

  private static BlockWriter block(int bytes, Supplier<byte[]> values) {
    var chunk = new Chunk();
    while (chunk.bytes() < bytes) {
      chunk.add(
          Span.of(Bytes.wrap(Longs.toByteArray(chunk.count()))), Span.of(Bytes.wrap(values.get())));
    }
    var block = new BlockWriter(16);
    block.add(1, chunk, 0, chunk.count(), 0, bytes);
    block.finish();
    return block;
  }

  private byte[] noise(int values, int longest) {
    byte[] bytes = new byte[random.nextInt(longest)];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) random.nextInt(values);
    }
    return bytes;
  }

  private String token() {
    return Long.toUnsignedString(random.nextLong(), Character.MAX_RADIX);
  }

  private String word() {
    return WORDS.get(random.nextInt(WORDS.size()));
  }

  private static byte[] row(String... texts) {
    var row = new Buffer();
    RowFormat.begin(row);
    for (String text : texts) {
      RowFormat.put(Type.TEXT, text, row);
    }
    return Arrays.copyOf(row.array(), row.length());
  }
}
