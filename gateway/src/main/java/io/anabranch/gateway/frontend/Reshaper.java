package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Formula;
import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Type;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the rows of a statement that was planned again into the columns that were described before.
 */
final class Reshaper {
  /** Makes one described column, if the value survives the way there and back. */
  private record Conversion(ResultColumn column, Evaluator value, Evaluator isExact) {
    @Nullable Object apply(Frame frame) {
      try {
        if (isExact.test(frame)) {
          return value.evaluate(frame);
        }
      } catch (SqlException e) {
        throw noLongerFits(column, e.getMessage());
      }
      throw noLongerFits(column, "It would be rounded or cut.");
    }
  }

  private Reshaper() {}

  /** An enum is sent as its text, and the version that was described may lack a newer value. */
  static List<ResultColumn> withEnumsAsText(List<ResultColumn> described) {
    return described.stream()
        .map(column ->
            column.type().isEnum()
                ? new ResultColumn(column.name(), Type.TEXT, column.origin(), null)
                : column)
        .toList();
  }

  static UnaryOperator<List<Object>> of(
      List<ResultColumn> now, List<ResultColumn> described, Environment environment) {
    List<Conversion> conversions =
        IntStream.range(0, described.size())
            .mapToObj(i -> {
              int source = find(now, described.get(i), i);
              return conversion(
                  new Expr.Parameter(now.get(source).type(), source), described.get(i));
            })
            .toList();
    return row -> {
      Frame frame = new Frame(Formula.NO_ROW, row, environment);
      Object[] reshaped = new Object[conversions.size()];
      Arrays.setAll(reshaped, i -> conversions.get(i).apply(frame));
      return Arrays.asList(reshaped);
    };
  }

  /** A length or scale is no part of how a client reads a value, so it is not enforced. */
  private static Conversion conversion(Expr value, ResultColumn wanted) {
    Type type = wanted.type().unlimited();
    boolean sameKind = value.type().kind() == type.kind();
    Expr converted = sameKind ? value : cast(value, type);
    Expr exact =
        sameKind || type.isText()
            ? Exprs.TRUE
            : new Expr.Not(
                Typing.compare(
                    Expr.Comparison.DISTINCT, cast(converted, value.type().unlimited()), value));
    return new Conversion(
        wanted,
        Evaluator.compile(converted, Formula.NO_ROW),
        Evaluator.compile(exact, Formula.NO_ROW));
  }

  private static Expr cast(Expr value, Type type) {
    return Typing.cast(
        Casts.allowed(value.type().kind(), type.kind(), Casts.Context.EXPLICIT)
            ? value
            : Typing.cast(value, Type.TEXT),
        type);
  }

  private static int find(List<ResultColumn> now, ResultColumn wanted, int position) {
    if (position < now.size() && now.get(position).name().equals(wanted.name())) {
      return position;
    }
    return IntStream.concat(
            IntStream.range(0, now.size()).filter(i -> now.get(i).name().equals(wanted.name())),
            IntStream.range(0, now.size())
                .filter(i -> sameColumn(now.get(i).origin(), wanted.origin())))
        .findFirst()
        .orElseThrow(() ->
            new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "cached plan must not change result type",
                "Column \"" + wanted.name() + "\" was dropped.",
                "Prepare the statement again."));
  }

  private static boolean sameColumn(
      ResultColumn.@Nullable Origin left, ResultColumn.@Nullable Origin right) {
    return left != null && right != null && left.column().equals(right.column());
  }

  private static SqlException noLongerFits(ResultColumn column, String reason) {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "a value of column \""
            + column.name()
            + "\" no longer fits type "
            + column.type().sqlName()
            + ", as which this statement was described",
        reason,
        "The schema has changed. Prepare the statement again.");
  }
}
