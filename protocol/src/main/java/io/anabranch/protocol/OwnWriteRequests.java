package io.anabranch.protocol;

import io.anabranch.net.Done;
import io.anabranch.net.Request;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the leaders of branch shards are told and asked about a branch's own writes, which a merge
 * leaves behind. Every request may be repeated.
 */
public final class OwnWriteRequests {
  private OwnWriteRequests() {}

  /** Sent by a gateway before the updates commit. It is answered once they are logged. */
  public record NoteUpdates(DatabaseId branch, List<KeylessUpdate> updates)
      implements Request<Done> {}

  /** Sent by the catalog, for the review of a merge. */
  public record Summarize(DatabaseId branch) implements Request<Summary> {}

  /**
   * A branch's own writes on one shard.
   *
   * @param rowsByTable the rows written or deleted, for each table that has any
   */
  public record Summary(Map<String, Long> rowsByTable, List<Backfill> backfills) {
    /** Adds up the rows of several shards, in the order of the tables' names. */
    public static Map<String, Long> rowsByTable(List<Summary> shards) {
      Map<String, Long> rows = new TreeMap<>();
      shards.forEach(shard ->
          shard.rowsByTable.forEach((table, count) -> rows.merge(table, count, Long::sum)));
      return rows;
    }
  }

  /**
   * A {@link KeylessUpdate} of columns that the branch added or retyped, by their present names.
   *
   * @param copiedFrom set if whole rows were inserted, from this table, whose values the branch
   *     destroys
   */
  public record Backfill(
      String table,
      List<String> columns,
      @Nullable String asUsing,
      boolean byKey,
      @Nullable String copiedFrom) {}
}
