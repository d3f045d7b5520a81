package io.anabranch.catalog.drive;

import io.anabranch.catalog.state.Act;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.ProductionQueue;
import io.anabranch.catalog.state.Task;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.protocol.DatabaseId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/** Says which merges are built while they are reviewed. {@link HeadStartDriver} builds them. */
final class HeadStarts {
  private static final int MOST_AT_ONCE = 2;

  /** Each write to a table also writes its shadow, so a forgotten request must not keep one. */
  private static final Duration LIFE = Duration.ofHours(24);

  private HeadStarts() {}

  /**
   * Queues those that are due. A merge gets one try for each step of its review and of production.
   */
  static void startDue(Draft draft, long leastRows) {
    for (Merge merge : draft.state().merges().values()) {
      if (isWanted(merge, draft.now()) && merge.proposal().estimate().rows() >= leastRows) {
        CatalogState state = draft.state();
        var task =
            new Task(
                "ahead-%d-%s-%d"
                    .formatted(merge.id(), merge.state(), state.production().current().version()),
                DatabaseId.PRODUCTION,
                CatalogState.PRODUCTION_NAME,
                merge.signatures().requested().user(),
                new Task.BuildAhead(merge.id(), null),
                false);
        SchemaChange edits = state.branch(merge.branch()).definition().edits();
        if (!state.knowsTask(task.id())
            && hasPlace(state, merge)
            && new ProductionQueue(state).isUnwanted(task, edits)) {
          draft.put(task);
        }
      }
    }
  }

  static boolean isWanted(Merge merge, Instant now) {
    Act last =
        Objects.requireNonNullElse(merge.signatures().approved(), merge.signatures().requested());
    return merge.isUnderReview() && now.isBefore(last.time().plus(LIFE));
  }

  private static boolean hasPlace(CatalogState state, Merge merge) {
    List<Task> running = new ProductionQueue(state).headStarts().toList();
    return running.size() < MOST_AT_ONCE && new ProductionQueue(state).headStartOf(merge).isEmpty();
  }

  /** Ends the other merges' head starts that stand in a task's way. */
  static void makeWay(Draft draft, Task task, SchemaChange change) {
    new ProductionQueue(draft.state()).inTheWayOf(task, change).forEach(draft::cancel);
  }
}
