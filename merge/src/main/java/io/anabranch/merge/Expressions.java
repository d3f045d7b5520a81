package io.anabranch.merge;

import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.schema.Column;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Retyping;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares what expressions say, apart from when they were first run. */
final class Expressions {
  private Expressions() {}

  static boolean alike(Expr first, Expr second) {
    return asWritten(first).equals(asWritten(second));
  }

  /**
   * Takes out the fixed time and seed, and the difference between a written and an implied cast
   * where it has no effect.
   */
  static Expr asWritten(Expr expr) {
    return Exprs.rewrite(
        expr,
        node ->
            switch (node) {
              case Expr.Pinned pinned -> pinned.operand();
              case Expr.Seeded seeded -> seeded.operand();
              case Expr.Bounded bounded -> bounded.operand();
              case Expr.OnError onError -> onError.attempt();
              case Expr.Cast cast when Retyping.isIdle(cast) -> cast.operand();
              case Expr.Cast cast when !cast.type().isText() || cast.type().length() < 0 ->
                  new Expr.Cast(cast.type(), cast.operand(), false);
              default -> node;
            });
  }

  /**
   * Returns whether two values for existing rows are the same, which also takes the same time zone.
   */
  static boolean sameValues(Expr first, Expr second) {
    return alike(first, second) && zonesOverColumns(first).equals(zonesOverColumns(second));
  }

  /**
   * Returns the seeds and the instants that a value was drawn with, which {@link #alike} ignores.
   */
  static Set<Long> draws(Expr expr) {
    return Exprs.walk(expr)
        .flatMap(node ->
            switch (node) {
              case Expr.Seeded seeded -> Stream.of(seeded.seed());
              case Expr.Pinned pinned when readsTime(pinned) ->
                  Stream.of(pinned.environment().now());
              default -> Stream.empty();
            })
        .collect(Collectors.toSet());
  }

  private static boolean readsTime(Expr expr) {
    return Exprs.walk(expr)
        .anyMatch(node ->
            node instanceof Expr.Call call
                && call.arguments().isEmpty()
                && Exprs.volatility(call) != Volatility.IMMUTABLE);
  }

  /** Returns whether two columns are defined alike, however their defaults were written. */
  static boolean sameDefinition(Column first, Column second) {
    return plain(first).equals(plain(second));
  }

  private static Column plain(Column column) {
    return withPlainDefault(column)
        .withGenerated(column.generated() == null ? null : asWritten(column.generated()));
  }

  /** Returns a column whose default is just the value that it gives. */
  static Column withPlainDefault(Column column) {
    return column.defaultValue() == null
        ? column
        : column.withDefault(Retyping.valueOfDefault(column));
  }

  /** Returns the time zones in which a value is computed from a row's columns. */
  static List<String> zonesOverColumns(Expr expr) {
    return Exprs.columns(asWritten(expr)).isEmpty() ? List.of() : zones(expr);
  }

  /** Returns the time zones in which a value is computed. The present instant has none. */
  static List<String> zones(Expr expr) {
    if (asWritten(expr) instanceof Expr.Call call
        && call.arguments().isEmpty()
        && call.type().kind() == Type.Kind.TIMESTAMPTZ) {
      return List.of();
    }
    return Exprs.walk(expr)
        .flatMap(node ->
            node instanceof Expr.Pinned pinned
                ? Stream.of(pinned.environment().zoneName())
                : Stream.empty())
        .toList();
  }

  /**
   * Returns whether a column's default is other than the one that its change of type alone would
   * leave.
   */
  static boolean changesDefault(Column before, Column after) {
    try {
      return !Objects.equals(Retyping.defaultOf(before, after.type()), after.defaultValue());
    } catch (SqlException _) {
      return true;
    }
  }
}
