package io.anabranch.branching.branch;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import io.anabranch.base.Bytes;
import io.anabranch.branching.read.PlacedReader;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.row.JoinedCursor;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.MappedCursor;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeReader;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a branch's table: its own rows over production's. It lasts for one task of the loop, or one
 * snapshot.
 */
final class OverlaidReader implements TableReader {
  private static final int FEW_HIDDEN_KEYS = 64;

  private final Table table;
  private final PlacedReader own;
  private final boolean hasOwnRows;
  private final long hiddenKeys;
  private final Supplier<Boolean> hasMisfits = Suppliers.memoize(this::findMisfits);
  private final TreeReader hidden;
  private final BaseTable base;
  private final PlacedReader baseRows;
  private final Trees trees;

  OverlaidReader(TableId table, Overlay overlay, BaseTable base, Trees trees, StoreReader store) {
    own = PlacedReader.of(overlay.rows(), table, store);
    hasOwnRows = store.tree(overlay.rows().placement(table).rows(), null).count() > 0;
    hidden = store.tree(overlay.hidden(table), null);
    hiddenKeys = hidden.count();
    this.base = base;
    this.trees = trees;
    this.table = overlay.rows().schema().table(table);
    baseRows = base.reader(this.table, trees);
  }

  /** Shows the same rows of production's as another reader, as they are stored. */
  private OverlaidReader(OverlaidReader translating) {
    table = translating.table;
    own = translating.own;
    hasOwnRows = translating.hasOwnRows;
    hidden = translating.hidden;
    hiddenKeys = translating.hiddenKeys;
    trees = translating.trees;
    base = translating.base.untranslated();
    baseRows = base.reader(table, trees);
  }

  /** Opens a table as the branch shows it. */
  OverlaidReader(Branch branch, TableId table, BaseTable base, StoreReader store) {
    this(table, branch.overlay(), base, branch.baseTrees(store), store);
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    Bytes row = hasOwnRows ? own.get(key) : null;
    return row != null ? row : productionRow(key);
  }

  @Override
  public @Nullable Untranslated untranslated() {
    RowMapping projection = base.projection();
    // Only its translation tells that a row is set aside, and a finished copy has another layout.
    return projection == null
            || hasOwnRows
            || base.target().filter(BaseTable::storesRows).isPresent()
            || hasMisfits.get()
        ? null
        : new Untranslated(new OverlaidReader(this), projection);
  }

  @Override
  public Bytes sourceOf(boolean found) {
    return found ? RowChange.FOUND : Bytes.EMPTY;
  }

  @Override
  public boolean isFed(Bytes key) {
    return !hasOwnRows || own.get(key) == null;
  }

  /** Returns the key in production of the row that has, or would have, this key on the branch. */
  @Nullable Bytes sourceKey(Bytes key) {
    return Iterables.getFirst(base.sourceKeys(key, trees), null);
  }

  @Nullable Bytes sourceRow(Bytes sourceKey) {
    return trees.open(base.sourceRows()).get(sourceKey);
  }

  /** Returns production's row with this key, unless the branch has replaced or deleted it. */
  @Nullable Bytes productionRow(Bytes key) {
    return isHidden(key) ? null : baseRows.get(key);
  }

  @Override
  public RowCursor scan(KeyRange range, boolean reverse) {
    RowCursor rows = baseRows.scan(range, reverse);
    if (hiddenKeys > 0) {
      JoinedCursor joined = new JoinedCursor(hidden.scan(range, reverse), rows, reverse);
      rows = new MappedCursor(joined, _ -> joined.left() == null ? joined.right() : null);
    }
    return hasOwnRows ? new JoinedCursor(own.scan(range, reverse), rows, reverse) : rows;
  }

  @Override
  public RowCursor scanIndex(IndexId index, KeyRange range, boolean reverse) {
    PlacedReader indexed = baseWith(index).orElseThrow(StatementRequests::indexUnfinished);
    Predicate<Bytes> shows = hasOwnRows ? this::showsProductionAt : key -> !isHidden(key);
    Optional<RowCursor> unindexed = indexed.scanUnindexed(index, range, reverse, shows);
    RowCursor rows = indexed.scanIndex(index, range, reverse, shows);
    if (unindexed.isPresent()) {
      rows = new JoinedCursor(unindexed.get(), rows, reverse);
    }
    return hasOwnRows
        ? new JoinedCursor(own.scanIndex(index, range, reverse), rows, reverse)
        : rows;
  }

  private Optional<PlacedReader> baseWith(IndexId index) {
    return base.interim() == null
        ? Optional.of(baseRows)
        : base.withIndex(index, trees).map(indexed -> indexed.ownReader(table, trees));
  }

  @Override
  public OptionalLong estimateRows(@Nullable IndexId index, List<KeyRange> ranges) {
    OptionalLong fed =
        (index == null ? Optional.of(baseRows) : baseWith(index))
            .map(rows -> rows.estimateRows(index, ranges))
            .orElse(OptionalLong.empty());
    OptionalLong written = hasOwnRows ? own.estimateRows(index, ranges) : OptionalLong.of(0);
    return fed.isPresent() && written.isPresent()
        ? OptionalLong.of(fed.getAsLong() + written.getAsLong())
        : OptionalLong.empty();
  }

  @Override
  public boolean seeksSlowly() {
    return hiddenKeys > FEW_HIDDEN_KEYS || hasMisfits.get();
  }

  /** Returns whether a production row with this key would show. */
  boolean showsProductionAt(Bytes key) {
    return !isHidden(key) && own.get(key) == null;
  }

  private boolean isHidden(Bytes key) {
    return hiddenKeys > 0 && hidden.get(key) != null;
  }

  private boolean findMisfits() {
    return base.misfits(table, trees).any();
  }
}
