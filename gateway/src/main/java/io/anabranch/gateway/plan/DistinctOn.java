package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Relation;
import io.anabranch.gateway.exec.RowOrder;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/** Plans DISTINCT ON: the rows are sorted by its keys, and the first of each run is kept. */
final class DistinctOn {
  private final RowOrder keys;

  DistinctOn(List<Term> terms, Outputs outputs) {
    this.keys =
        outputs.order(terms.stream().map(term -> new Query.SortKey(term, false, false)).toList());
  }

  /** Returns the written order, followed by the keys that it lacks. */
  RowOrder extend(RowOrder written) {
    List<RowOrder.Key> missing = new ArrayList<>(keys.keys());
    for (RowOrder.Key key : written.keys()) {
      if (!missing.isEmpty()
          && keys.keys().stream().noneMatch(own -> own.column() == key.column())) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
      }
      missing.removeIf(own -> own.column() == key.column());
    }
    missing.addAll(0, written.keys());
    return new RowOrder(missing);
  }

  Relation firstOfEach(Relation sorted, Paging paging) {
    return execution -> {
      Paging.Page page = paging.page(execution);
      var last = new AtomicReference<List<Object>>();
      return page.of(
          sorted
              .open(execution)
              .filter(row -> {
                execution.checkCancelled();
                List<Object> previous = last.getAndSet(row);
                return previous == null || keys.compare(previous, row) != 0;
              }));
    };
  }
}
