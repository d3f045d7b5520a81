package io.anabranch.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AppendixTest {
  @Appended
  private record Kind(String text, @Nullable Kind inner) {}

  @EncodedOnce
  @Shared
  private record Part(Kind kind) {}

  @DecodedOnce
  @EncodedOnce
  private record Parts(List<Part> all) {}

  private record Message(Parts parts, Set<Kind> kinds, String last) {}

  /** These three are written as the three above were by releases without an appendix. */
  private record OldKind(String text) {}

  private record OldPart(OldKind kind) {}

  private record OldParts(List<OldPart> all) {}

  private static Kind kind(String word) {
    return new Kind(word.repeat(1_000), null);
  }

  private static Parts parts(String... words) {
    return new Parts(Stream.of(words).map(word -> new Part(kind(word))).toList());
  }

  @Test
  void equalRecordsAreWrittenOnceAndReadAsOneObject() {
    Parts parts = parts("a", "b", "a", "a", "b");
    assertThat(Wire.encode(Parts.class, parts).length()).isBetween(2_000, 2_200);
    assertThat(Wire.bodyLength(Parts.class, parts)).isLessThan(200);
    assertThat(Wire.appendixLength(Parts.class, parts)).isEqualTo(2_006);

    Parts read = Wire.shared(Parts.class, parts);
    assertThat(read).isEqualTo(parts);
    assertThat(Wire.shared(Kind.class, kind("a"))).isSameAs(read.all().get(2).kind());
  }

  @Test
  void theStoredFormIsAHashThenTheRecordThenALength() {
    assertThat(Wire.encode(Kind.class, new Kind("x".repeat(126), null)).array())
        .asHexString()
        .isEqualToIgnoringCase(
            "00"
                + "8df03be6b10d1afa0836ca64a126b877c2c8617ba6616a4b996153e86f4e75fe"
                + "8001"
                + "017e"
                + "78".repeat(126)
                + "82000000");
  }

  @Test
  void aShortRecordStaysInItsPlace() {
    String text = "x".repeat(125);
    assertThat(Wire.encode(Kind.class, new Kind(text, null)))
        .isEqualTo(Wire.encode(OldKind.class, new OldKind(text)));
  }

  @Test
  void longRecordsInTheirPlacesAreStillReadAndCanBeWrittenAgain() {
    var old = new OldParts(Collections.nCopies(2, new OldPart(new OldKind("c".repeat(1_000)))));
    Parts read = Wire.decode(Parts.class, Wire.encode(OldParts.class, old));
    assertThat(read).isEqualTo(parts("c", "c"));
    assertThat(Wire.encode(Parts.class, read)).isEqualTo(Wire.encode(Parts.class, parts("c", "c")));
    assertThat(Wire.shared(Kind.class, kind("c"))).isSameAs(read.all().getFirst().kind());
    assertThat(Wire.encodeWithoutAppendix(Parts.class, read))
        .containsExactly(Wire.encode(OldParts.class, old));
  }

  @Test
  void theOrderOfASetChangesNoByte() {
    List<Kind> kinds = IntStream.range(0, 50).mapToObj(n -> kind("d" + n)).toList();
    var message = new Message(parts(), new LinkedHashSet<>(kinds), "end");
    var reversed = new Message(parts(), new LinkedHashSet<>(kinds.reversed()), "end");
    assertThat(Wire.encode(Message.class, message)).isEqualTo(Wire.encode(Message.class, reversed));
    assertThat(Wire.shared(Message.class, message)).isEqualTo(message);
  }

  @Test
  void keptBytesAndSkippedBytesBringTheirRecordsAlong() {
    Parts first = Wire.shared(Parts.class, parts("e", "f"));
    for (Set<Kind> others : List.of(Set.<Kind>of(), Set.of(kind("f"), kind("g")))) {
      var message = new Message(first, others, "end");
      Message read = Wire.shared(Message.class, message);
      assertThat(read).isEqualTo(message);
      assertThat(read.parts()).isSameAs(first);
    }
  }

  @Test
  void anAppendedRecordMayHoldAnother() {
    var outer = new Kind("h".repeat(200), kind("i"));
    assertThat(Wire.shared(Kind.class, outer)).isEqualTo(outer);
  }

  @Test
  void aValueInPiecesIsReadFromTheMiddleOfAnArray() {
    Parts parts = parts("j".repeat(600), "k".repeat(600), "l");
    List<Bytes> pieces = Wire.encodeInPieces(Parts.class, parts);
    assertThat(pieces).hasSizeGreaterThan(1);
    var framed = new WireOutput();
    framed.fixed(-1, 8);
    pieces.forEach(piece -> framed.raw(piece.array()));
    framed.fixed(-1, 8);
    assertThat(Wire.decode(Parts.class, framed.toArray(), 8, Bytes.totalLength(pieces)))
        .isEqualTo(parts);
  }

  @Test
  void damageIsRefusedEvenWhileTheRecordLives() {
    Part living = Wire.shared(Part.class, new Part(kind("m")));
    byte[] good = Wire.encode(Part.class, living).array();
    for (int at = 0; at < good.length; at++) {
      int length = at;
      byte[] damaged = good.clone();
      damaged[at] = (byte) ~good[at];
      assertThatThrownBy(() -> Wire.decode(Part.class, good, 0, length))
          .isInstanceOf(WireException.class);
      assertThatThrownBy(() -> Wire.decode(Part.class, Bytes.wrap(damaged)))
          .isInstanceOf(WireException.class);
    }
    assertThat(Wire.decode(Part.class, Bytes.wrap(good))).isSameAs(living);
  }
}
