package io.anabranch.branching.verify;

import io.anabranch.base.Scheduler;
import io.anabranch.model.row.JoinedCursor;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Table;
import java.util.function.Consumer;

/** Walks cursors on the worker pool a slice at a time, so that queries get their turns between. */
record Scanner(Scheduler scheduler) {
  private static final int SLICE = 20_000;

  /** Visits every entry, closes the cursor, and returns how many there were. */
  <C extends RowCursor> long each(C cursor, Consumer<C> visitor) {
    try (cursor) {
      long total = 0;
      int visited;
      do {
        visited = scheduler.await(scheduler.offload(() -> slice(cursor, visitor)));
        total += visited;
      } while (visited == SLICE);
      return total;
    }
  }

  private static <C extends RowCursor> int slice(C cursor, Consumer<C> visitor) {
    int visited = 0;
    while (visited < SLICE && cursor.next()) {
      visitor.accept(cursor);
      visited++;
    }
    return visited;
  }

  /** Reports the keys at which two cursors differ. */
  void compare(Table table, RowCursor expected, RowCursor actual, Findings findings) {
    each(
        new JoinedCursor(expected, actual, false),
        row -> findings.compare(table, row.key(), row.left(), row.right()));
  }
}
