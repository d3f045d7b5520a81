package io.anabranch.shard.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.sql.Tuple;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
  private static final long MOST = Runtime.getRuntime().maxMemory() * 2 / 5;

  @Test
  void longParametersAreDecodedOnceAndCountedOnceUntilTheLastShardEnds() {
    List<Type> types = List.of(Type.TEXT);
    Tuple encoded = Tuple.of(types, List.of("x".repeat(1 << 20)));
    long spare = MemoryAccount.spareBytes();
    List<Frame> frames =
        Stream.generate(() -> LongParameters.decode(encoded, types))
            .limit(48)
            .map(values -> new Frame(new Layout(List.of(), List.of()), values, Environment.DEFAULT))
            .toList();
    List<Runnable> releases = frames.stream().map(LongParameters::holdFor).toList();
    releases.stream().skip(1).forEach(Runnable::run);
    releases.getLast().run();

    assertThat(frames.getFirst().parameters()).isSameAs(frames.getLast().parameters());
    assertThat(spare - MemoryAccount.spareBytes()).isBetween(2L << 20, 5L << 20);
    releases.getFirst().run();
    assertThat(MemoryAccount.spareBytes()).isEqualTo(spare);
  }

  @Test
  void accountsShareOneBudgetThatSmallWorkIsExemptFrom() {
    try (var second = new MemoryAccount()) {
      try (var first = new MemoryAccount()) {
        first.add(MOST);
        assertThatThrownBy(() -> second.add(MOST)).hasMessage("out of memory");
        second.add(1000);
      }
      second.add(MOST);
      assertThat(second.used()).isEqualTo(MOST + 1000);
    }
  }
}
