package io.anabranch.model.change;

import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A merge that hides what it drops or rewrites, and so can be reverted.
 *
 * @param change what the shards do, from the tables as clients saw them before
 */
public record KeptMerge(SchemaChange change) {
  /**
   * Plans a merge.
   *
   * @param ids gives numbers never given before, for hidden columns
   * @param now and {@code seed} fix the defaults that dropped columns take in rows inserted later
   */
  public static KeptMerge of(SchemaChange visible, LongSupplier ids, Environment now, long seed) {
    return of(visible, List.of(), ids, now, seed);
  }

  /**
   * Does the same, and keeps the {@link ChildMarks} of some keys, also in tables that it leaves.
   */
  public static KeptMerge of(
      SchemaChange visible, List<Reference> marked, LongSupplier ids, Environment now, long seed) {
    List<ForeignKey> keys = marked.stream().map(Reference::key).toList();
    Stream<TableChange> children =
        marked.stream()
            .map(Reference::child)
            .distinct()
            .filter(child -> visible.find(child.id()).isEmpty())
            .map(TableChange.Altered::none);
    return new KeptMerge(
        visible.withTables(
            Stream.concat(visible.tables().stream(), children)
                .map(table ->
                    switch (table) {
                      case TableChange.Created _ -> table;
                      case TableChange.Dropped(Table before) ->
                          new TableChange.Altered(
                              before, Hidden.hide(before), RowMapping.identity(before.layout()));
                      case TableChange.Altered altered ->
                          KeptTable.keep(altered, keys, ids, now, seed);
                    })
                .toList()));
  }

  /** Returns its tables as the shards have them after it. */
  public Map<TableId, Table> storedTables() {
    Map<TableId, Table> tables = new HashMap<>();
    for (TableChange table : change.tables()) {
      switch (table) {
        case TableChange.Created(Table after) -> tables.put(after.id(), after);
        case TableChange.Altered altered -> tables.put(altered.id(), altered.after());
        case TableChange.Dropped _ -> throw new IllegalStateException("a kept merge drops nothing");
      }
    }
    return tables;
  }

  /** Returns what is still kept once later changes have taken some of its tables. */
  public KeptMerge without(Set<TableId> tables) {
    return new KeptMerge(
        change.withTables(
            change.tables().stream().filter(table -> !tables.contains(table.id())).toList()));
  }

  /** Returns whether its revert gives the rows of some table other keys. */
  public boolean changesKeys() {
    return keptTables().anyMatch(table -> !table.revert(Map.of()).rows().keepsKey());
  }

  /** Returns whether a change that clients see destroys values, which a kept merge then hides. */
  public static boolean destroysValues(SchemaChange visible) {
    return destroyedColumns(visible).findAny().isPresent();
  }

  /**
   * Returns the columns that a change drops or rewrites, with those of the tables that it drops.
   */
  public static Stream<Column> destroyedColumns(SchemaChange visible) {
    return visible.tables().stream()
        .flatMap(table ->
            switch (table) {
              case TableChange.Created _ -> Stream.empty();
              case TableChange.Dropped(Table before) -> before.columns().stream();
              case TableChange.Altered altered -> KeptTable.destroyed(altered).stream();
            });
  }

  /** Returns whether it holds the only copy of some values. */
  public boolean keepsValues() {
    return destroysValues(StoredChanges.visible(change));
  }

  public Set<TableId> createdTables() {
    return change.tables().stream()
        .filter(TableChange.Created.class::isInstance)
        .map(TableChange::id)
        .collect(Collectors.toSet());
  }

  /**
   * A column that the merge dropped or rewrote, so that later rows may need a value for it.
   *
   * @param present the table as clients see it now
   */
  public record Fillable(Table old, Column column, Table present) {}

  public List<Fillable> fillable() {
    return keptTables()
        .flatMap(table ->
            KeptTable.destroyed(table.merged()).stream()
                .map(column ->
                    new Fillable(table.merged().before(), column, table.merged().after())))
        .toList();
  }

  /**
   * Returns the stored change that brings the old schema back.
   *
   * @param fills for fillable columns, a pinned value over the present table
   * @param discardsNewData whether values that clients wrote to added columns may go
   */
  public SchemaChange revert(Map<ColumnId, Expr> fills, boolean discardsNewData) {
    List<TableChange> back = new ArrayList<>();
    for (TableChange table : change.tables()) {
      if (table instanceof TableChange.Created(Table created)) {
        back.add(new TableChange.Dropped(created));
      } else if (table instanceof TableChange.Altered altered) {
        back.add(
            Hidden.is(altered.after())
                ? shown(altered.after(), altered.before())
                : kept(altered).revert(fills));
      }
    }
    return new SchemaChange(back)
        .with(
            new Reversal(
                keptTables().map(KeptTable::merged).toList(),
                keptTables()
                    .flatMap(table ->
                        Stream.concat(
                            discardsNewData ? Stream.empty() : table.unwritten().stream(),
                            table.oldRules(fills)))
                    .toList()));
  }

  /** Returns the reasons of those requirements of its revert that discarding new data leaves. */
  public Set<String> reasonsOfOldRules() {
    return keptTables()
        .flatMap(table -> table.oldRules(Map.of()))
        .map(Reversal.Requirement::reason)
        .collect(Collectors.toSet());
  }

  /**
   * Returns the stored change that gives the revert up. Clients see none. It lists the tables that
   * hide nothing too, since the shards keep trees for them.
   */
  public SchemaChange finish() {
    return freeing(Hidden::strip);
  }

  /** Does the same, and leaves the overlap. */
  public SchemaChange lapse() {
    return freeing(Hidden::forGateways);
  }

  /** Returns its stored tables that still serve old code. */
  public List<Table> overlappingTables() {
    return change.tables().stream()
        .flatMap(table ->
            table instanceof TableChange.Altered altered && altered.after().overlap() != null
                ? Stream.of(altered.after())
                : Stream.empty())
        .toList();
  }

  /** Returns what is still kept after a {@link #lapse}. */
  public KeptMerge overlapAlone() {
    return new KeptMerge(
        new SchemaChange(
            overlappingTables().stream()
                .map(Hidden::forGateways)
                .<TableChange>map(table ->
                    new TableChange.Altered(
                        Hidden.strip(table), table, RowMapping.identity(table.layout())))
                .toList()));
  }

  private SchemaChange freeing(UnaryOperator<Table> left) {
    List<TableChange> tables = new ArrayList<>();
    for (TableChange table : change.tables()) {
      if (table instanceof TableChange.Altered altered) {
        Table stored = altered.after();
        Table shown = left.apply(stored);
        tables.add(
            Hidden.is(stored)
                ? new TableChange.Dropped(stored)
                : new TableChange.Altered(
                    stored, shown, RowMapping.identity(shown.layout()).reading(stored.layout())));
      }
    }
    return new SchemaChange(tables);
  }

  private static TableChange shown(Table hidden, Table dropped) {
    return new TableChange.Altered(hidden, dropped, RowMapping.identity(dropped.layout()));
  }

  private Stream<KeptTable> keptTables() {
    return change.tables().stream()
        .flatMap(table ->
            table instanceof TableChange.Altered altered && !Hidden.is(altered.after())
                ? Stream.of(kept(altered))
                : Stream.empty());
  }

  private static KeptTable kept(TableChange.Altered altered) {
    return new KeptTable(StoredChanges.visibleColumns(altered), altered.after());
  }
}
