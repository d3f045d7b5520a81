package io.anabranch.model.change;

import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.MaskCalls;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.OriginalTimes;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Type.Kind;
import io.anabranch.model.type.Zone;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Tells apart what a change can do to a column's values: widen them, convert them in a way that can
 * be undone, or rewrite them.
 */
public final class Conversions {
  private Conversions() {}

  /**
   * Returns whether every value of one type is a value of the other, and means the same in any
   * expression. An integer made numeric divides differently, so that is no widening.
   */
  public static boolean widens(Type from, Type to) {
    if (from.isArray() && to.isArray()) {
      return widens(from.scalar(), to.scalar());
    }
    boolean moreDigits =
        from.kind() == Kind.NUMERIC
            && to.kind() == Kind.NUMERIC
            && from.length() >= 0
            && to.scale() >= from.scale()
            && to.length() - to.scale() >= from.length() - from.scale();
    return moreDigits || Casts.keepsBytes(from, to);
  }

  /** Returns whether the value is that of the column, widened at most. */
  public static boolean isWidening(Expr value, ColumnId column) {
    return widenedColumn(value).filter(column::equals).isPresent();
  }

  static Optional<ColumnId> widenedColumn(Expr value) {
    return unwidened(value) instanceof Expr.ColumnRef reference
        ? Optional.of(reference.column())
        : Optional.empty();
  }

  /** Returns a value without the widenings around it. */
  public static Expr unwidened(Expr value) {
    return value instanceof Expr.Cast cast && widens(cast.operand().type(), cast.type())
        ? unwidened(cast.operand())
        : value;
  }

  /** Returns whether a value is known not to be NULL in any row of a table. */
  public static boolean neverNull(Expr value, Table source) {
    return switch (value) {
      case Expr.Constant constant -> constant.value() != null;
      case Expr.ColumnRef reference ->
          source.columns().stream()
              .anyMatch(column -> column.id().equals(reference.column()) && column.notNull());
      case Expr.Cast cast ->
          cast.operand().type().kind() != Type.Kind.JSONB && neverNull(cast.operand(), source);
      case Expr.ExactCast cast -> neverNull(cast.operand(), source);
      case Expr.Call call ->
          MaskCalls.nullOnlyWith(call).filter(column -> neverNull(column, source)).isPresent();
      default -> false;
    };
  }

