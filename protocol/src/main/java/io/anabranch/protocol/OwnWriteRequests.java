package io.anabranch.protocol;

import io.anabranch.net.Done;
import io.anabranch.net.Request;
import java.util.List;
import java.util.Map;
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
  public record Summary(Map<String, Long> rowsByTable, List<Backfill> backfills) {}

  /**
   * A {@link KeylessUpdate} of columns that the branch added or retyped, by their present names.
   */
  public record Backfill(String table, List<String> columns, @Nullable String asUsing) {}
}
