package io.anabranch.merge;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hashing;
import io.anabranch.base.Wire;
import io.anabranch.model.change.ColumnLineage;
import io.anabranch.model.change.Conversions;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Retyping;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells which versions of a table's columns hold the same values, on one side or on two.
 *
 * <p>Each version gets a fingerprint of the column and of every step that led to it. A widening
 * keeps the fingerprint, and so does computing a generated column again. Two sides share a version
 * only if they reached it by the same steps: equal net values are not enough, because a column that
 * a step read may have been written since.
 */
final class Versions {
  /** Stands for any column that a side added and dropped again, since those have no match. */
  private static final ColumnId TEMPORARY = new ColumnId(0);

  /**
   * What a fingerprint is taken of.
   *
   * @param previous null for the step that adds the column
   */
  record Step(ColumnId column, @Nullable ColumnId previous, Expr value, List<String> zones) {}

  /**
   * A column as it was added, whatever became of it.
   *
   * @param inputs the fingerprints of what its first value read
   * @param constant that value, if it read nothing
   */
  record Addition(Column definition, Set<ColumnId> inputs, @Nullable Expr constant) {}

  private final Table base;
  private final Table table;
  private final ColumnLineage lineage;

  /** Each filled version, as a fingerprint inside the casts that have widened it since. */
  private final Map<ColumnId, Expr> prints = new HashMap<>();

  private final Map<ColumnId, Expr> latest = new HashMap<>();
  private final SetMultimap<Addition, ColumnId> additions = LinkedHashMultimap.create();
  private final boolean created;

  /**
   * Reads a side's lineage.
   *
   * @param values each column's net value, or nothing if the side created the table
   */
  Versions(Table base, Table table, ColumnLineage lineage, Map<ColumnId, Expr> values) {
    this.base = base;
    this.table = table;
    this.lineage = lineage;
    this.created = values.isEmpty();
    if (!created) {
      base.columns().forEach(column -> latest.put(column.id(), column.reference()));
    }
    Set<ColumnId> widened = new HashSet<>(values.keySet());
    widened.removeIf(id -> !Conversions.isWidening(Objects.requireNonNull(values.get(id)), id));
    lineage.fills().stream()
        .filter(fill -> !onlyCasts(fill))
        .forEach(fill -> widened.remove(fill.column().id()));
    for (int index = 0; index < lineage.fills().size(); index++) {
      ColumnLineage.Fill fill = lineage.fills().get(index);
      Expr print = print(fill, widened.contains(fill.column().id()));
      prints.put(ColumnLineage.versionOf(index), print);
      latest.put(fill.column().id(), print);
    }
  }

  /** Returns the fingerprint of a column's last version. That of an untouched one is its id. */
  ColumnId last(ColumnId column) {
    return fingerprint(latest.get(column), column);
  }

  ColumnId of(ColumnId version) {
    return fingerprint(prints.get(version), version);
  }

  /** Returns the columns that a side added, under the definitions that they began with. */
  SetMultimap<Addition, ColumnId> additions() {
    return additions;
  }

  private Expr print(ColumnLineage.Fill fill, boolean endsWidened) {
    Column column = fill.column();
    Expr previous = latest.get(column.id());
    if (previous != null && (endsWidened || keepsValues(fill, previous.type()))) {
      return Conversions.simplify(new Expr.Cast(column.type(), previous, false));
    }
    ColumnId owner =
        base.findColumn(column.id()).or(() -> table.findColumn(column.id())).isPresent()
            ? column.id()
            : TEMPORARY;
    Expr value =
        Conversions.simplify(Expressions.asWritten(Exprs.substitute(fill.value(), prints)));
    if (previous == null) {
      // A new table has no rows, so it is all one when and with what a column was added to it.
      if (created && (column.generated() != null || Exprs.columns(value).isEmpty())) {
        return new Expr.ColumnRef(column.type(), owner);
      }
      additions.put(
          new Addition(
              Expressions.withPlainDefault(column).withGenerated(null).withId(TEMPORARY),
              Exprs.columns(value),
              Exprs.columns(value).isEmpty() ? value : null),
          owner);
    }
    var step =
        new Step(
            owner,
            previous == null ? null : fingerprint(previous, owner),
            value,
            Expressions.zonesOverColumns(fill.value()));
    long hash = Hashing.sha256().hashBytes(Wire.encode(Step.class, step).array()).asLong();
    return new Expr.ColumnRef(column.type(), new ColumnId(hash));
  }

  private boolean keepsValues(ColumnLineage.Fill fill, Type previous) {
    if (fill.column().generated() != null) {
      return created || Conversions.widens(previous, fill.column().type());
    }
    return onlyCasts(fill)
        && (created
            || Exprs.columns(fill.value()).stream()
                .allMatch(version -> Conversions.isWidening(fill.value(), version)));
  }

  /**
   * Returns whether a fill only casts its own column. One that casts it to its present limit on the
   * way to a wider type does more: it cuts whatever the other side has let in.
   */
  private boolean onlyCasts(ColumnLineage.Fill fill) {
    Expr value = fill.value();
    while (value instanceof Expr.Cast cast
        && (!Retyping.isIdle(cast) || cast.type().equals(fill.column().type()))) {
      value = cast.operand();
    }
    return value instanceof Expr.ColumnRef version
        && lineage.columnOf(version.column()).equals(fill.column().id());
  }

  private static ColumnId fingerprint(@Nullable Expr print, ColumnId untouched) {
    return print == null ? untouched : Exprs.columns(print).iterator().next();
  }
}
