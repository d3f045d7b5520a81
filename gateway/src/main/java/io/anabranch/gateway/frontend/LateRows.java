package io.anabranch.gateway.frontend;

import io.anabranch.gateway.plan.Planned;
import io.anabranch.query.bind.ResultColumn;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.RowOrder;
import io.anabranch.query.run.RowSource;
import io.anabranch.query.run.Sorter;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a query that may begin to read a table after its first row, as the second half of a
 * UNION does. That read would see what the transaction has written meanwhile, so the remaining rows
 * are computed before it writes. A scan that has begun needs none of this: the shard keeps it
 * still.
 */
final class LateRows implements RowSource {
  private final Execution execution;
  private final List<ResultColumn> columns;
  private RowSource rows;
  private boolean computed;

  LateRows(RowSource rows, List<ResultColumn> columns, Execution execution) {
    this.rows = rows;
    this.columns = columns;
    this.execution = execution;
  }

  static boolean mayComeFrom(Statement statement, Planned plan) {
    return statement instanceof Query
        && plan.usesTables()
        && plan.effect() == Planned.Effect.READS
        && !(plan.tables().isOneScan() && plan.slots().computeNothing());
  }

  /** Computes the rows that remain, and keeps them in memory or on disk. */
  void computeAll() {
    if (!computed) {
      computed = true;
      rows =
          Sorter.sort(execution, rows, ResultColumn.types(columns), RowOrder.NONE, Long.MAX_VALUE);
    }
  }

  @Override
  public @Nullable List<Object> next() {
    return rows.next();
  }

  @Override
  public void close() {
    rows.close();
    execution.close();
  }
}
