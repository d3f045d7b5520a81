package io.anabranch.query.run;

import io.anabranch.model.type.Type;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One run of a query, for several readers. Rows are computed as the foremost reader asks. */
public final class SharedRows implements AutoCloseable {
  private final Execution execution;
  private final RowSource source;
  private final RowStore computed;
  private boolean exhausted;
  private @Nullable RuntimeException failure;

  private SharedRows(Execution execution, List<Type> types, RowSource source) {
    this.execution = execution;
    this.source = source;
    this.computed = new RowStore(execution, types);
  }

  /** Returns the execution's one run of a query. */
  public static SharedRows of(Execution execution, Relation query, List<Type> types) {
    return execution.once(
        query, SharedRows.class, () -> new SharedRows(execution, types, query.open(execution)));
  }

  /** Makes the query run again for its next reader. */
  public static void forget(Execution execution, Relation query) {
    execution.forget(query, SharedRows.class).ifPresent(SharedRows::close);
  }

  /** Returns the rows from the first on. */
  public RowSource open() {
    var next = new AtomicLong();
    return () -> {
      execution.checkCancelled();
      return next.get() < computed.size() || computeAnother()
          ? computed.get(next.getAndIncrement())
          : null;
    };
  }

  @Override
  public void close() {
    source.close();
    computed.close();
  }

  /** The source has gone past a row that failed, so each reader must meet the same failure. */
  private boolean computeAnother() {
    if (failure != null) {
      throw failure;
    }
    try {
      List<Object> row = exhausted ? null : source.next();
      if (row == null) {
        exhausted = true;
        source.close();
        return false;
      }
      computed.add(row);
      return true;
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    }
  }
}
