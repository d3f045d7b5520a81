package io.anabranch.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE or DELETE, taken apart so that a client can run it by ranges of keys.
 *
 * @param id the same for statements that differ only in spacing, comments and case
 * @param head the statement up to its WHERE
 * @param condition its WHERE, or {@code true}
 * @param table as an item of FROM
 * @param target changes when another table, or another column that it sets, takes the same name
 * @param keysKeptSince a position that was reached under an earlier version may mean other rows
 * @param meaning changes when any name that it reads comes to stand for something else; null from a
 *     catalog of 0.4.0
 * @param valuesKeptSince under an earlier version, a column that it reads or sets had other values
 * @param skipsDoneRows whether it can pass a row again without changing that again
 * @param schemaVersion of production. A later one needs a new plan
 * @param rows in the table
 * @param readsClock whether it calls {@code now()} or the like; null from a catalog of 0.5.0
 * @param knowsFewKeys whether every node has {@code anabranch_few_keys}; null likewise
 */
public record BackfillPlan(
    String id,
    String head,
    String condition,
    String table,
    String target,
    long keysKeptSince,
    @Nullable String meaning,
    long valuesKeptSince,
    boolean skipsDoneRows,
    long schemaVersion,
    long rows,
    List<Part> parts,
    @Nullable Boolean readsClock,
    @Nullable Boolean knowsFewKeys) {
  /**
   * Asks for a plan.
   *
   * @param again true if this run has had one, and so is in the audit log
   */
  public record Request(@Nullable String sql, @Nullable Boolean again) {}

  /**
   * Rows of one shard.
   *
   * @param slot a shard key of that shard, under which the part's progress is kept
   * @param key the columns that order the rows and tell them apart
   * @param watch null until the cluster uses version 6
   */
  public record Part(
      int number, int slot, String condition, List<KeyColumn> key, @Nullable Watch watch) {}

  /** The arguments of {@code anabranch_key_mark}, which tells whether a row took another key. */
  public record Watch(long table, int shard) {}

  /** A column and its type, as SQL. */
  public record KeyColumn(String name, String type) {}
}
