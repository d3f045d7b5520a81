package io.anabranch.shard.query;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.Set;

/**
 * A copy of a transaction's own writes, as far as one scan can meet them.
 *
 * @param written the primary keys whose committed rows the scan must not show
 * @param rows the rows to show instead, by their key in the scanned tree
 */
public record OwnRows(Set<Bytes> written, NavigableMap<Bytes, Bytes> rows) {
  public static final OwnRows NONE = new OwnRows(Set.of(), Collections.emptyNavigableMap());

  /** Returns the part of a sorted map that lies in a range. */
  public static <V> NavigableMap<Bytes, V> within(NavigableMap<Bytes, V> map, KeyRange range) {
    Bytes to = range.to();
    if (to == null) {
      return map.tailMap(range.from(), true);
    }
    return to.compareTo(range.from()) <= 0
        ? Collections.emptyNavigableMap()
        : map.subMap(range.from(), true, to, false);
  }
}
