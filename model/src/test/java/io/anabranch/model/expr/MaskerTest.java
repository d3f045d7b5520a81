package io.anabranch.model.expr;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.MaskKind;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import io.anabranch.model.type.Zone;
import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MaskerTest {
  private final Masker masker = new Masker(Bytes.utf8("one key"));

  @Test
  void permutesEverySmallint() {
    List<Long> all = LongStream.rangeClosed(Short.MIN_VALUE, Short.MAX_VALUE).boxed().toList();
    for (MaskKind kind : List.of(MaskKind.HASH, MaskKind.DIGITS)) {
      List<Long> masked = all.stream().map(n -> (Long) masker.mask(kind, Type.BIGINT, n)).toList();
      assertThat(masked.stream().sorted().toList()).isEqualTo(all);
      assertThat(IntStream.range(0, all.size()).filter(i -> all.get(i).equals(masked.get(i))))
          .hasSizeLessThan(40);
    }
  }

  @Test
  void aNumberKeepsItsTypeAndItsLength() {
    var random = new SplittableRandom(1);
    LongStream.concat(
            LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE, Integer.MIN_VALUE, Integer.MAX_VALUE),
            random.longs(5000).map(n -> n >> random.nextInt(Long.SIZE)))
        .forEach(n -> {
          long digits = (Long) masker.mask(MaskKind.DIGITS, Type.BIGINT, n);
          long hash = (Long) masker.mask(MaskKind.HASH, Type.BIGINT, n);
          assertThat(Long.toString(digits)).hasSameSizeAs(Long.toString(n));
          assertThat(List.of(digits == (int) digits, hash == (int) hash))
              .containsOnly(n == (int) n);
        });
  }

  @Test
  void permutesTheValuesOfANumericType() {
    List<BigDecimal> all =
        IntStream.range(-9999, 10000).mapToObj(n -> BigDecimal.valueOf(n, 2)).toList();
    assertThat(
            all.stream()
                .map(n -> (BigDecimal) masker.mask(MaskKind.DIGITS, Type.NUMERIC, n))
                .sorted()
                .toList())
        .isEqualTo(all);
  }

  @Test
  void digitsKeepTheShapeAndStayApart() {
    assertThat(digits("4111 1111-Ab/Öл 王")).matches("\\d{4} \\d{4}-[A-Z][a-z]/[^Ö][^л] [^王]");
    assertThat(IntStream.range(0, 1000).mapToObj(n -> digits("%03d".formatted(n))).distinct())
        .hasSize(1000);
    assertThat(digits("4111111111111111"))
        .doesNotStartWith(digits("4111111111111112").substring(0, 6));
    assertThat(new Masker(Bytes.utf8("another")).mask(MaskKind.DIGITS, Type.TEXT, "4111111111"))
        .isNotEqualTo(digits("4111111111"));
  }

  @Test
  void aTextIsMaskedAlikeInEveryType() {
    for (MaskKind kind : List.of(MaskKind.HASH, MaskKind.EMAIL, MaskKind.DIGITS)) {
      Type padded = Type.named("char", List.of(30));
      assertThat(masker.mask(kind, padded, Values.fit(padded, "ann", false)))
          .isEqualTo(Values.fit(padded, masker.mask(kind, Type.TEXT, "ann"), false));
    }
  }

  /** Indexes hold these, so another result needs another function. */
  @Test
  void resultsNeverChange() {
    assertThat(
            Stream.of(
                    printed(MaskKind.HASH, Type.TEXT, "ann"),
                    printed(MaskKind.EMAIL, Type.TEXT, "ann"),
                    printed(MaskKind.DIGITS, Type.TEXT, "DE89 3704 0044 0532 0130 00"),
                    printed(MaskKind.HASH, Type.INTEGER, "70000"),
                    printed(MaskKind.HASH, Type.DATE, "1984-02-29"),
                    printed(MaskKind.HASH, Type.INET, "10.1.2.3"),
                    printed(MaskKind.HASH, Type.UUID, "00000000-0000-0000-0000-000000000001"),
                    printed(MaskKind.HASH, Type.BYTEA, "ann"),
                    printed(MaskKind.HASH, Type.JSON, "[1]"),
                    printed(MaskKind.HASH, Type.JSONB.array(), "{1,NULL}"))
                .toList())
        .containsExactly(
            "37ghtcxmyjbbpqi6",
            "37ghtcxmyjbbpqi6@example.com",
            "GJ89 3631 5460 4127 4138 50",
            "1337583820",
            "1999-07-23",
            "181.117.238.150",
            "2549d912-7c19-411f-9978-aa01255ad62f",
            "\\xdfcc798aecc24217c11e5e11c9ef1c3c",
            "\"twtcwpmyovsyv7zg\"",
            "{\"\\\"7aywbnvbgegkt4ff\\\"\",NULL}");
  }

  private String printed(MaskKind kind, Type type, String text) {
    return TextFormat.format(
        type, masker.mask(kind, type, TextFormat.parse(type, text, Zone.UTC)), Zone.UTC);
  }

  private String digits(String text) {
    return (String) masker.mask(MaskKind.DIGITS, Type.TEXT, text);
  }
}
