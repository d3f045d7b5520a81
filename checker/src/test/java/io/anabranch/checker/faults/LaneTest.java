package io.anabranch.checker.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LaneTest {
  @ParameterizedTest
  @EnumSource
  void partsPlayTheWholeLaneWithItsChoices(Lane.Kind kind) {
    var lane = new Lane(List.of(kind), 0, 1);
    assertThat(Stream.of("1/3", "2/3", "3/3").flatMap(part -> play(lane, part)))
        .hasSize(100)
        .containsExactlyElementsOf(play(lane, "1/1").toList());
  }

  private static Stream<String> play(Lane lane, String part) {
    return Part.parse(part).cut(lane.turns(lane.deal(".*", 100))).stream()
        .map(turn -> turn.scenario().name() + turn.calmMillis() + " " + turn.random().nextLong());
  }
}
