package io.anabranch.model.type;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EnumTypeTest {
  @ParameterizedTest
  @ValueSource(strings = {"first", "second", "last but one", "last", "anywhere"})
  void aNewValueSortsInItsPlaceAndMovesNoOther(String place) {
    var random = new SplittableRandom(1);
    var type = new EnumType(1, "e", List.of());
    for (int count = 0; count < EnumType.MAX_LABELS; count++) {
      int index =
          switch (place) {
            case "first" -> 0;
            case "second" -> Math.min(1, count);
            case "last but one" -> Math.max(0, count - 1);
            case "last" -> count;
            default -> random.nextInt(count + 1);
          };
      EnumType next = type.withNewLabel(index, "v" + count);
      assertThat(Casts.keepsBytes(type.asType(), next.asType())).isTrue();
      assertThat(Casts.keepsBytes(next.asType(), type.asType())).isFalse();
      type = next;
    }

    EnumType full = type;
    assertThat(full.labels().stream().map(label -> Values.encode(full.asType(), label)))
        .isSorted()
        .doesNotHaveDuplicates()
        .<Object>map(stored -> Values.decode(full.asType(), stored))
        .isEqualTo(full.labels());
    assertThatThrownBy(() -> full.withNewLabel(0, "more")).hasMessageContaining("at most");
  }
}
