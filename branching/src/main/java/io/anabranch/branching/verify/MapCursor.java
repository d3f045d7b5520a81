package io.anabranch.branching.verify;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;

/** A cursor over rows in memory. */
final class MapCursor implements RowCursor {
  private final Iterator<Map.Entry<Bytes, Bytes>> rows;
  private Map.Entry<Bytes, Bytes> row = Map.entry(Bytes.EMPTY, Bytes.EMPTY);

  MapCursor(NavigableMap<Bytes, Bytes> map, KeyRange range) {
    rows =
        (range.to() == null ? map.tailMap(range.from()) : map.subMap(range.from(), range.to()))
            .entrySet()
            .iterator();
  }

  @Override
  public boolean next() {
    if (!rows.hasNext()) {
      return false;
    }
    row = rows.next();
    return true;
  }

  @Override
  public Bytes key() {
    return row.getKey();
  }

  @Override
  public Bytes value() {
    return row.getValue();
  }

  @Override
  public void close() {}
}
