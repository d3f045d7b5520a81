package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the rows of a statement that was planned again into the columns that were described before.
 */
final class Reshaper {
  private Reshaper() {}

  static UnaryOperator<List<Object>> of(
      List<ResultColumn> now, List<ResultColumn> described, Environment environment) {
    List<Evaluator> evaluators = new ArrayList<>();
    Layout noRow = new Layout(List.of(), List.of());
    for (int i = 0; i < described.size(); i++) {
      ResultColumn wanted = described.get(i);
      int source = find(now, wanted, i);
      evaluators.add(
          Evaluator.compile(
              conversion(new Expr.Parameter(now.get(source).type(), source), wanted), noRow));
    }
    return row -> {
      Frame frame = new Frame(noRow, row, environment);
      List<Object> reshaped = new ArrayList<>(evaluators.size());
      for (int i = 0; i < evaluators.size(); i++) {
        try {
          reshaped.add(evaluators.get(i).evaluate(frame));
        } catch (SqlException e) {
          throw noLongerFits(described.get(i), e);
        }
      }
      return reshaped;
    };
  }

  /**
   * A length or scale is no part of how a client reads a value, so it is not enforced. Nothing is
   * rounded or cut.
   */
  private static Expr conversion(Expr value, ResultColumn wanted) {
    Type type = wanted.type().unlimited();
    if (value.type().kind() == type.kind()) {
      return value;
    }
    try {
      Expr converted = Typing.cast(value, type);
      if (type.isText()) {
        return converted;
      }
      Expr changed =
          Typing.compare(
              Expr.Comparison.NOT_EQUAL, Typing.cast(converted, value.type().unlimited()), value);
      Expr failure = Typing.cast(Typing.cast(value, Type.TEXT), type);
      return Typing.caseOf(List.of(new Expr.When(changed, failure)), converted);
    } catch (SqlException e) {
      throw noLongerFits(wanted, e);
    }
  }

  private static int find(List<ResultColumn> now, ResultColumn wanted, int position) {
    if (position < now.size() && now.get(position).name().equals(wanted.name())) {
      return position;
    }
    return IntStream.range(0, now.size())
        .filter(i -> now.get(i).name().equals(wanted.name()))
        .findFirst()
        .orElseGet(() ->
            IntStream.range(0, now.size())
                .filter(i -> sameColumn(now.get(i).origin(), wanted.origin()))
                .findFirst()
                .orElseThrow(() ->
                    new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "cached plan must not change result type",
                        "Column \"" + wanted.name() + "\" was dropped.",
                        "Prepare the statement again.")));
  }

  private static boolean sameColumn(
      ResultColumn.@Nullable Origin left, ResultColumn.@Nullable Origin right) {
    return left != null && right != null && left.column().equals(right.column());
  }

  private static SqlException noLongerFits(ResultColumn column, SqlException cause) {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "a value of column \""
            + column.name()
            + "\" no longer fits type "
            + column.type().sqlName()
            + ", as which this statement was described",
        cause.getMessage(),
        "The schema has changed. Prepare the statement again.");
  }
}
