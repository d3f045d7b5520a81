package io.anabranch.branching.read;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.store.TreeMisfit;
import io.anabranch.store.TreeReader;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The visible rows that an index lacks because they are its misfits, in the order of its entries.
 */
final class UnindexedRows implements RowCursor {
  private static final int MOST_MISFITS = 20_000;
  private static final int MOST_PASSED = 500_000;
  private static final long MOST_BYTES = 16 << 20;

  private final NavigableMap<Bytes, Bytes> keysByEntry = new TreeMap<>();
  private final Function<Bytes, @Nullable Bytes> rows;
  private final Index index;
  private final KeyRange range;
  private final boolean reverse;
  private int misfitsSeen;
  private int placed;
  private long bytes;
  private Map.@Nullable Entry<Bytes, Bytes> present;

  private UnindexedRows(
      Index index, Function<Bytes, @Nullable Bytes> rows, KeyRange range, boolean reverse) {
    this.index = index;
    this.rows = rows;
    this.range = range;
    this.reverse = reverse;
  }

  /** Finds those in a range, among the rows that a function gives by key. */
  static UnindexedRows of(
      Table table,
      Index index,
      TreeReader entries,
      Function<Bytes, @Nullable Bytes> rows,
      KeyRange range,
      boolean reverse) {
    var found = new UnindexedRows(index, rows, range, reverse);
    var encoder = new EntryEncoder(table.layout(), index.parts(), index.predicate());
    entries.misfits(misfit -> found.add(misfit, encoder));
    return found;
  }

  /**
   * Always asks for more. A duplicate of a unique value has its entry, but others may follow it.
   */
  private boolean add(TreeMisfit misfit, EntryEncoder encoder) {
    Bytes row = misfit.state() == SqlState.UNIQUE_VIOLATION ? null : rows.apply(misfit.key());
    Bytes entry = row == null ? null : encoder.placeOfMisfit(misfit.key(), row);
    placed += entry == null ? 0 : 1;
    if (entry != null
        && entry.compareTo(range.from()) >= 0
        && (range.to() == null || entry.compareTo(range.to()) < 0)) {
      keysByEntry.put(entry, misfit.key());
      bytes += entry.length();
    }
    if (++misfitsSeen > MOST_PASSED || placed > MOST_MISFITS || bytes > MOST_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "index \"%s\" lacks too many of production's rows".formatted(index.name()),
          null,
          "Drop the index, or fix the rows that `anabranch branch misfits` lists.");
    }
    return true;
  }

  @Override
  public boolean next() {
    present = reverse ? keysByEntry.pollLastEntry() : keysByEntry.pollFirstEntry();
    return present != null;
  }

  @Override
  public Bytes key() {
    return Objects.requireNonNull(present).getKey();
  }

  @Override
  public Bytes value() {
    return Objects.requireNonNull(rows.apply(Objects.requireNonNull(present).getValue()));
  }

  @Override
  public void close() {}
}
