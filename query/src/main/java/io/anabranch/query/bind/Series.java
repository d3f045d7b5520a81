package io.anabranch.query.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Type;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.RowSource;
import io.anabranch.sql.bind.Binder;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** generate_series of numerics or timestamps. */
final class Series {
  private Series() {}

  /** Takes the bounds and the step, as yet untyped, and what makes each an input of the rows. */
  static Listing of(List<Expr> arguments, String name, Names names, Function<Expr, Formula> input) {
    Type common = Typing.commonType(arguments.subList(0, 2), "generate_series").unlimited();
    Type type =
        common.equals(Type.DATE) ? Type.TIMESTAMPTZ : common.isInteger() ? Type.NUMERIC : common;
    Type stepType = type.isTimestamp() ? Type.INTERVAL : type;
    Expr step = arguments.size() == 3 ? arguments.getLast() : Exprs.number("1");
    if (!(type.isTimestamp() || type.equals(Type.NUMERIC))
        || !Casts.allowed(step.type(), stepType, Casts.Context.IMPLICIT)) {
      throw SqlException.unsupported("generate_series of these types");
    }
    Binder binder = names.binder();
    List<Formula> given =
        Stream.of(
                binder.convert(arguments.get(0), type, name),
                binder.convert(arguments.get(1), type, name),
                binder.convert(step, stepType, name))
            .map(input)
            .toList();
    List<Expr.Parameter> state = names.slots().registers(List.of(type, type, stepType));
    var isZero = new Formula(Typing.operator("=", List.of(state.get(2), Exprs.literal("0"))));
    var goesOn =
        new Formula(
            Typing.caseOf(
                List.of(
                    new Expr.When(
                        Typing.operator(">", List.of(state.get(2), Exprs.literal("0"))),
                        Typing.operator("<=", List.of(state.get(0), state.get(1))))),
                Typing.operator(">=", List.of(state.get(0), state.get(1)))));
    List<Formula> advanced =
        Formula.all(
            List.of(
                Typing.operator("+", List.of(state.get(0), state.get(2))),
                state.get(1),
                state.get(2)));
    return new Listing(
        List.of(new ResultColumn(name, type)),
        execution -> {
          execution.load(state, Formula.evaluate(given, execution));
          if (goesOn.evaluate(execution) == null || isZero.evaluate(execution) == null) {
            return RowSource.EMPTY;
          }
          if (isZero.holds(execution)) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
          }
          return () -> {
            if (!goesOn.holds(execution)) {
              return null;
            }
            List<Object> row = Collections.singletonList(execution.get(state.getFirst().index()));
            execution.load(state, Formula.evaluate(advanced, execution));
            return row;
          };
        });
  }
}
