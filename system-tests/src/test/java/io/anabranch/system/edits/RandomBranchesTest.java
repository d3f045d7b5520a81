package io.anabranch.system.edits;

import io.anabranch.testkit.cluster.TestCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Lives a branch's life at random on a real cluster, and compares every stage with PostgreSQL.
 * Other seeds: -Danabranch.firstSeed, -Danabranch.lives.
 */
class RandomBranchesTest {
  private static final int STEPS = 60;
  private static final int LAYOUTS = 8;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("anabranch.lives", 2))
        .map(n -> n + Integer.getInteger("anabranch.firstSeed", 0));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void branchAndMergeAgreeWithPostgres(int seed) throws Exception {
    RandomSql random = new RandomSql(seed);
    try (var cluster = TestCluster.start(2, 1);
        var oracle = new Oracle();
        var model = new Model(cluster, oracle)) {
      for (String name : List.of("t1", "t2")) {
        model.define(random.createTable(name));
        IntStream.range(0, 8)
            .forEach(_ -> model.write(random.insert(model.productionSchema().table(name)).sql()));
      }
      model.createBranch();
      for (int step = 0; step < STEPS; step++) {
        step(random, model);
      }
      model.checkBranch();
      model.mergeBranch();
      writeToProduction(random, model);
      model.checkProduction();
      model.checkBranch();
    }
  }

  /** Each round leaves rows in one more layout, which some rounds then build from. */
  @ParameterizedTest
  @MethodSource("seeds")
  void rowsOfManyLayoutsAgreeWithPostgres(int seed) throws Exception {
    RandomSql random = new RandomSql(seed);
    try (var cluster = TestCluster.start(2, 1);
        var oracle = new Oracle();
        var model = new Model(cluster, oracle)) {
      model.define(random.createTable("t1"));
      IntStream.range(0, 20)
          .forEach(_ -> model.write(random.insert(model.productionSchema().table("t1")).sql()));
      model.createBranch();
      for (int round = 1; round <= LAYOUTS; round++) {
        model.mergeAnother(
            1 + random.below(2),
            () -> random.editInPlace(random.oneOf(model.productionSchema().tables())));
        writeToProduction(random, model);
        model.checkProduction();
        model.rebase();
        if (round % 4 == 0) {
          editBranch(random, model);
          model.checkBranch();
          model.mergeBranch();
          model.checkProduction();
        }
        model.checkBranch();
      }
    }
  }

  private static void editBranch(RandomSql random, Model model) {
    IntStream.range(0, 3)
        .mapToObj(_ -> random.edit(model.branchSchema()))
        .filter(sql -> !model.departsFromPostgres(sql))
        .forEach(model::edit);
  }

  private static void step(RandomSql random, Model model) throws Exception {
    switch (random.below(16)) {
      case 0, 1, 2, 3 -> writeToProduction(random, model);
      case 4, 5, 6, 7 -> editBranch(random, model);
      case 8, 9, 10 ->
          IntStream.range(0, 4)
              .mapToObj(_ -> random.oneOf(model.branchSchema().tables()))
              .forEach(table -> model.writeOnBranch(table, random.write(table)));
      case 11 -> {
        if (model.isPaused()) {
          model.resume();
        } else {
          model.pause();
        }
      }
      case 12 -> {
        model.mergeAnother(1 + random.below(3), () -> random.edit(model.productionSchema()));
        writeToProduction(random, model);
        model.checkProduction();
        model.rebase();
        model.checkBranch();
      }
      case 13 -> {
        if (random.below(2) == 0) {
          model.reset();
        } else {
          model.mergeBranch();
        }
      }
      default -> model.checkBranch();
    }
  }

  private static void writeToProduction(RandomSql random, Model model) {
    IntStream.range(0, 6)
        .forEach(
            _ -> model.write(random.write(random.oneOf(model.productionSchema().tables())).sql()));
  }
}
