package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Execution;
import io.anabranch.gateway.exec.Formula;
import io.anabranch.gateway.exec.RowSource;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Query;
import org.jspecify.annotations.Nullable;

/** LIMIT and OFFSET. */
record Paging(@Nullable Formula limit, @Nullable Formula offset) {
  static final long ALL = Long.MAX_VALUE;

  /** The rows that one execution wants. */
  record Page(long offset, long limit) {
    long end() {
      return com.google.common.math.LongMath.saturatedAdd(offset, limit);
    }

    RowSource of(RowSource rows) {
      return offset == 0 && limit == ALL ? rows : rows.slice(offset, limit);
    }
  }

  static Paging of(Query query, Names names) {
    Binder binder = names.inner().binder();
    return new Paging(
        query.limit() == null
            ? null
            : new Formula(binder.bindAs(query.limit(), Type.BIGINT, "LIMIT")),
        query.offset() == null
            ? null
            : new Formula(binder.bindAs(query.offset(), Type.BIGINT, "OFFSET")));
  }

  Page page(Execution execution) {
    return new Page(
        count(offset, execution, 0, "OFFSET", SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE),
        count(limit, execution, ALL, "LIMIT", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE));
  }

  private static long count(
      @Nullable Formula formula,
      Execution execution,
      long otherwise,
      String clause,
      SqlState state) {
    long count =
        formula != null && formula.evaluate(execution) instanceof Long given ? given : otherwise;
    if (count < 0) {
      throw new SqlException(state, clause + " must not be negative");
    }
    return count;
  }
}
