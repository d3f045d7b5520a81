package io.anabranch.shard.term;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.net.NodeId;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WaitingLineTest {
  @Test
  void gatewaysTakeTurnsWithWhatTheyResendAheadOfFreshWork() {
    var line = new WaitingLine<String>();
    Stream.of("a1", "a2", "a3").forEach(work -> line.add(work, new NodeId("a")));
    line.add("fresh1", null);
    Stream.of("b1", "b2").forEach(work -> line.add(work, new NodeId("b")));
    line.add("fresh2", null);

    assertThat(Stream.generate(line::remove).limit(7))
        .containsExactly("a1", "b1", "a2", "b2", "a3", "fresh1", "fresh2");
  }
}
