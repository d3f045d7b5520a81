package io.anabranch.system.edits;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.testkit.cluster.TestCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Keeps several random merges under way at once, pauses, cancels and swaps them in any order
 * between writes, and compares production with PostgreSQL after each. Other seeds:
 * -Danabranch.firstSeed, -Danabranch.lives.
 */
class RandomOverlapsTest {
  private static final int STEPS = 40;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("anabranch.lives", 1))
        .map(n -> n + Integer.getInteger("anabranch.firstSeed", 0));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void overlappingMergesAgreeWithPostgres(int seed) throws Exception {
    RandomSql random = new RandomSql(seed);
    try (var cluster = TestCluster.start(2, 1);
        var oracle = new Oracle();
        var model = new Model(cluster, oracle)) {
      for (String name : List.of("t1", "t2", "t5", "t6")) {
        model.define(random.createTable(name));
        IntStream.range(0, 6)
            .forEach(_ -> model.write(random.insert(model.productionSchema().table(name)).sql()));
      }
      int mostAtOnce = 0;
      for (int step = 0; step < STEPS; step++) {
        step(random, model, "merge" + step);
        mostAtOnce = Math.max(mostAtOnce, model.postponedMerges().size());
      }
      model.swap(model.postponedMerges());
      assertThat(mostAtOnce).isGreaterThan(1);
    }
  }

  private static void step(RandomSql random, Model model, String name) throws Exception {
    List<String> merges = model.postponedMerges();
    switch (merges.isEmpty() ? 0 : random.below(14)) {
      case 0, 1, 2, 3, 4 -> {
        Table table = random.oneOf(model.productionSchema().tables());
        model.postpone(
            name,
            4,
            schema ->
                random.edit(new Schema(0, List.of(schema.findTable(table.id()).orElse(table)))));
      }
      case 5 -> model.control().pauseMerge(random.oneOf(merges));
      case 6 -> model.control().resumeMerge(random.oneOf(merges));
      case 7 -> model.swap(List.of(random.oneOf(merges)));
      case 8 -> model.swap(merges.subList(random.below(merges.size()), merges.size()));
      case 9 -> model.cancel(random.oneOf(merges));
      default -> {
        for (int i = 0; i < 4; i++) {
          model.write(random.write(random.oneOf(model.productionSchema().tables())).sql());
        }
      }
    }
  }
}
