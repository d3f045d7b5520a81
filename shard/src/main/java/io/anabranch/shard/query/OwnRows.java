package io.anabranch.shard.query;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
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

  /** Returns whether a read may meet any of the rows at these primary keys. */
  public static boolean meets(
      NavigableMap<Bytes, ?> written, Operation.Source source, Arguments arguments) {
    return !written.isEmpty()
        && (source.index() != null
            || arguments.keys().stream().anyMatch(written::containsKey)
            || arguments.ranges().stream().anyMatch(range -> !within(written, range).isEmpty()));
  }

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
