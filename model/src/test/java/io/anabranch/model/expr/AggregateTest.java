package io.anabranch.model.expr;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.RandomValues;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Partial aggregates from any split of the rows merge into the result of one pass. */
class AggregateTest {
  @ParameterizedTest
  @CsvSource({
    "count,text",
    "sum,int",
    "sum,bigint",
    "avg,bigint",
    "avg,numeric",
    "sum,interval",
    "min,text",
    "max,date",
    "bool_and,bool",
    "bool_or,bool"
  })
  void mergesAsOnePass(String function, String typeName) {
    Type type = Type.named(typeName, List.of());
    for (int seed = 0; seed < 100; seed++) {
      RandomValues random = new RandomValues(seed);
      Aggregate aggregate =
          Aggregate.resolve(function, List.of(Exprs.constant(type, null)), seed % 2 == 0);
      Accumulator whole = aggregate.newAccumulator();
      List<Accumulator> shards = Stream.generate(aggregate::newAccumulator).limit(3).toList();
      for (int i = 0; i < seed; i++) {
        Object value = random.valueOrNull(type);
        whole.add(value);
        random.oneOf(shards).add(value);
      }
      Accumulator merged = aggregate.newAccumulator();
      shards.forEach(shard -> merged.merge(shard.state()));
      assertThat(merged.result())
          .usingComparator(Comparator.nullsFirst((a, b) -> Values.compare(aggregate.type(), a, b)))
          .isEqualTo(whole.result());
    }
  }

  @Test
  void aSumOfBigintsDoesNotOverflow() {
    Accumulator sum =
        Aggregate.resolve("sum", List.of(Exprs.constant(Type.BIGINT, null)), false)
            .newAccumulator();
    sum.add(Long.MAX_VALUE);
    sum.add(Long.MAX_VALUE);
    assertThat(sum.result()).isEqualTo(new BigDecimal("18446744073709551614"));
  }
}
