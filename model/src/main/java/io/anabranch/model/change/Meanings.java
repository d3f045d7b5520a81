package io.anabranch.model.change;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Updates;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Dependencies.Broken;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.SequenceCalls;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.View;
import io.anabranch.model.schema.ViewPart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds what would still stand after a change that did not know of it, but mean something else. */
public final class Meanings {
  private Meanings() {}

  /**
   * Finds the views over a column that a change converts. An UPDATE may run under a view.
   *
   * @param known whether the change's author had the view
   */
  public static Stream<Broken> ofViews(SchemaChange change, Schema result, Predicate<View> known) {
    Map<ColumnId, String> converted = new HashMap<>();
    for (TableChange table : change.tables()) {
      if (table instanceof TableChange.Altered(Table before, Table after, RowMapping rows)) {
        rows.valuesById()
            .forEach((id, value) -> {
              if (!isOnlyUpdated(value, id)
                  && before.findColumn(id).isPresent()
                  && after.column(id).generated() == null) {
                converted.put(id, after.name() + "." + after.column(id).name());
              }
            });
      }
    }
    return result.all(View.class).stream()
        .flatMap(view ->
            view.parts(ViewPart.SourceColumn.class)
                .flatMap(read -> Stream.ofNullable(converted.get(read.id())))
                .limit(1)
                .filter(_ -> !known.test(view))
                .map(column ->
                    new Broken(
                        "view " + view.name(),
                        "reads column " + column + ", which would be converted")));
  }

  /**
   * Returns whether a change gives a key's parents other values, so that a child may name another.
   */
  public static boolean renumbersParents(List<? extends TableChange> tables, ForeignKey key) {
    return tables.stream()
        .anyMatch(table ->
            table.id().equals(key.parent())
                && table instanceof TableChange.Altered parent
                && parent.rows().valuesById().entrySet().stream()
                    .anyMatch(column ->
                        key.referenced().contains(column.getKey())
                            && parent.before().findColumn(column.getKey()).isPresent()
                            && Conversions.undo(column.getValue(), column.getKey()).isEmpty()));
  }

  private static boolean isOnlyUpdated(Expr value, ColumnId column) {
    return switch (Conversions.unwidened(value)) {
      case Expr.ColumnRef reference -> reference.column().equals(column);
      // An enum's values follow it into its next version.
      case Expr.Cast cast
          when cast.type().scalar().isEnum() && cast.operand().type().scalar().isEnum() ->
          isOnlyUpdated(cast.operand(), column);
      case Expr other ->
          Updates.find(other)
              .filter(update -> isOnlyUpdated(update.inputs().getFirst(), column))
              .isPresent();
    };
  }

  /**
   * Finds the columns whose default would draw from another sequence of the same name.
   *
   * @param base sequences that it lacks are the same if their names are
   * @param sides the schemas from which the result's columns come
   */
  public static Stream<Broken> ofDefaults(Schema result, Schema base, List<Schema> sides) {
    List<Broken> broken = new ArrayList<>();
    for (Sequence sequence : result.all(Sequence.class)) {
      Map<Boolean, List<Schema>> byAgreement =
          sides.stream()
              .collect(Collectors.partitioningBy(side -> !hasNamesake(side, sequence, base)));
      Set<ColumnId> moved = users(byAgreement.getOrDefault(false, List.of()), sequence);
      if (!moved.isEmpty()) {
        moved.removeAll(users(byAgreement.getOrDefault(true, List.of()), sequence));
        moved.retainAll(users(List.of(result), sequence));
      }
      for (ColumnId id : moved) {
        Table table = result.tableOf(id).orElseThrow();
        broken.add(
            new Broken(
                "column " + table.name() + "." + table.column(id).name(),
                "draws from the sequence " + sequence.name() + ", whose name another would have"));
      }
    }
    return broken.stream();
  }

  private static boolean hasNamesake(Schema side, Sequence sequence, Schema base) {
    return side.find(Sequence.class, sequence.name())
        .filter(other -> other.id() != sequence.id())
        .filter(other ->
            base.findDefinition(other.id())
                .or(() -> base.findDefinition(sequence.id()))
                .isPresent())
        .isPresent();
  }

  private static Set<ColumnId> users(List<Schema> schemas, Sequence sequence) {
    return schemas.stream()
        .flatMap(schema -> schema.tables().stream())
        .flatMap(table -> table.columns().stream())
        .filter(column -> SequenceCalls.usedBy(column).anyMatch(sequence.name()::equals))
        .map(Column::id)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
