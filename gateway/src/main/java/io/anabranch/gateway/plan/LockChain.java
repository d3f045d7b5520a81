package io.anabranch.gateway.plan;

import io.anabranch.gateway.exec.Execution;
import io.anabranch.gateway.exec.LockTrail;
import io.anabranch.gateway.exec.Relation;
import io.anabranch.gateway.exec.RowSource;
import java.util.function.Supplier;

/**
 * A FOR UPDATE and the queries around it that only filter, compute and limit its rows, one by one.
 * If those reach the client of a cursor, a {@link LockTrail} follows them.
 */
final class LockChain {
  private int levels;
  private boolean reachesClient;
  private boolean shared;

  void noteReachesClient() {
    reachesClient = true;
  }

  /** Notes that its rows have a second reader, who may run ahead. */
  void noteShared() {
    shared = true;
  }

  boolean isFollowed(Execution execution) {
    return reachesClient && !shared && execution.isCursor();
  }

  /** Opens the FOR UPDATE of a chain that is followed. */
  RowSource openLocking(Execution execution, Paging paging, Supplier<RowSource> rows) {
    return paged(execution, 0, paging, () -> LockTrail.of(execution).scan(rows));
  }

  /** Adds a level, which gives these rows as far as its LIMIT and OFFSET let it. */
  Relation extend(Relation rows, Paging paging) {
    int level = ++levels;
    return execution ->
        isFollowed(execution)
            ? paged(execution, level, paging, () -> rows.open(execution))
            : paging.page(execution).of(rows.open(execution));
  }

  private static RowSource paged(
      Execution execution, int level, Paging paging, Supplier<RowSource> rows) {
    return LockTrail.of(execution)
        .paged(
            level,
            () -> {
              Paging.Page page = paging.page(execution);
              return new LockTrail.Window(page.offset(), page.limit());
            },
            rows);
  }
}
