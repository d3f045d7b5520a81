package io.anabranch.model.type;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.SqlException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored values are read by the same parser, so the limit can never be lowered. */
class JsonDepthTest {
  @ParameterizedTest
  @ValueSource(strings = {"1", "[]", "{}"})
  void aValueMayLieInside200ArraysAndNoMore(String innermost) {
    String deepest = "[".repeat(200) + innermost + "]".repeat(200);
    Json value = Json.parse(deepest);
    assertThat(value).hasToString(deepest);

    assertThatThrownBy(() -> Json.parse("[" + deepest + "]"))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("inside more than 200");
    assertThatThrownBy(new Json.Array(List.of(value))::toString)
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("inside more than 200");
  }
}
