package io.anabranch.simulation.story;

import io.anabranch.simulation.story.model.Action;
import io.anabranch.simulation.story.model.Control;
import io.anabranch.simulation.story.model.Query;
import io.anabranch.simulation.story.model.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One line of a story. */
sealed interface Event {
  record Take(Step step) implements Event {}

  record Sleep(int millis) implements Event {}

  /**
   * Takes a step, and something else meanwhile.
   *
   * @param cue how many different failpoints the cluster reaches before that
   */
  record Race(Step step, int cue, Event rival) implements Event {}

  /** A write waits for a lock, something else happens, and then the lock's holder ends. */
  record Wait(Query write, Event meanwhile, Control release) implements Event {}

  /** Lets things calm down, and notes the time and what these queries give. */
  record Remember(List<Query> audit) implements Event {}

  /**
   * Checks a branch of a remembered time, perhaps made under a fault that comes at a cue.
   *
   * @param move runs to its end before the branch is read
   */
  record Revisit(int timesBack, int cue, @Nullable Fault fault, @Nullable Move move)
      implements Event {}

  /** Starts to drain a shard node. The story goes on meanwhile. */
  record Move(String node) implements Event {}

  /** Makes the {@link Reader} an application, and then a reader. */
  record AddReader() implements Event {}

  /** The reader tries to change production, again and again while the next events take place. */
  record Trespass(Action.Sql change, int gapMillis) implements Event {}

  /** Without a node, it strikes the one that reaches the cue of its race. */
  record Fault(Kind kind, @Nullable String node, int millis) implements Event {
    enum Kind {
      CRASH,
      /** All nodes with the same job. */
      CRASH_ALL,
      STOP,
      FREEZE,
      CUT_OFF,
      HAND_OVER,
      LOSE_DISK
    }
  }
}
