package io.anabranch.branching.branch;

import static java.util.stream.Collectors.toSet;

import io.anabranch.model.change.KeptMerge;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.KeylessUpdate;
import io.anabranch.protocol.OwnWriteRequests.Backfill;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The updates behind a branch's own rows. Those that set a column which the branch adds or retypes,
 * before or after the update, are backfills. They are part of the {@link Overlay}, so they are
 * replicated and discarded with the rows.
 */
public record Backfills(List<KeylessUpdate> updates) {
  static final Backfills NONE = new Backfills(List.of());

  /** Adds updates. A table that the branch created has no rows in production to be filled. */
  public Backfills with(List<KeylessUpdate> more, SchemaChange edits) {
    List<KeylessUpdate> all = new ArrayList<>(updates);
    for (KeylessUpdate update : more) {
      boolean created =
          edits.find(update.table()).filter(TableChange.Created.class::isInstance).isPresent();
      if ((update.isCopy() || !created) && update.addsTo(all)) {
        all.add(update);
      }
    }
    return new Backfills(List.copyOf(all));
  }

  /** Leaves out the updates of some tables. */
  Backfills without(Set<TableId> tables) {
    return new Backfills(
        updates.stream().filter(update -> !tables.contains(update.table())).toList());
  }

  /**
   * Returns those that a merge of the edits would lose. An update by key is more often a test's
   * write, so it counts only where the merge destroys values that it may have been filled from.
   */
  public List<Backfill> lostByMerging(SchemaChange edits, Schema present) {
    List<Backfill> lost = lostCopies(edits, present);
    for (KeylessUpdate update : updates) {
      if (edits.find(update.table()).orElse(null) instanceof TableChange.Altered altered) {
        Set<ColumnId> edited = editedColumns(edits, update.table());
        List<String> names =
            altered.after().columns().stream()
                .filter(column ->
                    edited.contains(column.id())
                        && update.columns().contains(column.id())
                        && (!update.isByKey() || destroysOthers(edits, column.id())))
                .map(Column::name)
                .toList();
        if (!names.isEmpty()) {
          lost.add(
              new Backfill(
                  altered.after().name(), names, update.asUsing(), update.isByKey(), null));
        }
      }
    }
    return lost;
  }

  /** Returns the copies whose rows a merge would leave behind, while it destroys their source. */
  private List<Backfill> lostCopies(SchemaChange edits, Schema present) {
    List<Backfill> lost = new ArrayList<>();
    for (SchemaChange edit : edits.byTable().values()) {
      Table source =
          switch (edit.tables().getFirst()) {
            case TableChange.Created(Table after) -> after;
            case TableChange.Altered altered -> altered.before();
            case TableChange.Dropped(Table before) -> before;
          };
      updates.stream()
          .filter(update -> update.copies(source.id()) && KeptMerge.destroysValues(edit))
          .flatMap(update -> present.findTable(update.table()).stream())
          .forEach(
              table -> lost.add(new Backfill(table.name(), List.of(), null, false, source.name())));
    }
    return lost;
  }

  private static boolean destroysOthers(SchemaChange edits, ColumnId filled) {
    return KeptMerge.destroyedColumns(edits).anyMatch(column -> !column.id().equals(filled));
  }

  /**
   * Follows a switch of the branch's schema.
   *
   * @param before the branch's edits to production before the switch
   * @param after its edits after it
   */
  Backfills across(SchemaChange change, SchemaChange before, SchemaChange after) {
    List<KeylessUpdate> kept = new ArrayList<>();
    for (KeylessUpdate update : updates) {
      if (update.isCopy()) {
        if (change.find(update.table()).filter(TableChange.Dropped.class::isInstance).isEmpty()) {
          kept.add(update);
        }
        continue;
      }
      Set<ColumnId> wasEdited = editedColumns(before, update.table());
      Set<ColumnId> columns =
          switch (change.find(update.table()).orElse(null)) {
            case null -> new HashSet<>(update.columns());
            case TableChange.Altered altered -> heirs(update.columns(), wasEdited, altered);
            case TableChange.Dropped _, TableChange.Created _ -> new HashSet<>();
          };
      // An edit that production now has leaves nothing to fill.
      wasEdited.removeAll(editedColumns(after, update.table()));
      columns.removeAll(wasEdited);
      if (!columns.isEmpty()) {
        kept.add(update.withColumns(columns));
      }
    }
    return new Backfills(List.copyOf(kept));
  }

  /**
   * Returns the columns that hold an update's values after an edit. A backfilled column passes them
   * to any column that is computed from it, and loses them to a USING that does not read it.
   */
  private static Set<ColumnId> heirs(
      Set<ColumnId> updated, Set<ColumnId> edited, TableChange.Altered change) {
    Set<ColumnId> backfilled = updated.stream().filter(edited::contains).collect(toSet());
    Set<ColumnId> heirs = new HashSet<>();
    change
        .rows()
        .valuesById()
        .forEach((column, value) -> {
          Set<ColumnId> read = Exprs.columns(value);
          if ((updated.contains(column) && read.contains(column))
              || !Collections.disjoint(read, backfilled)) {
            heirs.add(column);
          }
        });
    return heirs;
  }

  /** Returns the columns of one of production's tables that the edits add, retype or rewrite. */
  private static Set<ColumnId> editedColumns(SchemaChange edits, TableId table) {
    Set<ColumnId> edited = new HashSet<>();
    if (edits.find(table).orElse(null) instanceof TableChange.Altered altered) {
      altered
          .rows()
          .valuesById()
          .forEach((column, value) -> {
            if (altered
                .before()
                .findColumn(column)
                .filter(old -> old.reference().equals(value))
                .isEmpty()) {
              edited.add(column);
            }
          });
    }
    return edited;
  }
}
