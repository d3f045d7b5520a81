package io.anabranch.simulation.story;

import io.anabranch.simulation.story.model.Column;
import io.anabranch.simulation.story.model.Dml;
import io.anabranch.simulation.story.model.Filter;
import io.anabranch.simulation.story.model.Rule;
import io.anabranch.simulation.story.model.Table;
import io.anabranch.simulation.story.model.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws statements on rows, with so few values that they keep meeting. */
final class Statements {
  private static final int VALUES = 4;

  /** No smallint holds it. */
  private static final long LARGE = 40_000;

  private final Dice dice;
  private final double nulls;
  private final double larges;
  private final double oddForms;
  private final Dice.Menu<Table, Dml> writes;

  Statements(Dice dice) {
    this.dice = dice;
    nulls = dice.pick(List.of(0.0, 0.0, 0.1));
    larges = dice.pick(List.of(0.0, 0.0, 0.06));
    oddForms = dice.pick(List.of(0.0, 0.2, 0.8));
    writes =
        dice.new Menu<Table, Dml>()
            .always(3, table -> insert(table, false))
            .always(3, table -> update(table, false))
            .always(2, table -> new Dml.Delete(filter(table, 0.03)))
            .sometimes(1, table -> insert(table, true))
            .sometimes(1, table -> update(table, true));
  }

  Dml write(Table table) {
    return writes.draw(table);
  }

  /** Gives some rows a value that no smallint holds. */
  Dml enlarge(Table table, int column) {
    var some = new Filter(table.id(), Map.of(table.key().getFirst(), small()), Filter.Form.EQUAL);
    return new Dml.Update(some, column, LARGE, false);
  }

  Dml mend(Table table, int column) {
    var large = new Filter(table.id(), Map.of(column, LARGE), Filter.Form.EQUAL);
    return new Dml.Update(large, column, small(), false);
  }

  Dml.Select select(Table table) {
    return new Dml.Select(filter(table, 0.5), dice.chance(0.2));
  }

  Dml.Select cursor(Table table) {
    Filter filter = filter(table, 0.8);
    return new Dml.Select(filter, !filter.form().readsTwice() && dice.chance(0.5));
  }

  /** Inserts about half of the keys that a new table can have. */
  Dml fill(Table table) {
    return fill(table, 2 * VALUES);
  }

  /** Inserts nearly all of them, so that most values have a parent. */
  Dml fillWhole(Table table) {
    return fill(table, 30 * VALUES);
  }

  private Dml fill(Table table, int draws) {
    var columns = List.copyOf(table.columns().keySet());
    var byKey = new LinkedHashMap<List<Long>, List<Long>>();
    Stream.generate(() -> row(table, columns))
        .limit(draws)
        .forEach(row -> byKey.put(row.subList(0, table.key().size()), row));
    return new Dml.Insert(table.id(), columns, List.copyOf(byKey.values()), false);
  }

  /** Reads the whole table, and then by each index. */
  List<Dml> audit(Table table) {
    var filters = new ArrayList<>(List.of(Filter.all(table.id())));
    for (Rule rule : table.rules().values()) {
      for (long value = 0; value < VALUES && rule.kind() != Rule.Kind.CHECK; value++) {
        filters.add(
            new Filter(
                table.id(),
                rule.kind() == Rule.Kind.INDEX
                    ? Map.of(rule.column(), value)
                    : Map.of(rule.column(), value, table.key().getFirst(), small()),
                form()));
      }
    }
    return filters.stream().<Dml>map(filter -> new Dml.Select(filter, false)).toList();
  }

  Dml.Insert insert(Table table, boolean upserts) {
    var columns =
        table.columns().keySet().stream()
            .filter(id -> table.key().contains(id) || dice.chance(0.95))
            .toList();
    int count = upserts || dice.chance(0.8) ? 1 : 2;
    return new Dml.Insert(
        table.id(),
        columns,
        Stream.generate(() -> row(table, columns)).limit(count).toList(),
        upserts);
  }

  private Dml update(Table table, boolean adds) {
    Column column = dice.pick(table.columns().values());
    return new Dml.Update(
        filter(table, 0.15), column.id(), adds ? Long.valueOf(1) : value(column), adds);
  }

  private Filter filter(Table table, double ofAllRows) {
    var values = new TreeMap<Integer, Long>();
    if (!dice.chance(ofAllRows)) {
      (dice.chance(0.4) ? table.key() : List.of(dice.pick(table.columns().keySet())))
          .forEach(id -> values.put(id, small()));
    }
    return new Filter(table.id(), values, form());
  }

  private Filter.Form form() {
    return dice.chance(oddForms) ? dice.pick(List.of(Filter.Form.values())) : Filter.Form.EQUAL;
  }

  private List<@Nullable Long> row(Table table, List<Integer> columns) {
    return columns.stream().map(id -> value(table.column(id))).toList();
  }

  private @Nullable Long value(Column column) {
    if (dice.chance(column.notNull() ? nulls / 20 : nulls)) {
      return null;
    }
    return dice.chance(column.type() == Type.SMALLINT ? larges / 20 : larges) ? LARGE : small();
  }

  private long small() {
    return dice.below(VALUES);
  }
}
