package io.anabranch.protocol;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the catalog reads the tables that migration tools keep for themselves, and moves their rows
 * in the same step as a schema.
 */
public final class HistoryRequests {
  /** Far more than any tool keeps, in all shards together. A larger table holds data. */
  public static final int MOST_BYTES = 4 << 20;

  private HistoryRequests() {}

  /** Reads those of the tables that a database has, from version 7. It may be repeated. */
  public record ReadHistory(DatabaseId database, Set<String> tables) implements Request<Found> {}

  /** One shard's share of the tables. */
  public record Found(long schemaVersion, List<Part> parts) {}

  /**
   * One table on one shard.
   *
   * @param table as the rows are stored
   * @param digest changes with production's rows, or with a branch's own
   * @param rows production's, as the database has them. They are null if there are too many, or if
   *     a branch that has written none is still waiting for them
   * @param own what a branch has made of each key that it wrote; only some, if the rows are null
   * @param pin the fingerprint of the rows, if they are pinned on a branch
   */
  public record Part(
      Table table,
      long digest,
      @Nullable List<Bytes> rows,
      List<RowChange> own,
      @Nullable Long pin) {}

  /** Returns a table's rows, or null if they are too many for a tool's. */
  public static @Nullable List<Bytes> rowsOf(RowCursor cursor) {
    try (cursor) {
      List<Bytes> rows = new ArrayList<>();
      for (long bytes = 0; cursor.next(); bytes += rows.getLast().length()) {
        if (bytes > MOST_BYTES) {
          return null;
        }
        rows.add(cursor.value());
      }
      return rows;
    }
  }

  /**
   * The rows that commit on one shard of production exactly if an attempt swaps.
   *
   * @param seen the digests of the tables from which they were worked out, which nobody may write
   *     meanwhile. In any other, only the rows themselves are locked
   * @param deleted as clients see them before the swap. One that is gone is passed over
   * @param inserted as clients see them after it
   * @param discards whether a row is deleted although it has been changed
   */
  public record Cargo(
      Map<TableId, Long> seen,
      Map<TableId, List<Bytes>> deleted,
      Map<TableId, List<Bytes>> inserted,
      boolean discards) {
    /** Returns one for each shard, to be filled. */
    public static List<Cargo> empty(int shards, boolean discards) {
      return Stream.generate(
              () -> new Cargo(new HashMap<>(), new HashMap<>(), new HashMap<>(), discards))
          .limit(shards)
          .toList();
    }

    public boolean isEmpty() {
      return seen.isEmpty() && deleted.isEmpty() && inserted.isEmpty();
    }

    public void delete(TableId table, Bytes row) {
      deleted.computeIfAbsent(table, _ -> new ArrayList<>()).add(row);
    }

    public void insert(TableId table, Bytes row) {
      inserted.computeIfAbsent(table, _ -> new ArrayList<>()).add(row);
    }
  }

  /**
   * What a switch does to the seed rows on one shard. A branch has them as own rows. On production
   * they travel in the cargo, and only {@code parents} is set.
   *
   * @param riding the tables in which the switch's rider brings new ones
   * @param restored those that a reset leaves
   * @param merged those that production has by now, as they are before the switch
   * @param parents by the id of a foreign key that the switch must prove, the values that seed rows
   *     offer from the swap on. Rows that are there already may want those
   */
  public record Planting(
      Set<TableId> riding,
      List<RowChange> restored,
      List<RowChange> merged,
      Map<Long, Set<Bytes>> parents) {
    public static final Planting NONE = new Planting(Set.of(), List.of(), List.of(), Map.of());

    public Set<TableId> restoredTables() {
      return restored.stream().map(RowChange::table).collect(Collectors.toSet());
    }
  }

  /**
   * The tables that one shard of a branch shows as of its base, and not as they are fed.
   *
   * @param kept those that stay as they are
   * @param seen the digests of the own rows that the pins replace, by the ids before the switch
   */
  public record Pinning(List<Pin> pins, Set<TableId> kept, Map<TableId, Long> seen) {}

  /**
   * One such table.
   *
   * @param source production's table at the base, whose rows these are
   * @param fingerprint names that table with its rows on all shards
   * @param own all the writes that the branch is to have over them
   */
  public record Pin(Table source, long fingerprint, List<Bytes> rows, List<RowChange> own) {}
}
