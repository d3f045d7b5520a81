package io.anabranch.branching.written;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.KeylessUpdate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The columns that a branch has updated by no key, even in no row. Those that it also adds or
 * rewrites were filled.
 */
record Fills(List<KeylessUpdate> updates) {

  static final Fills NONE = new Fills(List.of());

  /** Adds updates. A table that the branch created has no rows in production to be filled. */
  Fills with(List<KeylessUpdate> more, SchemaChange edits) {
    List<KeylessUpdate> all = new ArrayList<>(updates);
    for (KeylessUpdate update : more) {
      boolean created =
          edits.find(update.table()).filter(TableChange.Created.class::isInstance).isPresent();
      if (!created && update.addsTo(all)) {
        all.add(update);
      }
    }
    return all.size() == updates.size() ? this : new Fills(List.copyOf(all));
  }

  /** Returns the updates of columns that the edits add or rewrite, with only those columns. */
  Stream<KeylessUpdate> of(SchemaChange edits) {
    return updates.stream()
        .map(update ->
            new KeylessUpdate(
                update.table(),
                Sets.intersection(update.columns(), editedColumns(edits, update.table())),
                update.asUsing()))
        .filter(update -> !update.columns().isEmpty());
  }

  Set<TableId> tables(SchemaChange edits) {
    return of(edits).map(KeylessUpdate::table).collect(toSet());
  }

  Fills without(Predicate<TableId> tables) {
    return new Fills(updates.stream().filter(update -> !tables.test(update.table())).toList());
  }

  /**
   * Follows a switch of the branch's schema.
   *
   * @param edits the branch's edits to production before the switch
   */
  Fills across(SchemaChange change, SchemaChange edits) {
    List<KeylessUpdate> kept = new ArrayList<>();
    for (KeylessUpdate update : updates) {
      Set<ColumnId> columns =
          switch (change.find(update.table()).orElse(null)) {
            case null -> update.columns();
            case TableChange.Altered altered ->
                heirs(update.columns(), editedColumns(edits, update.table()), altered);
            case TableChange.Dropped _, TableChange.Created _ -> Set.of();
          };
      if (!columns.isEmpty()) {
        kept.add(new KeylessUpdate(update.table(), columns, update.asUsing()));
      }
    }
    return new Fills(List.copyOf(kept));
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
