package io.anabranch.catalog.drive;

import io.anabranch.catalog.state.Failure;
import io.anabranch.model.change.DefinitionChange;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.Table;

/** Refuses a change that would end a counter below the values that production has taken. */
final class CounterRoom {
  private CounterRoom() {}

  /** Throws {@link Stopped}. It asks production only about counters whose end falls. */
  static void require(Leader leader, SchemaChange change) {
    for (DefinitionChange each : change.definitions()) {
      if (each.before() instanceof Sequence old
          && each.after() instanceof Sequence next
          && next.range().maximum() < old.range().maximum()
          && position(leader, Sequence.idOfHighest(old.id())) - 1 > next.range().maximum()) {
        throw passed("sequence " + next.name(), next.range().maximum());
      }
    }
  }

  /** Does the same for serial and identity columns too, whose rows are known to fit. */
  static void requireAtSwap(Leader leader, SchemaChange change) {
    require(leader, change);
    for (TableChange table : change.tables()) {
      if (table instanceof TableChange.Altered(Table before, Table after, _)) {
        for (Column column : after.columns()) {
          Column.Identity identity = column.identity();
          if (identity != null
              && before
                  .findColumn(column.id())
                  .filter(old -> mayEnd(old, column, change))
                  .isPresent()
              && nextValue(leader, column.id().value(), identity) > column.largestCount()) {
            throw passed(
                "the counter of column " + after.name() + "." + column.name(),
                column.largestCount());
          }
        }
      }
    }
  }

  /** A column keeps its count while it has no identity, and may have been narrowed meanwhile. */
  private static boolean mayEnd(Column old, Column next, SchemaChange change) {
    return old.largestCount() > next.largestCount()
        || (old.identity() == null && change.reversal() == null);
  }

  private static long nextValue(Leader leader, long column, Column.Identity identity) {
    long position = position(leader, column);
    long origin = identity.scale().origin();
    return position == 0 && identity.start() < origin
        ? Math.min(origin, position(leader, Column.Identity.idOfEarly(column)))
        : identity.scale().valueAt(position);
  }

  private static long position(Leader leader, long counter) {
    return leader.production().counter(counter).first();
  }

  private static Stopped passed(String counter, long end) {
    return new Stopped(
        Failure.refused(
            "%s would end at %d, and production is past that already, so its inserts would fail"
                .formatted(counter, end)));
  }
}
