package io.anabranch.gateway.exec;

import io.anabranch.model.schema.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows each row of a cursor's FOR UPDATE, which is level 0, through the queries around it, for
 * {@link LockedRows}. It keeps the scan and what each LIMIT has counted, so a plan that is opened
 * again goes on where it stopped.
 */
public final class LockTrail {
  /** A locked row, with the outermost level that gave it. */
  record Step(List<Object> key, int level) {}

  /** What a level's OFFSET has yet to drop, and how many more rows its LIMIT lets through. */
  public static final class Window {
    private final boolean limited;
    private long toDrop;
    private long toGive;

    public Window(long offset, long limit) {
      this.limited = limit != Long.MAX_VALUE;
      this.toDrop = offset;
      this.toGive = limit;
    }
  }

  private final Map<Integer, Window> windows = new HashMap<>();
  private @Nullable RowSource scan;
  private @Nullable Table table;
  private @Nullable Step latest;
  private Consumer<Step> whenDropped = _ -> {};

  public static LockTrail of(Execution execution) {
    return execution.once(LockTrail.class, LockTrail.class, LockTrail::new);
  }

  /** Returns the rows that remain of the scan, which stays open until its last or the run's end. */
  public RowSource scan(Supplier<RowSource> open) {
    if (scan == null) {
      scan = open.get();
    }
    return () -> {
      RowSource rows = Objects.requireNonNull(scan);
      List<Object> row = rows.next();
      if (row == null) {
        rows.close();
        scan = RowSource.EMPTY;
      }
      return row;
    };
  }

  /** Notes the primary key of the row that level 0 has just given. */
  public void locked(Table of, List<Object> key) {
    table = of;
    latest = new Step(key, 0);
  }

  /** Returns the rows that a level's OFFSET and LIMIT leave. */
  public RowSource paged(int level, Supplier<Window> first, Supplier<RowSource> open) {
    Window window = windows.computeIfAbsent(level, _ -> first.get());
    RowSource rows = open.get();
    return rows.feeding(() -> {
      dropLatest();
      if (window.toGive == 0) {
        return null;
      }
      List<Object> row = rows.next();
      for (; row != null && window.toDrop > 0; row = rows.next()) {
        window.toDrop--;
      }
      if (row != null) {
        window.toGive--;
        latest = latest == null ? null : new Step(latest.key(), level);
      }
      return row;
    });
  }

  /** Returns the locked table, once it has given a row. */
  @Nullable Table table() {
    return table;
  }

  /** Returns where the result that the plan has just given came from. */
  Step takeResult() {
    Step result = Objects.requireNonNull(latest);
    latest = null;
    return result;
  }

  /** Sets who hears of each row that counted towards a LIMIT, and that an outer level dropped. */
  void whenDropped(Consumer<Step> listener) {
    whenDropped = listener;
  }

  /** Makes room for another row in the place of this one, and returns whether a LIMIT needed it. */
  boolean giveBack(Step step) {
    for (int level = 0; level <= step.level(); level++) {
      Objects.requireNonNull(windows.get(level)).toGive++;
    }
    return counted(step);
  }

  private void dropLatest() {
    Step dropped = latest;
    latest = null;
    if (dropped != null && counted(dropped)) {
      whenDropped.accept(dropped);
    }
  }

  private boolean counted(Step step) {
    return windows.entrySet().stream()
        .anyMatch(window -> window.getKey() <= step.level() && window.getValue().limited);
  }
}
