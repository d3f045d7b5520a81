package io.anabranch.shard.state;

import com.google.common.collect.MapMaker;
import io.anabranch.base.SqlException;
import io.anabranch.model.change.Conversions;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.StoredChanges;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tables in which values mean something else after a schema change: those where a
 * statement, run after the swap, would not leave the row that it leaves if run before the swap and
 * translated. In doubt a table counts as rewritten, which costs an open transaction a retry.
 */
public final class Rewrites {
  /** Weak keys are compared by identity, and go when the change does. */
  private static final Map<SchemaChange, Set<TableId>> KNOWN = new MapMaker().weakKeys().makeMap();

  private Rewrites() {}

  /** Remembers its answer, so that another thread can work it out before the swap needs it. */
  public static Set<TableId> in(SchemaChange change) {
    return KNOWN.computeIfAbsent(change, Rewrites::find);
  }

  private static Set<TableId> find(SchemaChange change) {
    var formerOwners = new HashMap<String, TableId>();
    var tables = new ArrayList<Table>();
    var rewritten = new HashSet<TableId>();
    for (TableChange table : StoredChanges.visible(change).tables()) {
      switch (table) {
        case TableChange.Created(Table after) -> tables.add(after);
        case TableChange.Dropped(Table before) -> formerOwners.put(before.name(), before.id());
        case TableChange.Altered altered -> {
          formerOwners.put(altered.before().name(), altered.id());
          tables.add(altered.after());
          if (!keepsMeaning(altered)) {
            rewritten.add(altered.id());
          }
        }
      }
    }
    tables.stream()
        .filter(table -> !formerOwners.getOrDefault(table.name(), table.id()).equals(table.id()))
        .forEach(table -> rewritten.add(table.id()));
    return Set.copyOf(rewritten);
  }

  private static boolean keepsMeaning(TableChange.Altered altered) {
    Map<String, ColumnId> formerOwners =
        altered.before().columns().stream().collect(Collectors.toMap(Column::name, Column::id));
    Map<ColumnId, Expr> values = altered.rows().valuesById();
    return altered.after().columns().stream()
        .allMatch(column ->
            formerOwners.getOrDefault(column.name(), column.id()).equals(column.id())
                && (column.generated() != null
                    || keepsMeaning(
                        altered.before(),
                        column,
                        Objects.requireNonNull(values.get(column.id())))));
  }

  private static boolean keepsMeaning(Table before, Column column, Expr value) {
    return before
        .findColumn(column.id())
        .map(old ->
            old.generated() == null
                && isAssigned(value, column.id())
                && !reassignsTexts(old, column))
        .orElseGet(() -> isDefault(value, column));
  }

  private static boolean reassignsTexts(Column old, Column column) {
    Type from = old.type().scalar();
    Type to = column.type().scalar();
    return from.isEnum() && to.isEnum() && to.asEnum().reassignsTextsOf(from.asEnum());
  }

  /** Returns whether the value is the column's own, as an assignment would convert it. */
  private static boolean isAssigned(Expr value, ColumnId column) {
    return isOwnOrFails(value instanceof Expr.Cast cast ? cast.operand() : value, column);
  }

  private static boolean isOwnOrFails(Expr value, ColumnId column) {
    return switch (Conversions.unwidened(value)) {
      case Expr.ColumnRef reference -> reference.column().equals(column);
      case Expr.ExactCast cast -> isOwnOrFails(cast.operand(), column);
      case Expr.Cast cast when cast.type().isInteger() && cast.operand().type().isInteger() ->
          isOwnOrFails(cast.operand(), column);
      default -> false;
    };
  }

  private static boolean isDefault(Expr value, Column column) {
    Expr preset =
        Objects.requireNonNullElse(column.defaultValue(), Exprs.constant(column.type(), null));
    if (!Exprs.columns(value).isEmpty() || Exprs.volatility(preset) != Volatility.IMMUTABLE) {
      return false;
    }
    try {
      return Objects.deepEquals(evaluate(value), evaluate(preset));
    } catch (SqlException e) {
      return false;
    }
  }

  private static @Nullable Object evaluate(Expr constant) {
    return Evaluator.constant(constant, List.of(), Environment.DEFAULT);
  }
}
