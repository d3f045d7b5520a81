package io.anabranch.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command on a branch that the catalog carries through, whatever becomes of its caller.
 *
 * @param activity what it is doing now, in words
 * @param problem why it failed, once it is finished
 * @param mergeId the merge that it reverts or finishes
 * @param slowestShard the one whose copy or build will end last, while any is under way
 * @param secondsLeft until then, unless that shard shows no progress
 * @param statements in the first answer to a revert, what it does to those that production has run
 */
public record Operation(
    String id,
    String branch,
    boolean finished,
    String activity,
    long done,
    long total,
    Unit unit,
    @Nullable Problem problem,
    @Nullable Long mergeId,
    MergeStatus.@Nullable SlowestShard slowestShard,
    @Nullable Double secondsLeft,
    @Nullable List<Statements.Finding> statements,
    Statements.@Nullable Coverage statementsCovered) {
  public Operation with(Statements found) {
    return new Operation(
        id,
        branch,
        finished,
        activity,
        done,
        total,
        unit,
        problem,
        mergeId,
        slowestShard,
        secondsLeft,
        found.findings(),
        found.coverage());
  }

  /** What progress counts. */
  public enum Unit {
    BYTES,
    ROWS,
    REPLICAS
  }
}
