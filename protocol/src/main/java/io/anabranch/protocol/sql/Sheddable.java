package io.anabranch.protocol.sql;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.WireTag;

/** A request that says whether a saturated shard may refuse it. Only its sender can know. */
public interface Sheddable {
  /** The start of the error's message, by which a gateway tells it from other shortages. */
  String SATURATED = "too much work for shard ";

  /** What a refusal would throw away. */
  enum Stake {
    /** Its transaction holds nothing on any shard. */
    @WireTag(1)
    NONE,
    /** Its transaction has done work on other shards only. */
    @WireTag(2)
    ELSEWHERE,
    /** It is never refused: it goes on with work here, or an earlier copy may have arrived. */
    @WireTag(3)
    HERE
  }

  Stake stake();

  /** Returns the error of a statement that has not run, and never will. */
  static SqlException saturated(int shard) {
    return new SqlException(
        SqlState.INSUFFICIENT_RESOURCES,
        SATURATED + shard,
        "Statements have been arriving faster than it can run them.",
        "Nothing was committed. Try again after a pause.");
  }

  static boolean isSaturated(Throwable failure) {
    return failure instanceof SqlException error
        && error.state() == SqlState.INSUFFICIENT_RESOURCES
        && error.getMessage().startsWith(SATURATED);
  }
}
