package io.anabranch.protocol.control;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Request;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How a branch's gateway makes an edit of a migration's INSERT, from version 7. */
public final class SeedRowRequests {
  /** A shard commits them in one step. */
  public static final int MOST_ROWS = 10_000;

  /** A revert reads a table of them as it would a history. */
  public static final int MOST_BYTES = HistoryRequests.MOST_BYTES;

  private SeedRowRequests() {}

  /** Asks what a gateway cannot tell from a branch's schema. */
  public record ReadGround(DatabaseId branch) implements Request<Ground> {}

  /**
   * What seed rows meet on a branch.
   *
   * @param version of its schema, which each transaction with seed rows raises
   * @param altered the tables of production's that its edits change
   * @param ownCounters the counters that only the branch has, each with the values that seed rows
   *     have taken from it
   * @param rows how many seed rows it has
   */
  public record Ground(
      long version, Set<TableId> altered, Map<Long, Taken> ownCounters, int rows) {}

  /** Asks which columns a branch shows masked, or computes from masked ones. */
  public record ReadMasked(DatabaseId branch) implements Request<Masked> {}

  /** The answer to {@link ReadMasked}. */
  public record Masked(Set<ColumnId> columns) {}

  /** The highest value that was taken, if any. */
  public record Taken(@Nullable Long highest) {}

  /** A value as text, in UTC, since a new table's types have no ids before the commit. */
  public record Value(@Nullable String text) {}

  /**
   * Rows for one table.
   *
   * @param kept the columns whose values came from a counter that only the branch has
   * @param redrawn those whose values stand in for the ones that the swap will draw
   */
  public record Insert(
      String table,
      List<String> columns,
      List<List<Value>> rows,
      Set<String> kept,
      Set<String> redrawn) {}

  /** The seed rows of one transaction, which hold only for that version of the {@link Ground}. */
  public record Seeds(long version, List<Insert> inserts) {}

  public static SqlException tooMany(String limit) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "a merge carries at most " + limit,
        null,
        "Merge the migrations in several steps, or load the rows on production.");
  }

  public static SqlException refusal(String construct, String detail, String hint) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        construct + " is not supported in a migration",
        detail,
        hint);
  }

  public static SqlException besideAlteration(String table) {
    return refusal(
        "both changing and inserting into production's table \"" + table + "\"",
        "Seed rows go into tables that their merge creates, or leaves as they are.",
        "Merge one of the two first.");
  }

  public static SqlException ofStandIn(String construct) {
    return refusal(
        construct,
        "Production draws that value at the swap, so it is not known yet.",
        "Give the column a value, or merge the row first and then look its value up.");
  }
}
