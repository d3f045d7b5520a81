package io.anabranch.branching.branch;

import io.anabranch.branching.placement.ForestDraft;
import io.anabranch.branching.placement.Tables;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A branch's own writes.
 *
 * @param rows the rows written on the branch, in tables like any other
 * @param hidden for each table, the identities of the production rows that the branch replaced or
 *     deleted
 * @param noted the keyless updates among those writes, or null for none
 * @param identities of the tables whose two sides do not share the anchor's key. It is null in what
 *     0.2.0 stored, where each identity is the key of the production rows that the branch reads.
 */
public record Overlay(
    Tables rows,
    Map<TableId, TreeId> hidden,
    @Nullable Backfills noted,
    @Nullable Map<TableId, RowIdentity> identities) {

  static Overlay create(ForestDraft draft, Schema schema) {
    Map<TableId, TreeId> hidden = new HashMap<>();
    schema.tables().forEach(table -> hidden.put(table.id(), draft.root(HiddenKeys.LAYOUT)));
    return new Overlay(Tables.create(draft, schema), hidden, null, Map.of());
  }

  Overlay shadow(ForestDraft draft, SchemaChange change) {
    Map<TableId, TreeId> next = new HashMap<>(hidden);
    for (TableChange table : change.tables()) {
      switch (table) {
        case TableChange.Created(Table after) ->
            next.put(after.id(), draft.root(HiddenKeys.LAYOUT));
        case TableChange.Dropped(Table before) -> next.remove(before.id());
        case TableChange.Altered(Table before, Table after, RowMapping _) -> {
          next.remove(before.id());
          next.put(after.id(), hidden(before.id()));
        }
      }
    }
    return new Overlay(rows.shadow(draft, change), next, null, Map.of());
  }

  /** Returns this overlay with the shadows of its rows as roots. */
  Overlay promote(ForestDraft draft) {
    return new Overlay(rows.promote(draft), hidden, noted, identities);
  }

  /** Returns what a table's hidden keys are, given the production rows that it lies over. */
  public RowIdentity identity(TableId table, @Nullable BaseTable base) {
    if (identities != null) {
      return identities.getOrDefault(table, RowIdentity.SHARED_KEY);
    }
    return base == null || base.keepsKey() ? RowIdentity.SHARED_KEY : RowIdentity.SOURCE_KEY;
  }

  Overlay with(Map<TableId, RowIdentity> all) {
    Map<TableId, RowIdentity> unusual = new HashMap<>(all);
    unusual.values().removeIf(RowIdentity.SHARED_KEY::equals);
    return new Overlay(rows, hidden, noted, unusual);
  }

  Overlay withHidden(TableId table, TreeId keys) {
    Map<TableId, TreeId> next = new HashMap<>(hidden);
    next.put(table, keys);
    return new Overlay(rows, next, noted, identities);
  }

  Overlay withoutIdentities() {
    return new Overlay(rows, hidden, noted, null);
  }

  public Backfills backfills() {
    return noted == null ? Backfills.NONE : noted;
  }

  Overlay with(Backfills backfills) {
    return new Overlay(
        rows, hidden, backfills.equals(Backfills.NONE) ? null : backfills, identities);
  }

  public TreeId hidden(TableId table) {
    return Objects.requireNonNull(hidden.get(table), "unplaced table");
  }

  public Set<TreeId> trees() {
    Set<TreeId> trees = rows.trees();
    trees.addAll(hidden.values());
    return trees;
  }

  /**
   * Returns the size of a table's larger tree, which may have keys that do not count at present.
   */
  long entries(TableId table, StoreReader store) {
    return Math.max(
        store.tree(rows.placement(table).rows(), null).count(),
        store.tree(hidden(table), null).count());
  }
}
