package io.anabranch.branching.branch;

import io.anabranch.base.Bytes;
import io.anabranch.branching.placement.Placement;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.TableId;
import io.anabranch.store.Batch;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table that a branch has replaced or deleted, each under its {@link RowIdentity}.
 * Nothing else writes that tree.
 */
final class HiddenKeys {
  /** The production rows that a branch reads next, and how each gives its two identities. */
  record NewRows(TreeReader rows, RowMapping oldKey, RowMapping newKey) {}

  private final StoreReader store;
  private final TreeId tree;
  private final TreeId ownRows;
  private final RowIdentity identity;
  private final @Nullable BaseTable base;
  private final Trees trees;
  private final @Nullable Function<Bytes, Optional<Bytes>> ofRow;
  private final boolean followsFromOwnKey;

  HiddenKeys(Branch branch, TableId table, StoreReader store) {
    this.store = store;
    tree = branch.overlay().hidden(table);
    ownRows = branch.overlay().rows().placement(table).rows();
    base = branch.base().tables().get(table);
    identity = branch.overlay().identity(table, base);
    trees = branch.baseTrees(store);
    RowMapping fromRow = identity.fromRow();
    ofRow = fromRow == null ? null : RowIdentity.keysBy(fromRow);
    followsFromOwnKey = fromRow != null && fromRow.readsOnlyKey();
  }

  /**
   * Hides the row that a write replaces. The feed takes no locks, so production may have moved that
   * row since the statement found it, and only the before image still names it.
   *
   * @param wasOwn whether the branch had written the row before
   */
  void note(Batch batch, RowChange change, boolean wasOwn) {
    Bytes row = change.before() != null ? change.before() : change.after();
    if (identity.isOwnKey()) {
      hide(batch, change.key());
    } else if (ofRow != null
        && row != null
        && (followsFromOwnKey || (!wasOwn && change.before() != null))) {
      ofRow.apply(row).ifPresent(key -> hide(batch, key));
    } else if (base != null && (wasOwn ? change.after() == null : ofRow == null)) {
      // Deleting an own row must not uncover a row that arrived later under its key.
      base.sourceKeys(change.key(), trees).stream()
          .findFirst()
          .flatMap(identity.ofSource(base, trees))
          .ifPresent(key -> hide(batch, key));
    }
  }

  boolean any() {
    return keys().count() > 0;
  }

  /** Version 0.2.0 noted no keys in a table that production lacked. */
  boolean missOwnRows() {
    return keys().count() < store.tree(ownRows, null).count();
  }

  /** Gives each own row its hold, where its primary key says which row of production it is. */
  void addOwnRows(Batch batch, Placement own, RowIdentity next) {
    RowMapping fromRow = next.fromRow();
    if (!next.isOwnKey() && (fromRow == null || !fromRow.readsOnlyKey())) {
      return;
    }
    Function<Bytes, Optional<Bytes>> keys = fromRow == null ? null : RowIdentity.keysBy(fromRow);
    try (RowCursor rows = store.tree(own.rows(), null).scan(KeyRange.ALL, false)) {
      while (rows.next()) {
        (keys == null ? Optional.of(rows.key()) : keys.apply(rows.value()))
            .ifPresent(key -> hide(batch, key));
      }
    }
  }

  /**
   * Replaces the keys with those that the same rows have under another identity. It must have been
   * opened on a snapshot, since a large batch writes before it commits.
   */
  void carryOver(Batch batch, KeyChange change, @Nullable NewRows next) {
    try (RowCursor old = keys().scan(KeyRange.ALL, false)) {
      while (old.next()) {
        batch.write(tree, old.key(), old.value(), null);
      }
    }
    Consumer<Bytes> hide = key -> hide(batch, key);
    if (next != null && change.ofKey() == null && haveMoved(change, next)) {
      search(next.rows(), next.oldKey(), next.newKey(), hide);
    } else {
      translate(change, hide);
    }
  }

