package io.anabranch.model.change;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Updates;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Overlap;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Works out the {@link Overlap} of each table that a merge alters, and what stands in its way. */
public final class Overlaps {
  private final Table before;
  private final Table after;
  private final RowMapping rows;
  private final List<String> obstacles = new ArrayList<>();
  private final Overlap overlap;

  private Overlaps(TableChange.Altered change) {
    before = change.before();
    after = change.after();
    rows = change.rows();
    Map<ColumnId, Expr> values = rows.valuesById();
    overlap =
        new Overlap(
            before.name().equals(after.name()) ? null : before.name(),
            before.visibleColumns().stream().flatMap(old -> aliasOf(old).stream()).toList(),
            after.visibleColumns().stream()
                .filter(column -> column.generated() == null)
                .flatMap(column ->
                    fillOf(column, Objects.requireNonNull(values.get(column.id()))).stream())
                .toList());
  }

  /**
   * Returns a change, visible or stored, whose tables end with as much overlap as they can have.
   */
  public static SchemaChange addTo(SchemaChange change) {
    return change.withTables(change.tables().stream().map(Overlaps::addTo).toList());
  }

  private static TableChange addTo(TableChange change) {
    if (!(change instanceof TableChange.Altered altered) || Hidden.is(altered.after())) {
      return change;
    }
    Overlap overlap = new Overlaps(StoredChanges.visibleColumns(altered)).overlap;
    return new TableChange.Altered(altered.before(), altered.after().with(overlap), altered.rows());
  }

  /** Returns a sentence for each part of a visible change that old code would get wrong. */
  public static List<String> obstacles(SchemaChange change, Schema before) {
    Schema after = change.applyTo(before);
    Set<String> names = after.relationNames().collect(Collectors.toSet());
    Set<ColumnId> linked =
        Reference.allOf(after).stream()
            .flatMap(link ->
                Stream.concat(link.key().columns().stream(), link.key().referenced().stream()))
            .collect(Collectors.toSet());
    List<String> all = new ArrayList<>();
    for (TableChange table : change.tables()) {
      if (table instanceof TableChange.Altered altered) {
        var own = new Overlaps(altered);
        all.addAll(own.obstacles);
        if (own.overlap.oldName() != null && names.contains(own.overlap.oldName())) {
          all.add(
              "%s is renamed, and another relation takes its name.".formatted(own.before.name()));
        }
        own.overlap.fills().stream()
            .map(Overlap.Fill::column)
            .filter(id -> linked.contains(id) || own.after.primaryKey().columns().contains(id))
            .map(id -> own.nameOf(own.after.column(id)))
            .forEach(
                name -> all.add(name + " is filled, and is part of a primary or foreign key."));
      }
    }
    return all;
  }

  private Optional<Overlap.Alias> aliasOf(Column old) {
    if (after.findColumn(old.id()).filter(now -> !now.name().equals(old.name())).isEmpty()) {
      return Optional.empty();
    }
    if (after.findColumn(old.name()).isPresent()) {
      obstacles.add(nameOf(old) + " is renamed, and another column takes its name.");
      return Optional.empty();
    }
    return Optional.of(new Overlap.Alias(old.name(), old.id()));
  }

  private Optional<Overlap.Fill> fillOf(Column column, Expr mapped) {
    Expr merged = withoutGuards(mapped);
    if (!RowMapping.isSmall(merged)) {
      obstacles.add(nameOf(column) + " is filled by too large an expression.");
      return Optional.empty();
    }
    Set<ColumnId> read = Exprs.columns(Exprs.unseeded(merged));
    if (read.contains(column.id())) {
      if (!onlyConverts(merged, column)) {
        obstacles.add(
            nameOf(column)
                + " is rewritten by its own old value, so old code would write the old meaning.");
      }
      return Optional.empty();
    }
    if (read.isEmpty()) {
      return Optional.empty();
    }
    Expr value = Exprs.substitute(merged, generatedValues());
    Map<ColumnId, Expr> kept = rows.recoverable();
    for (ColumnId input : Exprs.columns(value)) {
      if (input.equals(column.id()) || !kept.containsKey(input)) {
        obstacles.add(
            "%s is filled from %s, which the merge drops or rewrites."
                .formatted(nameOf(column), before.column(input).name()));
        return Optional.empty();
      }
    }
    return Optional.of(new Overlap.Fill(column.id(), Exprs.substitute(value, kept)));
  }

  /**
   * An UPDATE of a migration also reads what its constraints do, and its column's old value. Those
   * are no inputs of a fill, since a write is checked anyway.
   */
  private static Expr withoutGuards(Expr value) {
    if (!(value instanceof Expr.Updated update)) {
      return Exprs.mapChildren(value, Overlaps::withoutGuards);
    }
    List<Expr> inputs = update.inputs().stream().map(Overlaps::withoutGuards).toList();
    Expr assigned = Updates.opened(update.value(), inputs);
    return update.condition().equals(Exprs.TRUE)
        ? assigned
        : new Expr.Case(
            update.type(),
            List.of(new Expr.When(Updates.opened(update.condition(), inputs), assigned)),
            inputs.getFirst());
  }

  /** A row's generated columns are computed last, so a fill reads what they read. */
  private Map<ColumnId, Expr> generatedValues() {
    Map<ColumnId, Expr> values = new HashMap<>();
    for (Column old : before.columns()) {
      if (old.generated() != null
          && after.findColumn(old.id()).filter(now -> now.generated() == null).isEmpty()) {
        values.put(old.id(), old.generated());
      }
    }
    return values;
  }

  /** What old code writes to such a column is converted alike, or is refused. */
  private static boolean onlyConverts(Expr value, Column column) {
    return Exprs.walk(value)
        .allMatch(part ->
            part instanceof Expr.Cast
                || part instanceof Expr.ExactCast
                || part instanceof Expr.Pinned
                || (part instanceof Expr.ColumnRef own && own.column().equals(column.id())));
  }

  private String nameOf(Column column) {
    return after.name() + "." + column.name();
  }
}
