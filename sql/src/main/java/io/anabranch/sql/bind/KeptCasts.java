package io.anabranch.sql.bind;

import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Type.Kind;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Carries a check or an index to its columns' new types, with the casts that it was made with.
 * PostgreSQL prints such an expression, implied casts included, and reads it again. So {@code
 * refunded / paid} stays a numeric division when the numeric {@code refunded} becomes a bigint.
 */
public final class KeptCasts {
  /** PostgreSQL compares these with their wider kin by operators of their own, without a cast. */
  private static final Set<Kind> COMPARED_UNCAST = Set.of(Kind.REAL, Kind.DATE, Kind.TIMESTAMP);

  /** PostgreSQL has these for char too, where ours take it as text. */
  private static final Set<String> TAKE_CHAR = Set.of("length", "char_length", "character_length");

  private final Map<ColumnId, ? extends Expr> columns;

  private KeptCasts(Map<ColumnId, ? extends Expr> columns) {
    this.columns = columns;
  }

  /** Replaces columns by ones of other types. Fails if an operator or a cast no longer applies. */
  public static Expr follow(Expr expr, Map<ColumnId, ? extends Expr> columns) {
    if (Collections.disjoint(Exprs.columns(expr), columns.keySet())) {
      return expr;
    }
    // PostgreSQL has forgotten the casts that had no effect.
    Expr stored = Retyping.withoutIdleCasts(expr);
    Expr kept = new KeptCasts(columns).carry(stored);
    try {
      // Where it means the same, the form that a query binds to lets the query find the index.
      Expr afresh = Retyping.rebind(stored, columns);
      return meaning(afresh).equals(meaning(kept)) ? afresh : kept;
    } catch (SqlException _) {
      return kept;
    }
  }

  /** Returns a form for comparing, without the casts and spellings that change no result. */
  public static Expr meaning(Expr expr) {
    return Exprs.rewrite(
        expr,
        node ->
            switch (node) {
              case Expr.Cast cast when cast.type().equals(Type.TEXT) && isVarchar(cast.operand()) ->
                  cast.operand();
              case Expr.Cast cast when cast.type().length() < 0 ->
                  new Expr.Cast(cast.type(), cast.operand(), false, cast.revision());
              default -> node;
            });
  }

  private Expr carry(Expr node) {
    if (Collections.disjoint(Exprs.columns(node), columns.keySet())) {
      return node;
    }
    if (node instanceof Expr.ColumnRef reference) {
      return Retyping.rebind(reference, columns);
    }
    if (node instanceof Expr.Cast cast && belongsToNullIf(cast)) {
      return carry(cast.operand());
    }
    if (node instanceof Expr.In in && readsColumns(in.candidates()) && hasImpliedCast(in)) {
      return carry(asComparisons(in));
    }
    List<Expr> operands =
        Exprs.children(node).stream().map(operand -> carryOperand(node, operand)).toList();
    return node instanceof Expr.In in && !readsColumns(in.candidates())
        ? Typing.anyOf(operands.getFirst(), operands.subList(1, operands.size()))
        : Retyping.rebuild(node, operands);
  }

  private Expr carryOperand(Expr parent, Expr operand) {
    boolean compared =
        parent instanceof Expr.Compare || parent instanceof Expr.In || isNullIf(parent);
    if (operand instanceof Expr.Cast cast && !cast.explicit() && !belongsToNullIf(cast)) {
      Kind from = cast.operand().type().kind();
      Expr carried = carry(cast.operand());
      boolean postgresHasNone =
          from == cast.type().kind()
              || (compared && COMPARED_UNCAST.contains(from))
              || (from == Kind.CHAR
                  && parent instanceof Expr.Call call
                  && TAKE_CHAR.contains(call.function()));
      return postgresHasNone ? carried : Typing.cast(carried, cast.type());
    }
    // PostgreSQL has no operators for varchar, and compares it as text.
    return compared && isVarchar(operand) ? Typing.cast(carry(operand), Type.TEXT) : carry(operand);
  }

  /** PostgreSQL compares with each column of a list by itself, where we use one type for all. */
  private static Expr asComparisons(Expr.In in) {
    List<Expr> tests =
        in.candidates().stream()
            .<Expr>map(candidate ->
                Typing.compare(Expr.Comparison.EQUAL, uncast(in.operand()), uncast(candidate)))
            .toList();
    return tests.size() == 1 ? tests.getFirst() : new Expr.Or(tests);
  }

  private static boolean hasImpliedCast(Expr node) {
    return Exprs.children(node).stream().anyMatch(operand -> !uncast(operand).equals(operand));
  }

  private static Expr uncast(Expr expr) {
    return expr instanceof Expr.Cast cast && !cast.explicit() ? cast.operand() : expr;
  }

  /** Binding NULLIF adds such a cast to give the result its first operand's type. */
  private static boolean belongsToNullIf(Expr.Cast cast) {
    return !cast.explicit()
        && isNullIf(cast.operand())
        && (cast.type().kind() == Kind.REAL || isVarchar(cast.operand()));
  }

  private static boolean isNullIf(Expr expr) {
    return expr instanceof Expr.Call call && call.function().equals("nullif");
  }

  private static boolean isVarchar(Expr expr) {
    return expr.type().kind() == Kind.VARCHAR;
  }

  private static boolean readsColumns(List<Expr> values) {
    return values.stream().anyMatch(value -> !Exprs.columns(value).isEmpty());
  }
}
