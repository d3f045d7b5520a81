package io.anabranch.query.run;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.sql.syntax.WindowSpec;

/**
 * The rows of its partition that a window function sees for one row.
 *
 * @param byPeers whether the current row stands for all that sort alike
 */
public record WindowFrame(boolean byPeers, Edge start, Edge end) {
  /** One end of a frame. Only PRECEDING and FOLLOWING heed the offset. */
  public record Edge(WindowSpec.Side side, Formula offset) {
    /** Returns its distance from the current row. */
    long distance(Execution execution) {
      return switch (side) {
        case UNBOUNDED_PRECEDING -> -Long.MAX_VALUE;
        case PRECEDING -> -rows(execution);
        case CURRENT_ROW -> 0;
        case FOLLOWING -> rows(execution);
        case UNBOUNDED_FOLLOWING -> Long.MAX_VALUE;
      };
    }

    private long rows(Execution execution) {
      if (!(offset.evaluate(execution) instanceof Long rows)) {
        throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
      }
      if (rows < 0) {
        throw new SqlException(
            SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, "frame offset must not be negative");
      }
      return rows;
    }
  }
}