  /** Returns whether a pinned value is the same in every row, and can be computed. */
  public static boolean isConstant(Expr value) {
    if (!Exprs.columns(value).isEmpty()) {
      return false;
    }
    try {
      Evaluator.constant(value, List.of(), Environment.DEFAULT);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  /**
   * Given a column's new value over its old one, returns the old value over the new one, if that is
   * exact for every value.
   */
  public static Optional<Expr> undo(Expr value, ColumnId column) {
    return confusesValues(value, Zone.UTC) ? Optional.empty() : undoMostValues(value, column);
  }

  /** Like {@link #undo}, but also for conversions that give a few values the same result. */
  public static Optional<Expr> undoMostValues(Expr value, ColumnId column) {
    return undo(value, column, new Expr.ColumnRef(value.type(), column), UnaryOperator.identity());
  }

  /** Each cast is undone in the time zone that it ran in, which {@code pin} gives it. */
  private static Optional<Expr> undo(
      Expr value, ColumnId column, Expr result, UnaryOperator<Expr> pin) {
    return switch (value) {
      case Expr.ColumnRef reference when reference.column().equals(column) -> Optional.of(result);
      case Expr.Cast cast
          when keepsMostValues(cast.operand().type(), cast.type(), cast.explicit()) ->
          undo(cast.operand(), column, pin.apply(narrow(result, cast)), pin);
      case Expr.Pinned pinned ->
          undo(
              pinned.operand(),
              column,
              result,
              back -> new Expr.Pinned(pinned.environment(), back));
      default -> Optional.empty();
    };
  }

  /** Returns whether a chain of casts that keep most values has one that does not keep them all. */
  private static boolean confusesValues(Expr value, Zone zone) {
    return switch (value) {
      case Expr.Pinned pinned -> confusesValues(pinned.operand(), pinned.environment().zone());
      case Expr.Cast(Type to, Expr operand, boolean _, _) ->
          cutsSpaces(operand.type().scalar(), to.scalar())
              || (movesClocks(operand.type().scalar(), to.scalar()) && !isFixed(zone))
              || confusesValues(operand, zone);
      default -> false;
    };
  }

  /** Text that is too long only by its trailing spaces loses them without an error. */
  private static boolean cutsSpaces(Type from, Type to) {
    boolean isPadded = from.kind() == Kind.CHAR && from.length() >= 0;
    return from.isText() && to.isText() && !isPadded && !widens(from, to);
  }

  /** Where clocks change, two instants can have one reading, and two readings one instant. */
  private static boolean movesClocks(Type from, Type to) {
    return !to.isText() && (from.kind() == Kind.TIMESTAMPTZ) != (to.kind() == Kind.TIMESTAMPTZ);
  }

  private static boolean isFixed(Zone zone) {
    return zone instanceof Zone.Fixed || zone instanceof OriginalTimes(Zone.Fixed _);
  }

  /**
   * A value that was written later may say more than the old type can, and must then be a misfit.
   * Between integers, an ordinary cast already sees to that.
   */
  private static Expr narrow(Expr value, Expr.Cast undone) {
    Type old = undone.operand().type();
    return (value.type().isInteger() && old.isInteger()) || Casts.keepsBytes(value.type(), old)
        ? new Expr.Cast(old, value, false)
        : new Expr.ExactCast(old, value, undone.revision());
  }

  /** Returns whether a cast, where it succeeds, neither rounds nor cuts more than spaces. */
  static boolean keepsMostValues(Type from, Type to, boolean explicit) {
    if (from.isArray() && to.isArray()) {
      return keepsMostValues(from.scalar(), to.scalar(), explicit);
    }
    if (widens(from, to)) {
      return true;
    }
    if (to.isEnum()) {
      return from.kind() != Kind.CHAR;
    }
    if (to.isText()) {
      boolean mayCut = explicit && to.length() >= 0;
      return !mayCut && (to.kind() != Kind.CHAR || from.kind() == Kind.CHAR);
    }
    return switch (from.kind()) {
      case SMALLINT, INTEGER ->
          to.isInteger() || to.kind() == Kind.NUMERIC || to.kind() == Kind.DOUBLE;
      case BIGINT -> to.isInteger() || to.kind() == Kind.NUMERIC;
      case NUMERIC -> to.kind() == Kind.NUMERIC && from.length() >= 0 && to.scale() >= from.scale();
      case REAL -> to.kind() == Kind.DOUBLE;
      case DATE -> to.isTimestamp();
      case TIME -> to.kind() == Kind.INTERVAL;
      case JSONB -> to.kind() == Kind.JSON;
      case TIMESTAMP, TIMESTAMPTZ ->
          to.isTimestamp()
              && (to.length() < 0 || (from.length() >= 0 && from.length() <= to.length()));
      default -> false;
    };
  }

  /**
   * Takes out the stops on the way of a widening, so that integer to bigint to integer is no
   * change.
   */
  public static Expr simplify(Expr value) {
    return Exprs.rewrite(
        value,
        node -> {
          if (!(node instanceof Expr.Cast outer)) {
            return node;
          }
          if (outer.operand() instanceof Expr.Cast parsed
              && parsed.operand().type().scalar().isText()
              && onlyGainsValues(parsed.type().scalar(), outer.type().scalar())) {
            // Adding the value that a conversion lacked ends the misfits that have it.
            return new Expr.Cast(outer.type(), parsed.operand(), parsed.explicit());
          }
          Expr source =
              outer.operand() instanceof Expr.Cast inner
                      && Casts.keepsBytes(inner.operand().type(), inner.type())
                  ? inner.operand()
                  : outer.operand();
          if (source.type().equals(outer.type())) {
            return source;
          }
          return Casts.keepsBytes(source.type(), outer.type())
              ? new Expr.Cast(outer.type(), source, outer.explicit())
              : node;
        });
  }

  private static boolean onlyGainsValues(Type from, Type to) {
    return from.isEnum()
        && to.isEnum()
        && Set.copyOf(to.asEnum().labels()).containsAll(from.asEnum().labels());
  }
}
