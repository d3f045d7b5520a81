package io.anabranch.simulation.story.model;

import java.util.List;
import java.util.Optional;

/** One thing that happens in a story. Its methods throw {@link Unmodelled} where it cannot. */
public interface Step {
  /** Returns what a user does for it. */
  Action action(State state);

  /** Returns all that the manual allows to come of it. */
  List<Outcome> outcomes(State state);

  /** Returns the live branch whose rows it depends on. That one is waited for first. */
  default Optional<String> reads(State state) {
    return Optional.empty();
  }
}
