package io.anabranch.catalog.drive;

import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Edit;
import io.anabranch.catalog.state.ProductionQueue;
import io.anabranch.catalog.state.RevertWindow;
import io.anabranch.catalog.state.Task;
import io.anabranch.protocol.DatabaseId;
import java.time.Duration;

/**
 * Finishes the merges whose chance to be reverted has ended. That destroys values, so both the date
 * and the counted age must say so.
 */
final class WindowExpiry {
  private final CatalogTerm term;
  private final AgeCounter<Long> ages;

  WindowExpiry(Leader leader) {
    this.term = leader.term();
    this.ages = new AgeCounter<>(leader.scheduler());
  }

  void check() {
    term.update(draft -> {
      ages.tick(draft.state().windows().keySet());
      for (RevertWindow window : draft.state().windows().values()) {
        if (window.overlaps() && window.equals(window.lapsed())) {
          continue;
        }
        if (window.isSwapped()) {
          grow(draft, window, ages.ageOf(window.mergeId(), window.age()));
        } else if (!draft.state().merge(window.mergeId()).isOpen()) {
          draft.add(new Edit.RemoveWindow(window.mergeId()));
        }
      }
    });
  }

  private static void grow(Draft draft, RevertWindow window, Duration age) {
    boolean over = age.compareTo(window.length()) >= 0 && window.ends().isBefore(draft.now());
    if ((over || window.superseded()) && isFree(draft.state(), window)) {
      draft.put(finishing(window, draft.nextNumber()));
      draft.audit(
          Expiry.SYSTEM_USER,
          window.overlaps() ? "merge.lapse" : "merge.finish",
          draft.state().merge(window.mergeId()).branchName(),
          over ? "expired" : "a later change took one of its tables");
    } else if (AgeCounter.isWorthLogging(age, window.age(), window.length())) {
      draft.put(window.withAge(age));
    }
  }

  /** Returns whether no other task works on the window or its tables. */
  private static boolean isFree(CatalogState state, RevertWindow window) {
    return !state.isClosing(window)
        && new ProductionQueue(state)
            .ahead(finishing(window, 0), window.kept().change())
            .allMatch(ProductionQueue::isHeadStart);
  }

  private static Task finishing(RevertWindow window, long number) {
    return new Task(
        "finish-" + number,
        DatabaseId.PRODUCTION,
        CatalogState.PRODUCTION_NAME,
        Expiry.SYSTEM_USER,
        new Task.FinishMerge(window.mergeId(), null),
        false);
  }
}
