package io.anabranch.model.change;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Converts between a change as clients see it and as production's shards make it, on tables that
 * may be {@link Hidden} or have hidden columns.
 */
public final class StoredChanges {
  private StoredChanges() {}

  /**
   * Returns a visible change as one that starts from the stored tables, and drops what they hide.
   *
   * @param stored the tables that are not stored just as they are seen, and maybe others
   */
  public static SchemaChange startingFrom(Map<TableId, Table> stored, SchemaChange change) {
    return change.withTables(
        change.tables().stream()
            .map(table -> {
              Table before = stored.get(table.id());
              return before == null
                  ? table
                  : switch (table) {
                    case TableChange.Created _ -> table;
                    case TableChange.Dropped _ -> new TableChange.Dropped(before);
                    case TableChange.Altered altered ->
                        new TableChange.Altered(
                            before, altered.after(), altered.rows().reading(before.layout()));
                  };
            })
            .toList());
  }

  /**
   * Returns a stored change as clients see it. A hidden value reads as in a row inserted just now.
   */
  public static SchemaChange visible(SchemaChange change) {
    return change.tables().stream()
            .noneMatch(table -> hidesAnything(table) || changesNothing(table))
        ? change
        : change.withTables(change.tables().stream().flatMap(StoredChanges::visible).toList());
  }

  private static boolean changesNothing(TableChange change) {
    return change instanceof TableChange.Altered altered && altered.changesNothing();
  }

  private static boolean hidesAnything(TableChange change) {
    return switch (change) {
      case TableChange.Created _ -> false;
      case TableChange.Dropped(Table before) -> hidesAnything(before);
      case TableChange.Altered altered ->
          hidesAnything(altered.before())
              || hidesAnything(altered.after())
              || Narrowings.areIn(altered);
    };
  }

  private static boolean hidesAnything(Table table) {
    return Hidden.is(table) || Hidden.hasExtras(table);
  }

  private static Stream<TableChange> visible(TableChange change) {
    return switch (change) {
      case TableChange.Created _ -> Stream.of(change);
      case TableChange.Dropped(Table before) ->
          Hidden.is(before)
              ? Stream.empty()
              : Stream.of(new TableChange.Dropped(Hidden.strip(before)));
      case TableChange.Altered altered when Hidden.is(altered.before()) ->
          Stream.of(new TableChange.Created(altered.after()));
      case TableChange.Altered altered when Hidden.is(altered.after()) ->
          Stream.of(new TableChange.Dropped(Hidden.strip(altered.before())));
      case TableChange.Altered altered ->
          Stream.<TableChange>of(visibleColumns(altered)).filter(shown -> !changesNothing(shown));
    };
  }

  /**
   * Returns a table's stored change without the hidden columns on either side, or its {@link
   * Narrowings}.
   */
  public static TableChange.Altered visibleColumns(TableChange.Altered stored) {
    TableChange.Altered change = Narrowings.plain(stored);
    if (!Hidden.hasExtras(change.before()) && !Hidden.hasExtras(change.after())) {
      return change;
    }
    Table before = Hidden.strip(change.before());
    Table after = Hidden.strip(change.after());
    Map<ColumnId, Expr> inserted = new HashMap<>();
    Hidden.columnsOf(change.before())
        .forEach(column -> inserted.put(column.id(), valueOnInsert(column)));
    List<Expr> values =
        change.rows().values().stream()
            .limit(after.columns().size())
            .map(value -> Exprs.substitute(value, inserted))
            .toList();
    return new TableChange.Altered(
        before, after, new RowMapping(before.layout(), after.layout(), values));
  }

  static Expr valueOnInsert(Column hidden) {
    return Objects.requireNonNullElse(hidden.defaultValue(), Exprs.constant(hidden.type(), null));
  }

  /** Restates the way back from a visible change for the stored rows. Hidden values are lost. */
  static RowMapping.Inverse stored(RowMapping.Inverse visible, TableChange.Altered change) {
    Map<ColumnId, Expr> values = visible.rows().valuesById();
    Set<ColumnId> lost = new HashSet<>(visible.lost());
    for (Column column : Hidden.columnsOf(change.before())) {
      values.put(column.id(), Exprs.constant(column.type(), null));
      lost.add(column.id());
    }
    return new RowMapping.Inverse(
        RowMapping.of(change.after().layout(), change.before().layout(), values), lost);
  }
}
