package io.anabranch.protocol;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import io.anabranch.base.WireTag;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Done;
import io.anabranch.net.Request;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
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

  /**
   * Sent by a gateway to every shard before a row of a migration tool's history commits. Nothing
   * else puts the commits of different shards in an order.
   */
  public record NoteHistory(DatabaseId branch, HistoryWrite write) implements Request<Done> {}

  /**
   * A transaction that writes a migration tool's history.
   *
   * @param mark tells it from any other
   * @param tables all in which it has written rows
   */
  public record HistoryWrite(long mark, Set<TableId> tables, boolean withDdl) {}

  /**
   * Sent by the catalog, for the review of a merge.
   *
   * @param histories empty, and read only by 0.5.0
   */
  public record Summarize(DatabaseId branch, @Nullable Set<String> histories)
      implements Request<Summary> {
    public Summarize(DatabaseId branch) {
      this(branch, Set.of());
    }
  }

  /** The hashes that 0.5.0 kept of what a branch had done to a history. Its reviews hold them. */
  public record OwnHistory(Set<Long> listed, Set<Long> removed, Set<Long> replaced) {}

  /**
   * A branch's own writes on one shard.
   *
   * @param rowsByTable the rows written or deleted, for each table that has any
   * @param unsettled empty, and read only by 0.4.0
   * @param histories set only by 0.5.0
   */
  public record Summary(
      Map<String, Long> rowsByTable,
      List<TableWrites> writes,
      Set<TableId> unsettled,
      @Nullable Map<String, OwnHistory> histories) {

    /** Adds up the rows of several shards, in the order of the tables' names. */
    public static Map<String, Long> rowsByTable(List<Summary> shards) {
      Map<String, Long> rows = new TreeMap<>();
      shards.forEach(shard ->
          shard.rowsByTable.forEach((table, count) -> rows.merge(table, count, Long::sum)));
      return rows;
    }
  }

  /** When rows were written that no row of history has followed. The later value says more. */
  public enum Timing {
    @WireTag(0x7a1e01)
    NEVER,
    @WireTag(0x7a1e02)
    AFTER_DDL,
    /** Under a release that kept no order. */
    @WireTag(0x7a1e03)
    UNKNOWN,
    /** Before the latest DDL, or in its transaction. */
    @WireTag(0x7a1e04)
    BEFORE_DDL
  }

  /**
   * What a branch has written to one of the application's tables.
   *
   * @param reset whether rows were discarded that a history of another name may list
   * @param marks of the latest {@link HistoryWrite} that came after some of its rows, or with them
   * @param filled the columns that the branch adds or rewrites, and has set in production's rows
   * @param usings the schema edits that fill them as its keyless updates did, where there are such
   */
  public record TableWrites(
      TableId table,
      String name,
      Timing timing,
      boolean reset,
      Set<Long> marks,
      Set<String> filled,
      List<String> usings) {

    /** The mark of all history that was written under a release that kept no order. */
    public static final long UNORDERED = 0;

    /** Adds what another shard knows of the same table. */
    public TableWrites and(TableWrites other) {
      return new TableWrites(
          table,
          name,
          Comparators.max(timing, other.timing),
          reset || other.reset,
          Set.copyOf(Sets.union(marks, other.marks)),
          Set.copyOf(Sets.union(filled, other.filled)),
          Stream.concat(usings.stream(), other.usings.stream()).distinct().toList());
    }
  }
}
