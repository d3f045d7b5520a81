package io.anabranch.gateway.plan;

import io.anabranch.gateway.exec.Execution;
import io.anabranch.gateway.exec.SharedRows;

/** A query of WITH. It runs once, however often it is named, so each mention has the same rows. */
final class CommonQuery {
  private final QueryPlan plan;
  private final boolean correlated;
  private int mentions;

  /** A correlated query reads columns of a query around the one that defines it. */
  CommonQuery(QueryPlan plan, boolean correlated) {
    this.plan = plan;
    this.correlated = correlated;
  }

  boolean isCorrelated() {
    return correlated;
  }

  /** Plans a read of the rows by one level of the statement. */
  QueryPlan mentionedIn(Names level) {
    mentions++;
    level.planning.reads(plan);
    return new QueryPlan(
        plan.columns(),
        execution ->
            mentions == 1 && !level.mayRunAgain()
                ? plan.rows().open(execution)
                : execution
                    .once(
                        this,
                        SharedRows.class,
                        () -> new SharedRows(execution, plan.types(), plan.rows().open(execution)))
                    .open());
  }

  /** Drops rows that were computed for an earlier row of an outer query. */
  void restart(Execution execution) {
    if (correlated) {
      execution.forget(this, SharedRows.class).ifPresent(SharedRows::close);
    }
  }
}
