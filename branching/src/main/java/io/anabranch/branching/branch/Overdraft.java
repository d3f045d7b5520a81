package io.anabranch.branching.branch;

import io.anabranch.base.WireTag;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;

/**
 * Why a branch was shed: what it adds to this table cost more than the feed spends on one branch.
 */
public record Overdraft(TableId table, Cause cause) {
  /** What took the larger part. */
  public enum Cause {
    @WireTag(0x5bed01)
    EXPRESSIONS,
    @WireTag(0x5bed02)
    WRITES
  }

  /** Says it to a user of the branch that has this schema. */
  public String describe(Schema schema) {
    return "its %s table %s cost too much at production's rate of writes"
        .formatted(
            cause == Cause.EXPRESSIONS ? "expressions on" : "indexes and rows of",
            schema.findTable(table).map(Table::name).orElse("of a later merge"));
  }
}
