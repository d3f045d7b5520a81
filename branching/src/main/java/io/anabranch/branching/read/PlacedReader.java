package io.anabranch.branching.read;

import io.anabranch.base.Bytes;
import io.anabranch.branching.placement.Placement;
import io.anabranch.branching.placement.Tables;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.row.RowLimits;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeReader;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a table from the trees of one placement. */
public final class PlacedReader implements TableReader {
  private final Table table;
  private final Placement placement;
  private final Trees trees;
  private final TreeReader rows;
  private final @Nullable Projection onRead;

  /** Reads rows as they are stored or, given a projection, through it. */
  public PlacedReader(
      Table table, Placement placement, Trees trees, @Nullable RowMapping projection) {
    this.table = table;
    this.placement = placement;
    this.trees = trees;
    rows = trees.open(placement.rows());
    onRead = projection == null ? null : new Projection(projection);
  }

  public static PlacedReader of(Tables tables, TableId table, StoreReader store) {
    Placement placement = tables.placement(table);
    return new PlacedReader(
        tables.schema().table(table), placement, Trees.live(store), placement.inPlace());
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    Bytes row = rows.get(key);
    return row == null || onRead == null ? row : onRead.of(row);
  }

  @Override
  public RowCursor scan(KeyRange range, boolean reverse) {
    return projected(rows.scan(range, reverse));
  }

  private RowCursor projected(RowCursor stored) {
    return onRead == null ? stored : onRead.of(stored);
  }

  @Override
  public RowCursor scanIndex(IndexId index, KeyRange range, boolean reverse) {
    return scanIndex(index, range, reverse, _ -> true);
  }

  /** Scans an index for the rows whose keys pass a test. */
  public RowCursor scanIndex(IndexId id, KeyRange range, boolean reverse, Predicate<Bytes> shows) {
    Index index = table.findIndex(id).orElseThrow();
    return projected(
        new IndexedRows(
            table, index, trees.open(placement.index(id)).scan(range, reverse), rows, shows));
  }

  @Override
  public OptionalLong estimateRows(@Nullable IndexId index, List<KeyRange> ranges) {
    if (index != null && !trees.isComplete(placement.index(index))) {
      return OptionalLong.empty();
    }
    TreeReader tree = index == null ? rows : trees.open(placement.index(index));
    return index != null && tree.misfitCount() > 0
        ? OptionalLong.empty()
        : OptionalLong.of(tree.estimate(ranges));
  }

  /** Scans for the rows that an index lacks, unless none of them can be in the range. */
  public Optional<RowCursor> scanUnindexed(
      IndexId id, KeyRange range, boolean reverse, Predicate<Bytes> shows) {
    Index index = table.findIndex(id).orElseThrow();
    TreeReader entries = trees.open(placement.index(id));
    if (entries.misfitCount() == 0
        || (range.from().length() < RowLimits.ENTRY_BYTES / 2
            && KeyCodec.forIndex(index.parts()).fixesAll(range))) {
      return Optional.empty();
    }
    return Optional.of(
        UnindexedRows.of(
            table, index, entries, key -> shows.test(key) ? get(key) : null, range, reverse));
  }
}
