package io.anabranch.shard.txn;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.IndexId;
import io.anabranch.shard.query.TableRules.UniqueValue;
import io.anabranch.shard.role.TableReader;
import org.jspecify.annotations.Nullable;

/**
 * Looks up committed rows. A bulk load mostly asks for keys in one gap between existing rows, so
 * one seek that finds the end of the gap answers for all of them. Seeks cost more than lookups, and
 * go on only while the gaps that they find get used.
 */
public final class CommittedRows {
  private static final int SEEK_COST = 8;
  private static final int MAX_CREDIT = 8 * SEEK_COST;

  private TableReader table;
  private @Nullable KeyRange gap;
  private @Nullable IndexId gapIndex;
  private KeyRange indexGap = KeyRange.ALL;
  private long appliedIndex = -1;
  private int credit;

  CommittedRows(TableReader table) {
    this.table = table;
  }

  TableReader table() {
    return table;
  }

  void expectManyNewKeys() {
    credit = 2 * SEEK_COST;
  }

  /** Starts a new task. A commit that was applied since the last may have filled the gap. */
  void readFrom(TableReader present, long presentIndex) {
    table = present;
    if (presentIndex != appliedIndex) {
      appliedIndex = presentIndex;
      gap = null;
      gapIndex = null;
    }
  }

  @Nullable Bytes get(Bytes key) {
    if (gap != null && contains(gap, key)) {
      credit = Math.min(MAX_CREDIT, credit + 1);
      return null;
    }

    if (credit < SEEK_COST || table.seeksSlowly()) {
      return table.get(key);
    }
    credit -= SEEK_COST;
    try (RowCursor rows = table.scan(new KeyRange(key, null), false)) {
      Bytes next = rows.next() ? rows.key() : null;
      gap = new KeyRange(key, next);
      return key.equals(next) ? rows.value() : null;
    }
  }

  /** Returns whether a row has a unique value. It is quickest for rising values of one index. */
  boolean has(UniqueValue value) {
    KeyRange entries = value.entries();
    if (!value.index().equals(gapIndex) || !encloses(indexGap, entries)) {
      KeyRange searched = table.seeksSlowly() ? entries : new KeyRange(entries.from(), null);
      try (RowCursor found = table.scanIndex(value.index(), searched, false)) {
        indexGap = found.next() ? new KeyRange(entries.from(), found.key()) : searched;
        gapIndex = value.index();
      }
    }
    return !encloses(indexGap, entries);
  }

  private static boolean encloses(KeyRange outer, KeyRange inner) {
    return inner.from().compareTo(outer.from()) >= 0
        && (outer.to() == null || (inner.to() != null && inner.to().compareTo(outer.to()) <= 0));
  }

  public static boolean contains(KeyRange range, Bytes key) {
    return key.compareTo(range.from()) >= 0
        && (range.to() == null || key.compareTo(range.to()) < 0);
  }
}
