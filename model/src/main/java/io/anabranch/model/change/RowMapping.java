package io.anabranch.model.change;

import io.anabranch.base.EncodedOnce;
import io.anabranch.base.Shared;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.Table;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * A pure function from rows of one layout to rows of another.
 *
 * @param values for each field of {@code to}, an expression over the fields of {@code from}
 */
@EncodedOnce
@Shared
public record RowMapping(Layout from, Layout to, List<Expr> values) {
  public RowMapping {
    values = List.copyOf(values);
  }

  /** Substitution can double an expression with each edit, so its size and depth are bounded. */
  private static final int MAX_NODES = 10_000;

  private static final int MAX_DEPTH = 200;

  /**
   * The way back from a mapping's new rows to its old ones. It may fail on a row written later,
   * such as one with a value that only the wider type holds.
   *
   * @param lost the old columns whose values are gone, and which read as their constant default or
   *     NULL
   */
  public record Inverse(RowMapping rows, Set<ColumnId> lost) {}

  public static RowMapping identity(Layout layout) {
    return new RowMapping(
        layout, layout, layout.fields().stream().<Expr>map(Layout.Field::reference).toList());
  }

  /** Returns the mapping that keeps only a row's key. */
  public static RowMapping keyOf(Layout layout) {
    return new RowMapping(layout, layout.keyOnly(), layout.keyReferences());
  }

  /** Returns the mapping that gives each field of {@code to} the value under its id. */
  public static RowMapping of(Layout from, Layout to, Map<ColumnId, Expr> values) {
    return tryOf(from, to, values).orElseThrow(RowMapping::tooLarge);
  }

  /** Does the same, and returns nothing if a value has grown too large to keep. */
  public static Optional<RowMapping> tryOf(Layout from, Layout to, Map<ColumnId, Expr> values) {
    List<Expr> ordered =
        to.fields().stream().map(field -> Objects.requireNonNull(values.get(field.id()))).toList();
    return ordered.stream().allMatch(RowMapping::isSmall)
        ? Optional.of(
            new RowMapping(from, to, ordered.stream().map(Conversions::simplify).toList()))
        : Optional.empty();
  }

  /** Returns the value, unless it has grown too large to keep. */
  public static Expr bounded(Expr value) {
    if (!isSmall(value)) {
      throw tooLarge();
    }

    return value;
  }

  public static SqlException tooLarge() {
    return new SqlException(
        SqlState.STATEMENT_TOO_COMPLEX,
        "the conversions of one column add up to too large an expression",
        null,
        "Merge the edits so far, then go on.");
  }

  public static boolean isSmall(Expr value) {
    int nodes = 0;
    List<Expr> level = List.of(value);
    for (int depth = 1; !level.isEmpty(); depth++) {
      nodes += level.size();
      if (nodes > MAX_NODES || depth > MAX_DEPTH) {
        return false;
      }
      level =
          level.stream().flatMap(node -> Exprs.children(node).stream()).limit(MAX_NODES).toList();
    }
    return true;
  }

  /** Returns this mapping with each value written another way. */
  public RowMapping map(UnaryOperator<Expr> restate) {
    return new RowMapping(from, to, values.stream().map(restate).toList());
  }

  /** Returns the old columns that any value reads. */
  public Set<ColumnId> columnsRead() {
    return values.stream()
        .flatMap(value -> Exprs.columns(value).stream())
        .collect(Collectors.toSet());
  }

  /** Returns whether the new rows follow from the old keys alone. */
  public boolean readsOnlyKey() {
    return from.key().containsAll(columnsRead());
  }

  public Map<ColumnId, Expr> valuesById() {
    Map<ColumnId, Expr> byId = new LinkedHashMap<>();
    for (int i = 0; i < values.size(); i++) {
      byId.put(to.fields().get(i).id(), values.get(i));
    }
    return byId;
  }

  /** Returns the same mapping for rows of a layout that has all the fields which it reads. */
  public RowMapping reading(Layout layout) {
    return layout.equals(from) ? this : new RowMapping(layout, to, values);
  }

