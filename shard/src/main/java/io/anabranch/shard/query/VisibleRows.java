package io.anabranch.shard.query;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.IndexId;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Rivals;
import io.anabranch.shard.role.TableReader;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** The committed rows at some keys or in some ranges, with a transaction's own writes merged in. */
final class VisibleRows implements ScannedRows {
  private final TableReader table;
  private final Rivals.Way way;
  private final RowCodec codec;
  private final OwnRows own;
  private final long expected;
  private final boolean hasWritten;
  private final Iterator<Bytes> keys;
  private final Iterator<KeyRange> ranges;
  private @Nullable RowCursor committed;
  private boolean mustAdvance;
  private boolean committedAhead;
  private Iterator<Map.Entry<Bytes, Bytes>> ownInRange = Collections.emptyIterator();
  private Map.@Nullable Entry<Bytes, Bytes> ownAhead;

  VisibleRows(
      TableReader table,
      RowCodec codec,
      Rivals.Way way,
      List<Bytes> keys,
      OwnRows own,
      long limit) {
    this.table = table;
    this.way = way;
    this.codec = codec;
    this.own = own;
    this.expected = limit == Arguments.NO_LIMIT ? Long.MAX_VALUE : limit;
    this.hasWritten = !own.written().isEmpty() || !own.rows().isEmpty();
    this.keys = (way.reverse() ? keys.reversed() : keys).iterator();
    this.ranges = (way.reverse() ? way.ranges().reversed() : way.ranges()).iterator();
  }

  @Override
  public boolean showNext(RowIntake intake) {
    return show(intake);
  }

  /** Shows the next rows for as long as the reader wants. Returns false if the rows ran out. */
  boolean show(RowCursor.Reader reader) {
    while (committed == null && keys.hasNext()) {
      Bytes key = keys.next();
      Bytes row = own.written().contains(key) ? own.rows().get(key) : table.get(key);
      if (row != null && !reader.read(row.array(), 0, row.length())) {
        return true;
      }
    }
    while (committed == null
        || !(hasWritten ? showWithOwn(committed, reader) : committed.showNext(reader))) {
      if (!ranges.hasNext()) {
        return false;
      }
      open(ranges.next());
    }
    return true;
  }

  @Override
  public void close() {
    if (committed != null) {
      committed.close();
      committed = null;
    }
  }

  private void open(KeyRange range) {
    close();
    IndexId index = way.index();
    RowCursor cursor =
        index == null
            ? table.scan(range, way.reverse())
            : table.scanIndex(index, range, way.reverse());
    cursor.expect(expected);
    committed = cursor;
    mustAdvance = true;
    NavigableMap<Bytes, Bytes> rows = OwnRows.within(own.rows(), range);
    ownInRange = (way.reverse() ? rows.descendingMap() : rows).entrySet().iterator();
    ownAhead = ownInRange.hasNext() ? ownInRange.next() : null;
  }

  private boolean showWithOwn(RowCursor cursor, RowCursor.Reader reader) {
    for (Bytes row = nextWithOwn(cursor); row != null; row = nextWithOwn(cursor)) {
      if (!reader.read(row.array(), 0, row.length())) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Bytes nextWithOwn(RowCursor cursor) {
    if (mustAdvance) {
      committedAhead = advance(cursor);
      mustAdvance = false;
    }
    Map.Entry<Bytes, Bytes> mine = ownAhead;
    if (mine != null
        && (!committedAhead || (mine.getKey().compareTo(cursor.key()) < 0) != way.reverse())) {
      ownAhead = ownInRange.hasNext() ? ownInRange.next() : null;
      return mine.getValue();
    }
    mustAdvance = committedAhead;
    return committedAhead ? cursor.value() : null;
  }

  private boolean advance(RowCursor cursor) {
    while (cursor.next()) {
      if (!own.written().contains(way.index() == null ? cursor.key() : codec.key(cursor.value()))) {
        return true;
      }
    }
    return false;
  }
}
