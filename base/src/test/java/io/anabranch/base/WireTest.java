package io.anabranch.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WireTest {
  enum Colour {
    @WireTag(1)
    RED,
    @WireTag(2)
    GREEN {
      @Override
      public String toString() {
        return "green";
      }
    }
  }

  enum Reordered {
    @WireTag(3)
    BLUE,
    @WireTag(2)
    GREEN,
    @WireTag(1)
    CRIMSON
  }

  enum Untagged {
    PLAIN
  }

  sealed interface Clashing {}

  @WireTag(1)
  record First() implements Clashing {}

  @WireTag(1)
  record Second() implements Clashing {}

  enum TooWide {
    @WireTag(0x1000000)
    WIDE
  }

  sealed interface Tree {}

  @WireTag(1)
  record Leaf(long value) implements Tree {}

  @WireTag(2)
  record Fork(Tree left, @Nullable Tree right) implements Tree {}

  record Everything(
      boolean flag,
      int small,
      double real,
      String text,
      Bytes bytes,
      Colour colour,
      List<@Nullable String> list,
      Set<Integer> set,
      Map<String, List<Tree>> map,
      NavigableMap<Long, Long> sorted,
      Duration time,
      @Nullable Long absent) {}

  record Old(int id) {}

  record New(int id, @Nullable String note) {}

  private static Everything sample(List<Integer> setOrder) {
    return new Everything(
        true,
        Integer.MIN_VALUE,
        -0.5,
        "żółć",
        Bytes.utf8("x"),
        Colour.GREEN,
        Arrays.asList("a", null),
        new LinkedHashSet<>(setOrder),
        Map.of("a", List.of(new Fork(new Leaf(Long.MIN_VALUE), null)), "b", List.of()),
        new TreeMap<>(Map.of(2L, 1L, -1L, 0L)),
        Duration.ofMillis(-1500),
        null);
  }

  @Test
  void readsWhatItWrote() {
    var value = sample(List.of(3, 1, 2));
    assertThat(Wire.decode(Everything.class, Wire.encode(Everything.class, value)))
        .isEqualTo(value);
  }

  @Test
  void equalValuesGiveEqualBytes() {
    assertThat(Wire.encode(Everything.class, sample(List.of(1, 2, 3))))
        .isEqualTo(Wire.encode(Everything.class, sample(List.of(3, 1, 2))));
  }

  @Test
  void tagsSurviveReorderingAndRenaming() {
    assertThat(Wire.decode(Reordered.class, Wire.encode(Colour.class, Colour.RED)))
        .isEqualTo(Reordered.CRIMSON);
  }

  @Test
  void saysWhichTagToAdd() {
    assertThatThrownBy(() -> Wire.prepare(Untagged.class))
        .hasMessageMatching(".*Untagged.*PLAIN has no tag: .* add @WireTag\\(0x\\w{6}\\)");
    assertThatThrownBy(() -> Wire.prepare(Clashing.class))
        .hasMessageContainingAll("First", "Second", "share a tag", "@WireTag(0x");
    assertThatThrownBy(() -> Wire.prepare(TooWide.class)).hasMessageContaining("outside 0 to");
  }

  @Test
  void recordsGainTrailingNullableFields() {
    assertThat(Wire.decode(New.class, Wire.encode(Old.class, new Old(7))))
        .isEqualTo(new New(7, null));
    assertThat(Wire.decode(Old.class, Wire.encode(New.class, new New(7, null))))
        .isEqualTo(new Old(7));
    assertThatThrownBy(() -> Wire.decode(Old.class, Wire.encode(New.class, new New(7, "lost"))))
        .isInstanceOf(WireException.class);
  }

  @Test
  void refusesToWriteWhatItCouldNotRead() {
    Tree deep =
        Stream.<Tree>iterate(new Leaf(0), tree -> new Fork(tree, null))
            .skip(Codec.MAX_DEPTH)
            .findFirst()
            .orElseThrow();
    assertThatThrownBy(() -> Wire.encode(Tree.class, deep)).isInstanceOf(SqlException.class);
    Bytes deepest = Wire.encode(Tree.class, ((Fork) deep).left());
    assertThat(Wire.encode(Tree.class, Wire.decode(Tree.class, deepest))).isEqualTo(deepest);
  }

  @Shared
  private record Common(String text) {}

  @Test
  void equalBytesOfASharedRecordGiveOneObject() {
    Common first = Wire.decode(Common.class, Wire.encode(Common.class, new Common("a")));
    assertThat(Wire.decode(Common.class, Wire.encode(Common.class, first))).isSameAs(first);
    assertThat(Wire.decode(Common.class, Wire.encode(Common.class, new Common("b"))).text())
        .isEqualTo("b");
  }

  @DecodedOnce
  private record Large(String text, @Nullable String more) {}

  private record Answer(int number, Large large, String after) {}

  @Test
  void theSameBytesOfALargeRecordAreDecodedOnceWhereverTheyStand() {
    Bytes alone = Wire.encode(Large.class, new Large("a", null));
    Large first = Wire.decode(Large.class, alone);
    var answer = new Answer(7, new Large("a", null), "end");
    Answer again = Wire.decode(Answer.class, Wire.encode(Answer.class, answer));
    assertThat(again).isEqualTo(answer);
    assertThat(again.large()).isSameAs(first);

    assertThatThrownBy(() -> Wire.decode(Large.class, alone.array(), 0, alone.length() - 1))
        .isInstanceOf(WireException.class);
    for (Large other : List.of(new Large("a", "b"), new Large("ab", null), new Large("b", null))) {
      Large last = Wire.decode(Large.class, alone);
      assertThat(Wire.decode(Large.class, Wire.encode(Large.class, other)))
          .isEqualTo(other)
          .isNotEqualTo(last);
    }
  }

  @EncodedOnce
  private record Kept(Map<Integer, Tree> trees) {}

  private record Plain(Map<Integer, Tree> trees) {}

  private record Holder(Kept kept) {}

  @Test
  void keptBytesAreTheSameAndStillCountTowardsTheNestingLimit() {
    Tree deep =
        Stream.<Tree>iterate(new Leaf(0), tree -> new Fork(tree, null))
            .skip(Codec.MAX_DEPTH - 2)
            .findFirst()
            .orElseThrow();
    var kept = new Kept(Map.of(1, deep, 2, new Leaf(7)));
    Bytes expected = Wire.encode(Plain.class, new Plain(kept.trees()));
    assertThat(Wire.encode(Kept.class, kept)).isEqualTo(expected);
    assertThat(Wire.encode(Kept.class, kept)).isEqualTo(expected);
    assertThatThrownBy(() -> Wire.encode(Holder.class, new Holder(kept)))
        .isInstanceOf(SqlException.class);
  }

  @Test
  void damagedBytesGiveOnlyWireExceptions() {
    byte[] good = Wire.encode(Everything.class, sample(List.of(1, 2))).array();
    for (int length = 0; length < good.length; length++) {
      Bytes cut = Bytes.wrap(Arrays.copyOf(good, length));
      assertThatThrownBy(() -> Wire.decode(Everything.class, cut))
          .isInstanceOf(WireException.class);
    }
    var random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] damaged = good.clone();
      damaged[random.nextInt(good.length)] = (byte) random.nextInt();
      try {
        Wire.decode(Everything.class, Bytes.wrap(damaged));
      } catch (WireException e) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  record Runs(List<Bytes> runs, long last) {}

  @Test
  void aLargeValueIsEncodedInPiecesThatShareItsLongRuns() {
    var random = new SplittableRandom(1);
    var runs = new ArrayList<Bytes>();
    for (int i = 0; i < 30_000; i++) {
      byte[] run = new byte[random.nextInt(i < 20_000 ? 256 : 1000)];
      random.nextBytes(run);
      runs.add(Bytes.wrap(run));
    }
    byte[] longRun = new byte[3 << 20];
    runs.add(Bytes.wrap(longRun));
    var value = new Runs(runs, -1);

    Bytes whole = Wire.encode(Runs.class, value);
    assertThat(Wire.decode(Runs.class, whole).equals(value)).isTrue();
    List<Bytes> pieces = Wire.encodeInPieces(Runs.class, value);
    var joined = new ByteArrayOutputStream();
    pieces.forEach(piece -> joined.writeBytes(piece.array()));
    assertThat(Bytes.wrap(joined.toByteArray()).equals(whole)).isTrue();
    assertThat(pieces.get(pieces.size() - 2).array()).isSameAs(longRun);
  }

  @Test
  void theFirstFieldsOfARecordCanBeReadFromItsFirstBytes() {
    record Whole(long first, long second, Bytes rest) {}
    record Start(long first, long second) {}
    Bytes whole =
        Wire.encode(Whole.class, new Whole(Long.MIN_VALUE, 7, Bytes.wrap(new byte[1000])));

    assertThat(Wire.decodeStart(Start.class, Bytes.wrap(Arrays.copyOf(whole.array(), 32))))
        .isEqualTo(new Start(Long.MIN_VALUE, 7));
  }
}
