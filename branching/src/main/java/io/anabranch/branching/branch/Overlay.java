package io.anabranch.branching.branch;

import com.google.common.collect.Maps;
import io.anabranch.base.Bytes;
import io.anabranch.branching.legacy.NotedUpdates;
import io.anabranch.branching.legacy.OldRules;
import io.anabranch.branching.legacy.RowIdentity;
import io.anabranch.branching.placement.ForestDraft;
import io.anabranch.branching.placement.Tables;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.HistoryRequests.Pin;
import io.anabranch.protocol.HistoryRequests.Pinning;
import io.anabranch.store.Batch;
import io.anabranch.store.RootEditor;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A branch's own writes.
 *
 * @param rows the rows written on the branch, in tables like any other
 * @param hidden the {@link HiddenKeys} of each table
 * @param noted what an earlier release noted of those writes, which is read at the upgrade
 * @param identities only for the {@link OldRules}
 * @param pins null if there are none
 */
public record Overlay(
    Tables rows,
    Map<TableId, TreeId> hidden,
    @Nullable NotedUpdates noted,
    @Nullable Map<TableId, RowIdentity> identities,
    @Nullable Map<TableId, Pinned> pins) {
  /** Production's rows of a migration tool's table, as of the branch's base. They are not fed. */
  public record Pinned(Table source, TreeId rows, long fingerprint) {}

  public Map<TableId, Pinned> pinned() {
    return pins == null ? Map.of() : pins;
  }

  Overlay withPins(Map<TableId, Pinned> next) {
    return new Overlay(rows, hidden, noted, identities, next.isEmpty() ? null : Map.copyOf(next));
  }

  /** Returns this overlay with empty trees for the new pins and for the own rows over them. */
  Overlay repinned(ForestDraft draft, Pinning pinning) {
    Map<TableId, Pinned> next = new HashMap<>(Maps.filterKeys(pinned(), pinning.kept()::contains));
    for (Pin pin : pinning.pins()) {
      next.put(
          pin.source().id(),
          new Pinned(pin.source(), draft.root(pin.source().layout()), pin.fingerprint()));
    }
    return without(
            draft,
            pinning.pins().stream().map(pin -> pin.source().id()).collect(Collectors.toSet()))
        .withPins(next);
  }

  /** Writes the rows of the trees that {@link #repinned} made. */
  void fill(Batch batch, Pinning pinning) {
    for (Pin pin : pinning.pins()) {
      var codec = new RowCodec(pin.source().layout());
      TreeId tree = Objects.requireNonNull(pinned().get(pin.source().id())).rows();
      pin.rows().forEach(row -> batch.write(tree, codec.key(row), null, row));
      pin.own().forEach(change -> write(batch, change));
    }
  }

  void write(RootEditor batch, RowChange change) {
    HiddenKeys.add(batch, this, change, writeRow(batch, change));
  }

  /** Takes an insert back, so that its key shows production's row, unless it was written again. */
  void forget(RootEditor batch, RowChange insert) {
    TreeId tree = rows.placement(insert.table()).rows();
    Bytes own = batch.get(tree, insert.key());
    if (own != null && own.equals(insert.after())) {
      batch.write(tree, insert.key(), own, null);
      HiddenKeys.remove(batch, hidden(insert.table()), insert.key());
    }
  }

  /** Returns a number that changes with the writes to a table. */
  public long digest(TableId table, StoreReader store) {
    return 31 * store.tree(rows.placement(table).rows(), null).digest()
        + store.tree(hidden(table), null).digest();
  }

  static Overlay create(ForestDraft draft, Schema schema) {
    Map<TableId, TreeId> hidden = new HashMap<>();
    schema.tables().forEach(table -> hidden.put(table.id(), draft.root(HiddenKeys.LAYOUT)));
    return new Overlay(Tables.create(draft, schema), hidden, null, Map.of(), null);
  }

  Overlay shadow(ForestDraft draft, SchemaChange change, Rules rules) {
    Map<TableId, TreeId> next = new HashMap<>(hidden);
    for (TableChange table : change.tables()) {
      switch (table) {
        case TableChange.Created(Table after) ->
            next.put(after.id(), draft.root(HiddenKeys.LAYOUT));
        case TableChange.Dropped(Table before) -> next.remove(before.id());
        case TableChange.Altered(Table before, Table after, RowMapping mapping) -> {
          next.remove(before.id());
          boolean keepsKeys = mapping.keepsKey() || rules != Rules.BRANCH_KEYS;
          next.put(after.id(), keepsKeys ? hidden(before.id()) : draft.root(HiddenKeys.LAYOUT));
        }
      }
    }
    return new Overlay(rows.shadow(draft, change), next, null, Map.of(), null)
        .withPins(Maps.filterKeys(pinned(), next::containsKey));
  }

  /** Returns this overlay with the shadows of its rows as roots. */
  Overlay promote(ForestDraft draft) {
    return new Overlay(rows.promote(draft), hidden, noted, identities, pins);
  }

  public Overlay withHidden(TableId table, TreeId keys) {
    Map<TableId, TreeId> next = new HashMap<>(hidden);
    next.put(table, keys);
    return new Overlay(rows, next, noted, identities, pins);
  }

  public Overlay withIdentities(@Nullable Map<TableId, RowIdentity> next) {
    return new Overlay(rows, hidden, noted, next, pins);
  }

  /** Returns this overlay with none of the writes to some tables. */
  Overlay without(ForestDraft draft, Set<TableId> tables) {
    Map<TableId, TreeId> next = new HashMap<>(hidden);
    Tables left = rows;
    for (Table table : rows.schema().tables()) {
      if (tables.contains(table.id())) {
        next.put(table.id(), draft.root(HiddenKeys.LAYOUT));
        left = left.emptied(draft, table);
      }
    }
    return new Overlay(left, next, noted, identities, pins);
  }

  /** Applies a change to the own rows, and returns whether one of them had its key. */
  public boolean writeRow(RootEditor batch, RowChange change) {
    TreeId tree = rows.placement(change.table()).rows();
    Bytes before = batch.get(tree, change.key());
    if (before != null || change.after() != null) {
      batch.write(tree, change.key(), before, change.after());
    }
    return before != null;
  }

  Overlay withNotesOf(Overlay earlier) {
    return new Overlay(rows, hidden, earlier.noted, identities, pins);
  }

  public TreeId hidden(TableId table) {
    return Objects.requireNonNull(hidden.get(table), "unplaced table");
  }

  public Set<TreeId> trees() {
    Set<TreeId> trees = rows.trees();
    trees.addAll(hidden.values());
    pinned().values().forEach(pin -> trees.add(pin.rows()));
    return trees;
  }

  /** Counts a table's written keys. Up to 0.3.0, not every own row had a hidden key. */
  public long entries(TableId table, StoreReader store) {
    return Math.max(
        store.tree(rows.placement(table).rows(), null).count(),
        HiddenKeys.count(store.tree(hidden(table), null)));
  }
}
