package io.anabranch.catalog.drive;

import io.anabranch.api.Problem;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Edit;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Task;

/**
 * Planning runs what a user wrote. If that ends the process, every later leader would run it and
 * end too. No shard has heard of a task that is not planned, so it can simply fail.
 */
final class PlanningStarts {
  private static final int MOST_STARTS = 5;

  private PlanningStarts() {}

  /** Counts a leader that takes the task over, and fails it after too many. */
  static void count(CatalogTerm term, Task task) {
    if (!(task.command() instanceof Task.RunDdl
        || task.command() instanceof Task.Rebase
        || task.command() instanceof Task.RevertMerge)) {
      return;
    }
    String counter = counterOf(task);
    term.update(draft -> {
      if (!draft.state().tasks().containsKey(task.id())
          || draft.state().findSwitch(task).isPresent()) {
        return;
      }
      int starts = draft.state().attempts().getOrDefault(counter, 1);
      if (starts < MOST_STARTS) {
        draft.add(new Edit.PutAttempt(counter, starts + 1));
      } else {
        draft.fail(
            task,
            new Failure(
                Problem.Kind.FAILED,
                SqlState.INSUFFICIENT_RESOURCES,
                "%d leaders of the catalog have stopped before they could plan this, so it was given up and has changed nothing"
                    .formatted(starts)));
      }
    });
  }

  /**
   * Takes this leader out of the count during a wait that comes before the planning. What ended the
   * earlier ones may still be this task.
   */
  static void exceptDuring(CatalogTerm term, Task task, Runnable wait) {
    String counter = counterOf(task);
    Integer starts = term.state().attempts().get(counter);
    if (starts == null) {
      wait.run();
      return;
    }
    term.update(draft -> draft.add(new Edit.PutAttempt(counter, starts - 1)));
    wait.run();
    term.update(draft -> draft.add(new Edit.PutAttempt(counter, starts)));
  }

  /** A task that was worked out, and now waits for its tables, is not what stops the leaders. */
  static void forget(CatalogTerm term, Task task) {
    String counter = counterOf(task);
    if (term.state().attempts().getOrDefault(counter, 0) > 1) {
      term.update(draft -> draft.add(new Edit.PutAttempt(counter, 1)));
    }
  }

  private static String counterOf(Task task) {
    return "starts of " + task.id();
  }
}
