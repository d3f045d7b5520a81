package io.anabranch.query.run;

import com.google.common.math.LongMath;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.type.Type;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** LIMIT and OFFSET. */
public record Paging(@Nullable Formula limit, @Nullable Formula offset) {
  public static final long ALL = Long.MAX_VALUE;
  public static final Paging NONE = new Paging(null, null);
  public static final Paging FIRST_ROW =
      new Paging(new Formula(Exprs.constant(Type.BIGINT, 1L)), null);

  /** The rows that one execution wants. */
  public record Page(long offset, long limit) {
    public long end() {
      return LongMath.saturatedAdd(offset, limit);
    }

    public RowSource of(RowSource rows) {
      return offset == 0 && limit == ALL ? rows : rows.slice(offset, limit);
    }
  }

  public List<Expr> expressions() {
    return Stream.concat(Stream.ofNullable(limit), Stream.ofNullable(offset))
        .map(Formula::expr)
        .toList();
  }

  public Page page(Execution execution) {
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