  /** Returns whether nothing about a row changes, not even a field's type. */
  public boolean isIdentity() {
    return equals(identity(from));
  }

  /** Returns this mapping followed by one that starts from its result. */
  public RowMapping then(RowMapping next) {
    return tryThen(next).orElseThrow(RowMapping::tooLarge);
  }

  /** Does the same, and returns nothing if a value grows too large to keep. */
  public Optional<RowMapping> tryThen(RowMapping next) {
    return next.over(from, valuesById());
  }

  /** Returns this mapping for other rows, given each column that it reads as a value over those. */
  public Optional<RowMapping> over(Layout rows, Map<ColumnId, Expr> columns) {
    Map<ColumnId, Expr> substituted = valuesById();
    substituted.replaceAll((_, value) -> Exprs.substitute(value, columns));
    return tryOf(rows, to, substituted);
  }

  /** Returns each old column that can be worked out exactly from a new row, as a value over it. */
  public Map<ColumnId, Expr> recoverable() {
    Map<ColumnId, Expr> old = new HashMap<>();
    valuesById()
        .forEach((id, value) -> Conversions.undo(value, id).ifPresent(back -> old.put(id, back)));
    return old;
  }

  /** Returns whether every row keeps its key's bytes. */
  public boolean keepsKey() {
    return Translator.keepsKey(this);
  }

  /**
   * Returns whether each value is an old column, widened at most, or the same in every row. Such a
   * mapping is cheap and fails on no row.
   */
  public boolean isProjection() {
    return values.stream()
        .allMatch(
            value -> Conversions.widenedColumn(value).isPresent() || Conversions.isConstant(value));
  }

  /**
   * Returns the way back, or nothing unless that is exact for every value and keeps the old key.
   *
   * @param before the table whose layout is {@code from}
   */
  public Optional<Inverse> inverse(Table before) {
    return exactInverse(before, false);
  }

  Optional<Inverse> exactInverse(Table before, boolean computesFromStandIns) {
    // A generated column that lives on cannot be computed again once one of its inputs is gone.
    return inverse(before, Conversions::undo, computesFromStandIns)
        .filter(back -> back.lost().stream().allMatch(id -> to.findField(id).isEmpty()));
  }

  Optional<Inverse> inverse(
      Table before, BiFunction<Expr, ColumnId, Optional<Expr>> undo, boolean computesFromStandIns) {
    Map<ColumnId, Expr> forward = valuesById();
    Map<ColumnId, Expr> back = new HashMap<>();
    Set<ColumnId> lost = new LinkedHashSet<>();
    for (Column column : before.columns()) {
      Expr value = forward.get(column.id());
      Optional<Expr> undone = value == null ? Optional.empty() : undo.apply(value, column.id());
      if (undone.isPresent()) {
        back.put(column.id(), undone.get());
      } else if (column.generated() == null) {
        if (value != null) {
          return Optional.empty();
        }
        lost.add(column.id());
        back.put(column.id(), standIn(column));
      }
    }
    for (Column column : before.columns()) {
      if (column.generated() != null && !back.containsKey(column.id())) {
        boolean lacksInput = !Collections.disjoint(Exprs.columns(column.generated()), lost);
        if (lacksInput) {
          lost.add(column.id());
        }
        // A stand-in is no input to compute from: it could fail every row.
        back.put(
            column.id(),
            lacksInput && !forward.containsKey(column.id()) && !computesFromStandIns
                ? standIn(column)
                : Exprs.substitute(column.generated(), back));
      }
    }
    return Collections.disjoint(from.key(), lost)
        ? tryOf(to, from, back).map(rows -> new Inverse(rows, lost))
        : Optional.empty();
  }

  private static Expr standIn(Column column) {
    Expr value = column.defaultValue();
    return value != null && Exprs.volatility(value) == Volatility.IMMUTABLE
        ? value
        : Exprs.constant(column.type(), null);
  }
}
