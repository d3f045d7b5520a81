package io.anabranch.simulation.story;

import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.World;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Random work, on production and on branches, gets only answers that the manual allows. */
class StorySimulationTest {
  private static final int SEEDS_PER_CORE = 4;
  private static final int MOVING_SEEDS = 6;

  @Test
  void everyAnswerIsOneThatTheManualAllows() {
    Seeds.runInForks(
        SEEDS_PER_CORE * Runtime.getRuntime().availableProcessors(),
        Scenario.class,
        "MERGE merged",
        "REBASE DONE",
        "REVERT DONE",
        "RESET DONE",
        "RESUME DONE",
        "40001",
        "55P03",
        "wait",
        "race",
        "shed",
        "fault");
  }

  @Test
  void soIsEveryAnswerUnderForeignKeys() {
    Seeds.runInForks(Runtime.getRuntime().availableProcessors(), WithForeignKeys.class, "23503");
  }

  @Test
  void aBranchOfThePastShowsProductionAsItWas() {
    Seeds.runInForks(
        Runtime.getRuntime().availableProcessors(),
        LookingBack.class,
        "past DONE",
        "past across a loss");
  }

  @Test
  void narrowingsThePastAndAReaderHoldWhileReplicasMove() {
    Seeds.runInForks(
        MOVING_SEEDS,
        Moving.class,
        "move",
        "fault",
        "MERGE merged",
        "MERGE blocked",
        "REVERT DONE",
        "missing table",
        "reader refused");
  }

  private static final class Moving implements Consumer<World> {
    @Override
    public void accept(World world) {
      tell(
          world,
          true,
          player -> new Author(new Dice(world.seed()), player, false, false).tellWithMoves());
    }
  }

  private static final class LookingBack implements Consumer<World> {
    @Override
    public void accept(World world) {
      tell(world, world.seed() % 4 == 0, true);
    }
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      tell(world, false, false);
    }
  }

  private static final class WithForeignKeys implements Consumer<World> {
    @Override
    public void accept(World world) {
      tell(world, true, false);
    }
  }

  private static void tell(World world, boolean withForeignKeys, boolean looksBack) {
    tell(
        world,
        false,
        player -> new Author(new Dice(world.seed()), player, withForeignKeys, looksBack).tell());
  }

  private static void tell(World world, boolean moves, Consumer<Player> story) {
    Player.Performance first = Player.perform(world, moves, story);
    if (first.failure().isPresent()) {
      Player.Performance shortest = Shrinker.shrink(world, moves, first);
      Throwable failure = shortest.failure().orElseThrow();
      throw new AssertionError(
          ("\n" + String.join("\n", shortest.lines())).indent(2) + failure.getMessage(), failure);
    }
  }
}
