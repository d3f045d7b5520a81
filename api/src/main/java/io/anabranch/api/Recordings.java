package io.anabranch.api;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What {@code record-migrations} must know of a branch's past, and cannot see in its rows.
 *
 * @param marks the last that it did to each row of production's history, oldest first
 * @param othersRows the rows that were recorded from merges of other branches since it was created
 * @param reverted a merge whose revert may have taken away a migration that the branch lists
 * @param unsharedRows those of the others' rows whose merges the branch had no edit in common with
 * @param lostTables the tables whose own rows a reset or a later write discarded, though their
 *     edits were merged
 * @param rolledBack the versions of golang-migrate that it must not pass over: those that other
 *     branches have rolled back since it was created, and those that it went on from
 * @param leftBehind where the rows of migrations that it has yet to record did not reach production
 * @param unordered groups of tables that it wrote in an unknown order, and that no request named as
 *     a history
 * @param takesBeginnings whether the catalog can be told of a recording ahead of its commit
 * @param ownKeys by table and then by column, the keys that a merged branch has written or deleted
 *     in each history where those are known
 */
public record Recordings(
    List<Mark> marks,
    Set<Long> othersRows,
    @Nullable Reverted reverted,
    Set<Long> unsharedRows,
    Set<String> lostTables,
    Set<Long> rolledBack,
    List<LeftBehind> leftBehind,
    List<Set<String>> unordered,
    @Nullable Boolean takesBeginnings,
    @Nullable Map<String, List<Map<String, String>>> ownKeys) {
  /** A branch keeps this many. A rollback takes the newest migrations first. */
  public static final int MOST_MARKS = 256;

  /**
   * The hashes of a row's name, and of what it was made to hold.
   *
   * @param rolledBack the row's version, if golang-migrate went from it to a lower one or to none
   */
  public record Mark(long row, long content, @Nullable Long rolledBack) {}

  /** A table in which a migration wrote rows on the branch alone. */
  public record LeftBehind(String table, String reason) {}

  /** A merge, and the branch that it was of. */
  public record Reverted(long id, String branch) {}

  /**
   * Says that the history of a branch's merge is in production.
   *
   * @param begins true if it is only about to be, which a beginning without marks takes back
   */
  public record Done(long id, @Nullable List<Mark> marks, @Nullable Boolean begins) {
    /** Keeps the marks that the catalog would. */
    public static Done of(long id, List<Mark> marks, boolean begins) {
      return new Done(
          id,
          marks.subList(Math.max(0, marks.size() - MOST_MARKS), marks.size()),
          begins ? true : null);
    }
  }
}
