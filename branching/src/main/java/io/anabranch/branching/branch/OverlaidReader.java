package io.anabranch.branching.branch;

import com.google.common.collect.Iterables;
import io.anabranch.base.Bytes;
import io.anabranch.branching.read.PlacedReader;
import io.anabranch.branching.read.Trees;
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
import io.anabranch.store.FreezeId;
import io.anabranch.store.StoreReader;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a branch's table: its own rows over production's. It lasts for one task of the loop, or one
 * snapshot.
 */
final class OverlaidReader implements TableReader {
  private final Table table;
  private final PlacedReader own;
  private final boolean hasOwnRows;
  private final boolean hidesRows;
  private final HoldTree.Reader hidden;
  private final @Nullable Predicate<Bytes> rekeyed;
  private final BaseTable base;
  private final PlacedReader baseRows;
  private final Trees trees;
  private final boolean hidesOwnKeys;
  private final RowIdentity identity;
  private final Function<Bytes, Optional<Bytes>> identities;

  /**
   * Opens a table.
   *
   * @param freeze the one that the production rows are of, if any
   * @param rekeyed tells the source keys of the hidden rows, if the overlay's identities cannot be
   *     had from these rows
   */
  OverlaidReader(
      TableId table,
      Overlay overlay,
      BaseTable base,
      Trees trees,
      @Nullable FreezeId freeze,
      StoreReader store,
      @Nullable Predicate<Bytes> rekeyed) {
    this.rekeyed = rekeyed;
    own = PlacedReader.of(overlay.rows(), table, store);
    hasOwnRows = store.tree(overlay.rows().placement(table).rows(), null).count() > 0;
    hidden = new HoldTree(overlay.hidden(table), freeze).open(store);
    hidesRows = hidden.mayHold();
    this.base = base;
    this.trees = trees;
    this.table = overlay.rows().schema().table(table);
    baseRows = base.reader(this.table, trees);
    identity = overlay.identity(table, base);
    hidesOwnKeys = identity.isOwnKey();
    identities = hidesRows ? identity.ofSource(base, trees) : _ -> Optional.empty();
  }

  /** Opens a table as the branch shows it. */
  OverlaidReader(Branch branch, TableId table, BaseTable base, StoreReader store) {
    this(table, branch.overlay(), base, branch.baseTrees(store), branch.freeze(), store, null);
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    Bytes row = hasOwnRows ? own.get(key) : null;
    return row != null ? row : productionRow(key);
  }

  @Override
  public Bytes sourceOf(Bytes key, boolean found) {
    if (!found || hidesOwnKeys || (hasOwnRows && own.get(key) != null)) {
      return found ? RowChange.FOUND : Bytes.EMPTY;
    }
    return base.sourceKeys(key, trees).stream()
        .findFirst()
        .flatMap(hidesRows ? identities : identity.ofSource(base, trees))
        .map(identity::sourceOf)
        .orElse(RowChange.FOUND);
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

  /** Returns the key on the branch of one of production's rows, unless it cannot be converted. */
  Optional<Bytes> keyOf(Bytes sourceRow) {
    return RowIdentity.keysBy(base.mapping()).apply(sourceRow);
  }

  Optional<Bytes> identityOf(Bytes sourceKey) {
    return identity.ofSource(base, trees).apply(sourceKey);
  }

  /** Returns whether the branch has replaced or deleted the row with an identity. */
  boolean holds(Bytes rowIdentity) {
    return hidesRows && hidden.get(rowIdentity) != null;
  }

  @Override
  public boolean keysCanMove() {
    return !hidesOwnKeys;
  }

  /** Returns production's row with this key, unless the branch has replaced or deleted it. */
  @Nullable Bytes productionRow(Bytes key) {
    return isHidden(key) ? null : baseRows.get(key);
  }

  @Override
  public RowCursor scan(KeyRange range, boolean reverse) {
    RowCursor rows = baseRows.scan(range, reverse);
    if (hidesRows && hidesOwnKeys) {
      JoinedCursor joined = new JoinedCursor(hidden.scan(range, reverse), rows, reverse);
      rows = new MappedCursor(joined, _ -> joined.left() == null ? joined.right() : null);
    } else if (hidesRows) {
      rows = new MappedCursor(rows, row -> isHidden(row.key()) ? null : row.value());
    }
    return hasOwnRows ? new JoinedCursor(own.scan(range, reverse), rows, reverse) : rows;
  }

  @Override
  public RowCursor scanIndex(IndexId index, KeyRange range, boolean reverse) {
    PlacedReader indexed =
        base.interim() == null
            ? baseRows
            : base.withIndex(index, trees)
                .orElseThrow(StatementRequests::indexUnfinished)
                .ownReader(table, trees);
    if (!hasOwnRows) {
      return indexed.scanIndex(index, range, reverse, key -> !isHidden(key));
    }
    return new JoinedCursor(
        own.scanIndex(index, range, reverse),
        indexed.scanIndex(index, range, reverse, this::showsProductionAt),
        reverse);
  }

  /** Returns whether a production row with this key would show. */
  boolean showsProductionAt(Bytes key) {
    return !isHidden(key) && own.get(key) == null;
  }

  boolean hidesSource(Bytes sourceKey) {
    return rekeyed != null
        ? rekeyed.test(sourceKey)
        : identities.apply(sourceKey).map(hidden::get).isPresent();
  }

  private boolean isHidden(Bytes key) {
    if (!hidesRows) {
      return false;
    }
    if (hidesOwnKeys) {
      return hidden.get(key) != null;
    }
    List<Bytes> sources = base.sourceKeys(key, trees);
    return !sources.isEmpty() && hidesSource(sources.getFirst());
  }
}
