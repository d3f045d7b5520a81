package io.anabranch.branching.read;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.store.TreeReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives an index's entries with their rows, which a disk may read a batch at a time. */
final class IndexedRows implements RowCursor {
  private static final int MOST_KEYS = 32;

  private final Index index;
  private final KeyCodec codec;
  private final boolean clustered;
  private final RowCursor source;
  private final TreeReader rows;
  private final Predicate<Bytes> shows;
  private final List<Bytes> entries = new ArrayList<>();
  private final List<Bytes> keys = new ArrayList<>();
  private List<@Nullable Bytes> peeked = List.of();
  private long expected = 1;
  private int taken;
  private Bytes row = Bytes.EMPTY;

  /** Passes over the rows whose keys fail a test. */
  IndexedRows(Table table, Index index, RowCursor source, TreeReader rows, Predicate<Bytes> shows) {
    this.index = index;
    this.codec = KeyCodec.forIndex(index.parts());
    this.clustered = startsLikeKey(table, index);
    this.source = source;
    this.rows = rows;
    this.shows = shows;
  }

  /** Then neighbouring entries often have neighbouring rows, such as those of one account. */
  private static boolean startsLikeKey(Table table, Index index) {
    return index.parts().getFirst().value() instanceof Expr.ColumnRef(_, ColumnId column)
        && column.equals(table.primaryKey().columns().getFirst());
  }

  @Override
  public void expect(long count) {
    expected = count;
  }

  @Override
  public boolean next() {
    while (taken < keys.size() || readBatch()) {
      Bytes key = keys.get(taken);
      Bytes found = peeked.get(taken++);
      found = found != null ? found : rows.get(key);
      if (found != null) {
        row = found;
        return true;
      }
      // An index that a shadow keeps also has the rows that do not fit the shadow.
      if (!rows.isMisfit(key)) {
        throw new SqlException(
            SqlState.DATA_CORRUPTED,
            "index \"%s\" has an entry with no row".formatted(index.name()));
      }
    }
    return false;
  }

  private boolean readBatch() {
    int size = Math.clamp(Math.max(expected, 2L * keys.size()), 1, MOST_KEYS);
    entries.clear();
    keys.clear();
    taken = 0;
    while (keys.size() < size && source.next()) {
      Bytes entry = source.key();
      Bytes key = EntryEncoder.rowKey(codec, entry);
      if (shows.test(key)) {
        entries.add(entry);
        keys.add(key);
      }
    }
    peeked = keys.size() > 1 ? rows.peek(keys, clustered) : Collections.singletonList(null);
    return !keys.isEmpty();
  }

  @Override
  public Bytes key() {
    return entries.get(taken - 1);
  }

  @Override
  public Bytes value() {
    return row;
  }

  @Override
  public void close() {
    source.close();
  }
}
