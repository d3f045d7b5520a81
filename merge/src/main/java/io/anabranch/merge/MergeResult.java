package io.anabranch.merge;

import io.anabranch.model.change.SchemaChange;
import java.util.List;

/**
 * The outcome of a three-way merge. With any conflict, nothing may be applied and both schema
 * changes are empty.
 *
 * @param changes the SQL that takes production to the merged schema, in the order to run it
 * @param untilRebase what stops a merge, since production would get other values than the branch
 *     shows. A rebase shows those, so it goes ahead
 * @param warnings values that will be destroyed, and indexes that duplicate others
 * @param forProduction from production's present schema to the merged one; after a rebase, these
 *     are the branch's edits
 * @param forBranch from the branch's schema to the merged one, which carries the branch's own rows
 *     over
 */
public record MergeResult(
    List<Change> changes,
    List<Conflict> conflicts,
    List<Conflict> untilRebase,
    List<String> warnings,
    SchemaChange forProduction,
    SchemaChange forBranch) {
  /** One statement, and the object that it changes, such as {@code column charges.memo}. */
  public record Change(String object, String sql) {}

  /** An object that cannot be merged: its definition on each side, why, and what to do next. */
  public record Conflict(
      String object, String base, String production, String branch, String reason, String advice) {}

  public boolean isClean() {
    return conflicts.isEmpty();
  }

  /** Returns all that keeps a merge from beginning. */
  public List<Conflict> obstacles() {
    return isClean() ? untilRebase : conflicts;
  }
}
