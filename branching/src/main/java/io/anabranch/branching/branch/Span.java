package io.anabranch.branching.branch;

import com.google.common.collect.Iterables;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.TableId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Production's changes between two versions, oldest first, without those that were reverted. Each
 * answer composes only the table that is asked for, and is empty where that cannot be done, because
 * a command that is being applied must not fail.
 *
 * @param backward whether the way leads from the later version to the earlier one
 */
public record Span(List<SchemaChange> changes, boolean backward) {
  /** Returns whether the table is neither created nor dropped on the way. */
  boolean keeps(TableId table) {
    return steps(table).allMatch(TableChange.Altered.class::isInstance);
  }

  /** Returns whether 0.1.0 logged a change on the way that gives two values one result. */
  boolean isUndoneByGuessing(TableId table) {
    return changes.stream()
        .anyMatch(change ->
            change.find(table).orElse(null) instanceof TableChange.Altered step
                && change.isUndoneByGuessing(step));
  }

  /** Returns a table's changes, from the earlier version on, followed by another mapping. */
  Optional<RowMapping> redone(TableId table, RowMapping last) {
    return steps(table).findAny().isEmpty()
        ? Optional.of(last)
        : net(table).flatMap(earlier -> earlier.tryThen(last));
  }

  /** Returns a table's changes as one, from the earlier version on, if it is altered and kept. */
  public Optional<RowMapping> net(TableId table) {
    List<RowMapping> steps =
        keeps(table) ? alterations(table).map(TableChange.Altered::rows).toList() : List.of();
    Optional<RowMapping> all = steps.stream().findFirst();
    for (RowMapping step : Iterables.skip(steps, 1)) {
      all = all.flatMap(earlier -> earlier.tryThen(step));
    }
    return all;
  }

  /**
   * Returns how a row at the start of the way gives its key at the end.
   *
   * @param unchanged the table's layout, in case nothing alters it
   */
  public Optional<RowMapping> key(TableId table, Layout unchanged) {
    if (!keeps(table)) {
      return Optional.empty();
    }
    List<TableChange.Altered> steps = alterations(table).toList();
    if (steps.isEmpty()) {
      return Optional.of(RowMapping.keyOf(unchanged));
    }
    if (!backward) {
      Optional<RowMapping> key = Optional.of(RowMapping.keyOf(steps.getLast().after().layout()));
      for (TableChange.Altered step : steps.reversed()) {
        key = key.flatMap(step.rows()::tryThen);
      }
      return key;
    }
    return fromLaterRows(table, RowMapping.keyOf(steps.getFirst().before().layout()));
  }

  /** Restates a key of the earlier version's rows for the later one's, if they still tell it. */
  Optional<RowMapping> fromLaterRows(TableId table, RowMapping earlierKey) {
    Optional<RowMapping> key = Optional.of(earlierKey);
    for (SchemaChange change : changes) {
      if (change.find(table).orElse(null) instanceof TableChange.Altered step) {
        Map<ColumnId, Expr> old = oldColumns(change, step);
        key =
            key.filter(earlier -> old.keySet().containsAll(earlier.columnsRead()))
                .flatMap(earlier -> earlier.over(step.after().layout(), old));
      }
    }
    return key;
  }

  /** A change that rewrites one column still leaves a way back to the others. */
  private static Map<ColumnId, Expr> oldColumns(SchemaChange change, TableChange.Altered step) {
    return change
        .inverseOf(step)
        .map(back -> {
          Map<ColumnId, Expr> old = back.rows().valuesById();
          if (change.reversal() == null) {
            old.keySet().removeAll(back.lost());
          }
          return old;
        })
        .orElseGet(step.rows()::recoverable);
  }

  private Stream<TableChange> steps(TableId table) {
    return changes.stream().flatMap(change -> change.find(table).stream());
  }

  private Stream<TableChange.Altered> alterations(TableId table) {
    return steps(table).map(TableChange.Altered.class::cast);
  }
}
