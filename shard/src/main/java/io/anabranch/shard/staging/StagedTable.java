package io.anabranch.shard.staging;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.JoinedCursor;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.MappedCursor;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.TableId;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.role.TableReader;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A table with one transaction's staged writes on top. It does not matter how many of them the
 * table below has taken already. It is for one thread.
 */
public final class StagedTable implements TableReader {
  private final TableReader below;
  private final TableId table;
  private final StagedRows staged;
  private final Supplier<TableRules> rules;

  public StagedTable(
      TableReader below, TableId table, StagedRows staged, Supplier<TableRules> rules) {
    this.below = below;
    this.table = table;
    this.staged = staged;
    this.rules = rules;
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    RowVersion write = covering(staged.write(table, key));
    return write == null ? below.get(key) : write.after();
  }

  @Override
  public RowCursor scan(KeyRange range, boolean reverse) {
    RowCursor own = staged.scan(Section.rows(table), range, reverse);
    if (own == null) {
      return below.scan(range, reverse);
    }
    var both = new JoinedCursor(own, below.scan(range, reverse), reverse);
    return new MappedCursor(
        both,
        _ -> {
          Bytes stored = both.left();
          RowVersion write =
              stored == null ? null : covering(staged.write(table, both.key(), stored));
          return write == null ? both.right() : write.after();
        });
  }

  @Override
  public RowCursor scanIndex(IndexId index, KeyRange range, boolean reverse) {
    RowCursor untouched =
        new MappedCursor(
            below.scanIndex(index, range, reverse),
            entry -> {
              Bytes row = entry.value();
              return covering(staged.write(table, rules.get().key(row))) == null ? row : null;
            });
    RowCursor own = staged.scan(Section.entries(index), range, reverse);
    return own == null
        ? untouched
        : new JoinedCursor(new MappedCursor(own, entry -> rowOf(index, entry)), untouched, reverse);
  }

  @Override
  public OptionalLong estimateRows(@Nullable IndexId index, List<KeyRange> ranges) {
    return below.estimateRows(index, ranges);
  }

  @Override
  public @Nullable Bytes sourceOf(boolean found) {
    return below.sourceOf(found);
  }

  @Override
  public boolean isFed(Bytes key) {
    return covering(staged.write(table, key)) == null && below.isFed(key);
  }

  private static @Nullable RowVersion covering(@Nullable RowVersion write) {
    return write == null || write.isUndoneInsert() ? null : write;
  }

  /** An entry may be that of a version which was replaced or undone. */
  private @Nullable Bytes rowOf(IndexId index, RowCursor entry) {
    Bytes key = entry.value();
    RowVersion write = staged.write(table, key);
    Bytes row = write == null ? null : write.after();
    return row != null && entry.key().equals(rules.get().entry(index, key, row)) ? row : null;
  }

  /** A large delete that is draining hides every one of its rows. */
  @Override
  public boolean seeksSlowly() {
    return true;
  }
}
