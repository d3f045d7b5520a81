package io.anabranch.shard.exec;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.MappedCursor;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Table;
import io.anabranch.shard.role.TableReader;
import io.anabranch.shard.staging.Section;
import io.anabranch.shard.staging.StagedRows;
import io.anabranch.shard.txn.WriteSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A table without the rows that a transaction has written under an earlier key. On a branch with a
 * key of its own, the feed may move a row that is locked.
 */
final class UnmovedRows implements TableReader {
  private final TableReader below;
  private final Table table;
  private final RowCodec codec;
  private final Set<Bytes> sources = new HashSet<>();
  private final @Nullable StagedRows staged;

  UnmovedRows(
      TableReader below,
      Table table,
      Collection<WriteSet.Write> writes,
      @Nullable StagedRows staged) {
    this.below = below;
    this.table = table;
    this.staged = staged;
    codec = new RowCodec(table.layout());
    writes.stream()
        .map(write -> write.change().source())
        .filter(RowChange::namesRow)
        .forEach(sources::add);
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    Bytes row = below.get(key);
    return row == null || hasMoved(key) ? null : row;
  }

  @Override
  public RowCursor scan(KeyRange range, boolean reverse) {
    return new MappedCursor(
        below.scan(range, reverse), row -> hasMoved(row.key()) ? null : row.value());
  }

  @Override
  public RowCursor scanIndex(IndexId index, KeyRange range, boolean reverse) {
    return new MappedCursor(
        below.scanIndex(index, range, reverse),
        entry -> {
          Bytes row = entry.value();
          return hasMoved(codec.key(row)) ? null : row;
        });
  }

  private boolean hasMoved(Bytes key) {
    if (staged != null && staged.write(table.id(), key) != null) {
      return false;
    }
    Bytes source = below.sourceOf(key, true);
    var locks = new Section(Section.Kind.UNIQUE_VALUES, table.primaryKey().id().value());
    return source != null
        && (sources.contains(source) || (staged != null && staged.locks(locks, source)));
  }
}
