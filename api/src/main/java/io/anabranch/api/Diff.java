package io.anabranch.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The three-way diff of a branch.
 *
 * @param revision names this diff and no other, so that an approval can name it
 * @param ownRows the rows written on the branch, which stay behind
 * @param views null from a catalog of 0.4.0
 * @param statements what a merge would do to those that production has run; null from 0.5.0
 */
public record Diff(
    List<Change> changes,
    List<Conflict> conflicts,
    List<String> warnings,
    List<TableSides> tables,
    long revision,
    List<MergeStatus.OwnRows> ownRows,
    @Nullable List<ViewSides> views,
    @Nullable List<Statements.Finding> statements,
    Statements.@Nullable Coverage statementsCovered) {
  /** Starts the object of a statement that lists a migration, or ceases to. */
  public static final String HISTORY = "history in ";

  /** Starts the object of a migration's own INSERT. */
  public static final String SEEDS = "seed rows of ";

  /** Starts the object of any other statement that writes rows. */
  public static final String ROWS = "rows of ";

  public static boolean isOfRows(String object) {
    return object.startsWith(HISTORY) || object.startsWith(SEEDS) || object.startsWith(ROWS);
  }

  /** One statement that the merge amounts to. */
  public record Change(String object, String sql) {}

  /** An object that the two sides changed in ways that do not merge. */
  public record Conflict(
      String object, String base, String production, String branch, String reason, String advice) {}

  /** The DDL of a table that either side changed; empty on a side that lacks it. */
  public record TableSides(String table, String base, String production, String branch) {}

  /** The same for a view. */
  public record ViewSides(String view, String base, String production, String branch) {}
}
