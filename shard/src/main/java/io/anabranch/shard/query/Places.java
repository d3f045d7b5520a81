package io.anabranch.shard.query;

import com.google.common.base.Suppliers;
import io.anabranch.base.Bytes;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.Translator;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.IndexId;
import io.anabranch.protocol.sql.Rivals;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Says where a way through a table meets a row. It is for one thread at a time. */
final class Places {
  private final RowCodec codec;
  private final Supplier<TableRules> rules;
  private final @Nullable Supplier<Translator> translator;

  Places(CompiledPlan plan) {
    codec = plan.codec();
    rules = Suppliers.memoize(() -> new TableRules(plan.table()));
    RowMapping mapping = plan.translation();
    translator = mapping == null ? null : Suppliers.memoize(() -> new Translator(mapping));
  }

  /** Returns the row's entry or key, or null if the way's ranges do not hold it. */
  @Nullable Bytes on(Rivals.Way way, Bytes row) {
    IndexId index = way.index();
    Bytes key = codec.key(row);
    Bytes place = index == null ? key : rules.get().placeIn(index, key, inTable(row));
    return place != null && holds(way.ranges(), place) ? place : null;
  }

  private Bytes inTable(Bytes row) {
    return translator == null ? row : translator.get().translate(row).row();
  }

  /** Returns a transaction's own writes as another way meets them. */
  OwnRows on(Rivals.Way way, OwnRows own) {
    NavigableMap<Bytes, Bytes> rows = new TreeMap<>();
    for (Bytes row : own.rows().values()) {
      Bytes place = on(way, row);
      if (place != null) {
        rows.put(place, row);
      }
    }
    return new OwnRows(own.written(), rows);
  }

  private static boolean holds(List<KeyRange> ranges, Bytes place) {
    int found =
        Collections.binarySearch(
            ranges, new KeyRange(place, null), (a, b) -> a.from().compareTo(b.from()));
    int last = found >= 0 ? found : -found - 2;
    if (last < 0) {
      return false;
    }
    Bytes end = ranges.get(last).to();
    return end == null || place.compareTo(end) < 0;
  }
}