  /** Gives out the new keys, by the rows that the branch has been reading. */
  void translate(KeyChange change, Consumer<Bytes> newKeys) {
    RowMapping fromSource = identity.fromSource();
    RowMapping byRow = change.ofRow();
    RowMapping byKey = change.ofKey();
    if (byKey == null && byRow != null && fromSource != null && !identity.isOwnKey()) {
      search(sourceRows(), fromSource, byRow, newKeys);
      return;
    }
    Function<Bytes, Stream<Bytes>> viaRows = viaRows(byRow);
    Function<Bytes, Optional<Bytes>> viaKey = byKey == null ? _ -> Optional.empty() : viaKey(byKey);
    try (RowCursor old = keys().scan(KeyRange.ALL, false)) {
      while (old.next()) {
        // A key keeps no trailing zeros, so a row is the better witness.
        List<Bytes> found = viaRows.apply(old.key()).toList();
        found.forEach(newKeys);
        if (found.isEmpty()) {
          viaKey.apply(old.key()).ifPresent(newKeys);
        }
      }
    }
  }

  /** Returns whether the new rows may have a hidden row elsewhere than the old rows say. */
  private boolean haveMoved(KeyChange change, NewRows next) {
    if (change.ofRow() == null || !next.newKey().keepsKey() || !canLookUp()) {
      return true;
    }
    Function<Bytes, Stream<Bytes>> viaRows = viaRows(change.ofRow());
    Function<Bytes, Optional<Bytes>> oldKey = RowIdentity.keysBy(next.oldKey());
    try (RowCursor old = keys().scan(KeyRange.ALL, false)) {
      while (old.next()) {
        Optional<Bytes> wanted = Optional.of(old.key());
        if (viaRows
            .apply(old.key())
            .noneMatch(
                key -> Optional.ofNullable(next.rows().get(key)).flatMap(oldKey).equals(wanted))) {
          return true;
        }
      }
    }
    return false;
  }

  /** No tree is ordered by the old identity, so this reads the whole table. */
  private void search(
      TreeReader rows, RowMapping oldKey, RowMapping newKey, Consumer<Bytes> found) {
    Function<Bytes, Optional<Bytes>> oldKeys = RowIdentity.keysBy(oldKey);
    Function<Bytes, Optional<Bytes>> newKeys = RowIdentity.keysBy(newKey);
    TreeReader hidden = keys();

    try (RowCursor row = rows.scan(KeyRange.ALL, false)) {
      while (row.next()) {
        if (oldKeys.apply(row.value()).map(hidden::get).isPresent()) {
          newKeys.apply(row.value()).ifPresent(found);
        }
      }
    }
  }

  private boolean canLookUp() {
    return identity.fromSource() == null || identity.isOwnKey();
  }

  private Function<Bytes, Stream<Bytes>> viaRows(@Nullable RowMapping newKey) {
    BaseTable table = base;
    if (newKey == null || table == null || !canLookUp()) {
      return _ -> Stream.empty();
    }
    TreeReader rows = sourceRows();
    Function<Bytes, Optional<Bytes>> newKeys = RowIdentity.keysBy(newKey);
    return key ->
        (identity.fromSource() == null ? List.of(key) : table.sourceKeys(key, trees))
            .stream()
                .flatMap(source -> Optional.ofNullable(rows.get(source)).flatMap(newKeys).stream());
  }

  private static Function<Bytes, Optional<Bytes>> viaKey(RowMapping newKey) {
    RowCodec codec = new RowCodec(newKey.from());
    Function<Bytes, Optional<Bytes>> newKeys = RowIdentity.keysBy(newKey);
    return key -> newKeys.apply(codec.encode(codec.decodeKey(key)));
  }

  private TreeReader sourceRows() {
    return trees.open(Objects.requireNonNull(base).sourceRows());
  }

  private TreeReader keys() {
    return store.tree(tree, null);
  }

  void hide(Batch batch, Bytes key) {
    if (batch.get(tree, key) == null) {
      batch.write(tree, key, null, Bytes.EMPTY);
    }
  }
}
