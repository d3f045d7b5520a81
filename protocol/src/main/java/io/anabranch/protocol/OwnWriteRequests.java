package io.anabranch.protocol;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import io.anabranch.base.WireTag;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Done;
import io.anabranch.net.Request;
import java.util.Collections;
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
   * @param histories the tables to report as histories; null before version 6
   */
  public record Summarize(DatabaseId branch, @Nullable Set<String> histories)
      implements Request<Summary> {
    public Summarize(DatabaseId branch) {
      this(branch, null);
    }
  }

  /** Sent by the catalog from version 6, for the recording of a branch that is not fed. */
  public record ReadOwnKeys(DatabaseId branch, Set<String> tables) implements Request<OwnKeys> {}

  /**
   * The primary keys that a branch has written or deleted, each as texts by column. A table is left
   * out if it has no such key, or too many.
   */
  public record OwnKeys(Map<String, List<Map<String, String>>> byTable) {}

  /**
   * What a branch has done to one history, as hashes of the migrations' names.
   *
   * @param listed by its own rows
   * @param removed by the keys that it deleted, which are names only where a tool chooses its keys
   * @param replaced the versions of production's that it replaced, where a version is a number
   */
  public record OwnHistory(Set<Long> listed, Set<Long> removed, Set<Long> replaced) {
    public static final OwnHistory NONE = new OwnHistory(Set.of(), Set.of(), Set.of());

    public OwnHistory and(OwnHistory other) {
      return new OwnHistory(
          Set.copyOf(Sets.union(listed, other.listed)),
          Set.copyOf(Sets.union(removed, other.removed)),
          Set.copyOf(Sets.union(replaced, other.replaced)));
    }

    /** A tool that keeps only its present version removes one as it lists the next. */
    public boolean hasLostRowsSince(OwnHistory earlier) {
      return !listed.containsAll(earlier.listed)
          || (listed.equals(earlier.listed) && !earlier.removed.containsAll(removed));
    }

    public boolean hasRunAny(Set<Long> migrations) {
      return !Collections.disjoint(Sets.union(listed, removed), migrations);
    }

    /** Returns whether the branch lists these migrations, or has gone on from them. */
    public boolean hasRun(Set<Long> migrations) {
      return Sets.union(listed, removed).containsAll(migrations);
    }
  }

  /**
   * A branch's own writes on one shard.
   *
   * @param rowsByTable the rows written or deleted, for each table that has any
   * @param unsettled empty, and read only by 0.4.0
   * @param histories those of the tables asked for that it wrote; null if none was asked for
   */
  public record Summary(
      Map<String, Long> rowsByTable,
      List<TableWrites> writes,
      Set<TableId> unsettled,
      @Nullable Map<String, OwnHistory> histories) {
    /** Joins the histories of several shards. */
    public static Map<String, OwnHistory> histories(List<Summary> shards) {
      Map<String, OwnHistory> all = new TreeMap<>();
      for (Summary shard : shards) {
        if (shard.histories != null) {
          shard.histories.forEach((table, own) -> all.merge(table, own, OwnHistory::and));
        }
      }
      return all;
    }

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
