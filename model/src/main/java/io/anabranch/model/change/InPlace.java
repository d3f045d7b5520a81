package io.anabranch.model.change;

import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table's change that needs no stored byte to change. Each column that stays keeps its bytes, and
 * each new one has the same value in every row. A column may be narrowed only by an exact cast,
 * which every row must then pass.
 *
 * <p>Replicas must agree on the answers for a switch that is already in their logs, so a change to
 * them needs a new flag in that switch.
 *
 * @param rows the change's mapping, with the value of each new column worked out
 */
public record InPlace(Table before, Table after, RowMapping rows) {
  /** Returns nothing if the change must write the rows anew. */
  public static Optional<InPlace> of(TableChange.Altered change) {
    RowMapping mapping = change.rows();
    if (!change.before().id().equals(change.after().id())
        || !mapping.from().key().equals(mapping.to().key())) {
      return Optional.empty();
    }
    List<Expr> values = new ArrayList<>();
    for (Map.Entry<ColumnId, Expr> column : mapping.valuesById().entrySet()) {
      Expr value = column.getValue();
      if (sameBytes(value).equals(Optional.of(column.getKey()))) {
        values.add(value);
      } else if (mapping.from().findField(column.getKey()).isEmpty()
          && Conversions.isConstant(value)) {
        values.add(
            Exprs.constant(
                value.type(), Evaluator.constant(value, List.of(), Environment.DEFAULT)));
      } else {
        return Optional.empty();
      }
    }
    return Optional.of(
        new InPlace(
            change.before(), change.after(), new RowMapping(mapping.from(), mapping.to(), values)));
  }

  /** Returns, from the mapping of such a change, what the present rows have in each new column. */
  public static Map<ColumnId, Expr.Constant> added(RowMapping rows) {
    Map<ColumnId, Expr.Constant> added = new HashMap<>();
    rows.valuesById()
        .forEach((column, value) -> {
          if (value instanceof Expr.Constant constant) {
            added.put(column, constant);
          }
        });
    return added;
  }

  /** Returns the old indexes that have just the entries of a new one. */
  public List<Index> equalIndexes(Index wanted) {
    Index overOldRows = wanted.map(this::overOldRows);
    return before.indexes().stream().filter(old -> hasSameEntries(old, overOldRows)).toList();
  }

  /** Returns the new table's checks that the old one does not already enforce. */
  public List<Check> newChecks() {
    return after.validChecks().stream()
        .filter(check ->
            before.validChecks().stream()
                .noneMatch(old -> isSame(old.condition(), overOldRows(check.condition()))))
        .toList();
  }

  /** Returns the values that fail on a row which its new type cannot hold. */
  public List<Expr> narrowings() {
    return rows.values().stream().filter(Expr.ExactCast.class::isInstance).toList();
  }

  /** Returns the column whose bytes a value has, wherever it does not fail. */
  public static Optional<ColumnId> sameBytes(Expr value) {
    return value instanceof Expr.ExactCast(Type type, Expr operand, _, _)
            && onlyLimits(operand.type(), type)
        ? Exprs.storedColumn(operand)
        : Exprs.storedColumn(value);
  }

  /** A length pads a {@code char}, and a scale pads a {@code numeric} that had none. */
  private static boolean onlyLimits(Type wide, Type narrow) {
    return Casts.keepsBytes(narrow, wide) && !pads(wide, narrow);
  }

  private static boolean pads(Type wide, Type narrow) {
    return narrow.kind() == Type.Kind.CHAR
        || (wide.kind() == Type.Kind.NUMERIC && wide.length() < 0);
  }

  /**
   * Writes an exact cast that pads an array's elements so that it is computed. {@link #sameBytes}
   * takes the plain one for a limit, and must, since it chooses trees while old logs are applied.
   */
  static Expr copiedIfItPads(Expr value) {
    return value instanceof Expr.ExactCast(Type type, Expr operand, _, _)
            && type.isArray()
            && pads(operand.type().scalar(), type.scalar())
        ? new Expr.Bounded(value)
        : value;
  }

  /** Returns whether the rows must be read, to check a constraint or to build an index. */
  boolean scans() {
    return !newChecks().isEmpty()
        || !narrowings().isEmpty()
        || after.indexes().stream().anyMatch(index -> equalIndexes(index).isEmpty())
        || after.columns().stream()
            .anyMatch(column ->
                column.notNull()
                    && !Conversions.neverNull(overOldRows(column.reference()), before));
  }

  /** Writes an expression of the new table over the old one. */
  public Expr overOldRows(Expr expr) {
    return Exprs.substitute(expr, rows.valuesById());
  }

  private static boolean hasSameEntries(Index old, Index wanted) {
    return old.unique() == wanted.unique()
        && isSame(old.predicate(), wanted.predicate())
        && old.parts().size() == wanted.parts().size()
        && IntStream.range(0, old.parts().size())
            .allMatch(i -> hasSameBytes(old.parts().get(i), wanted.parts().get(i)));
  }

  private static boolean hasSameBytes(Index.Part old, Index.Part wanted) {
    return old.descending() == wanted.descending()
        && old.nullsFirst() == wanted.nullsFirst()
        && Objects.equals(old.nullsEqual(), wanted.nullsEqual())
        && Objects.equals(old.mostEntryBytes(), wanted.mostEntryBytes())
        && isSame(untyped(old.value()), untyped(wanted.value()));
  }

  /** A widened column compares as it did, though arithmetic on it may not. */
  private static boolean isSame(@Nullable Expr first, @Nullable Expr second) {
    return (first == null || second == null)
        ? Objects.equals(first, second)
        : Exprs.rewrite(first, InPlace::withoutWidths)
            .equals(Exprs.rewrite(second, InPlace::withoutWidths));
  }

  private static Expr withoutWidths(Expr node) {
    return switch (node) {
      case Expr.IsNull(Expr operand) -> new Expr.IsNull(untyped(operand));
      case Expr.Compare(Expr.Comparison comparison, Expr left, Expr right)
          when sameBytes(left).isPresent() ->
          new Expr.Compare(comparison, untyped(left), comparand(right));
      case Expr.In(Expr operand, List<Expr> candidates) when sameBytes(operand).isPresent() ->
          new Expr.In(untyped(operand), candidates.stream().map(InPlace::comparand).toList());
      default -> node;
    };
  }

  /** What a column is compared with is of its kind, so a constant's bytes tell its value. */
  private static Expr comparand(Expr value) {
    return Conversions.unwidened(value) instanceof Expr.Constant constant
        ? new Expr.Constant(Type.UNKNOWN, constant.value())
        : untyped(value);
  }

  private static Expr untyped(Expr value) {
    return sameBytes(value)
        .<Expr>map(column -> new Expr.ColumnRef(Type.UNKNOWN, column))
        .orElse(value);
  }
}
