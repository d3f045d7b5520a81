package io.anabranch.simulation.story;

import com.google.common.collect.Iterables;
import io.anabranch.simulation.story.model.Unmodelled;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The author's own chance, so that the cluster draws alike when a story is played again. */
final class Dice {
  private final RandomGenerator random;

  Dice(long seed) {
    random = new SplittableRandom(~seed);
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T pick(Collection<T> choices) {
    Unmodelled.when(choices.isEmpty(), "nothing to choose from");
    return Iterables.get(choices, below(choices.size()));
  }

  /**
   * Kinds of thing, with weights. Each story leaves some kinds out and has much more of others,
   * since a bug needs a few kinds to meet often, with nothing in between that hides it.
   */
  final class Menu<C, T> {
    private final List<Function<C, T>> lots = new ArrayList<>();

    Menu<C, T> always(int weight, Function<C, T> kind) {
      lots.addAll(Collections.nCopies(weight, kind));
      return this;
    }

    Menu<C, T> sometimes(int weight, Function<C, T> kind) {
      return always(weight * pick(List.of(0, 0, 1, 1, 4)), kind);
    }

    T draw(C context) {
      return pick(lots).apply(context);
    }
  }
}
