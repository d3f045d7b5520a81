package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.protocol.SwitchRequests.Phase;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a pending switch adds to production's commits has a bound. */
class CostlyShadowsTest extends ShardsFixture {
  @ParameterizedTest
  @ValueSource(ints = {10, 20_000})
  void aSwitchThatWouldHoldACommitForSecondsIsGivenUp(int rows) {
    shards.build("ALTER TABLE t ADD CHECK (length(translate(repeat('a', v), 'a', 'b')) >= 0)");
    t.insertAll(0, List.of(List.of(3, 1_000_000))).count(session);
    assertThat(shards.phases()).containsOnly(Phase.READY);

    t.insertAll(
            0,
            IntStream.range(0, rows)
                .mapToObj(n -> List.<Object>of(10 + n, n < 10 ? 9_000_000 : 1))
                .toList())
        .count(session);
    assertThat(shards.progress().getFirst().failure()).contains("held production's writes");
    assertThat(t.get(0, 10).rows(session)).containsExactly("10|9000000");
  }
}
