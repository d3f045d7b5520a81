package io.anabranch.sql.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Undoes and redoes what binding adds by itself, so that an expression can be printed as it was
 * written, or follow its columns to new types.
 */
public final class Retyping {
  private Retyping() {}

  /**
   * Replaces columns by expressions whose types may differ, and types the rest again. Fails if an
   * operator no longer applies.
   */
  public static Expr rebind(Expr expr, Map<ColumnId, ? extends Expr> columns) {
    if (Collections.disjoint(Exprs.columns(expr), columns.keySet())) {
      return expr;
    }
    if (expr instanceof Expr.ColumnRef reference) {
      return Objects.requireNonNull(columns.get(reference.column()));
    }
    return rebuild(
        expr,
        operands(expr, Retyping::withoutCoercion).stream()
            .map(operand -> rebindOperand(expr, operand, columns))
            .toList());
  }

  /**
   * PostgreSQL's operators and functions read a varchar as text, and go on doing so whatever it
   * becomes.
   */
  private static Expr rebindOperand(
      Expr parent, Expr operand, Map<ColumnId, ? extends Expr> columns) {
    Expr rebound = rebind(operand, columns);
    boolean readAsText =
        switch (operand.type().kind()) {
          case VARCHAR ->
              parent instanceof Expr.Call
                  || parent instanceof Expr.Compare
                  || parent instanceof Expr.In;
          case CHAR -> parent instanceof Expr.Call;
          default -> false;
        };
    return readAsText && !rebound.type().isText() ? Typing.cast(rebound, Type.TEXT) : rebound;
  }

  /** Rebinds a value that is stored in a column, whose own type may be new too. */
  public static Expr rebindAssigned(
      Expr value, Map<ColumnId, ? extends Expr> columns, Column column) {
    return Binder.assign(rebind(withoutCoercion(value), columns), column);
  }

  /**
   * Returns the default that a column keeps when it takes another type. As in PostgreSQL, USING
   * does not apply to it.
   */
  public static @Nullable Expr defaultOf(Column column, Type type) {
    if (column.defaultValue() == null || column.type().equals(type)) {
      return column.defaultValue();
    }
    Expr value = withoutCoercion(column.defaultValue());
    if (!Typing.canAssign(value.type(), type)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "default for column \"%s\" cannot be cast automatically to type %s"
              .formatted(column.name(), type));
    }
    return Binder.assign(value, column.withType(type));
  }

  /** Returns a node's operands without the casts that binding them would add again. */
  public static List<Expr> writtenOperands(Expr node) {
    return operands(node, Retyping::asWritten);
  }

  /** Returns a value without the cast that storing it in a column of its type would add again. */
  public static Expr writtenAssigned(Expr value) {
    Expr written = asWritten(value);
    return gives(value, () -> Typing.assign(written, value.type(), "")) ? written : value;
  }

  private static List<Expr> operands(Expr node, UnaryOperator<Expr> loosen) {
    List<Expr> bound = Exprs.children(node);
    UnaryOperator<Expr> onlyConstants =
        operand -> operand instanceof Expr.Constant ? loosen.apply(operand) : operand;
    return Stream.of(loosen, onlyConstants)
        .map(each -> bound.stream().map(each).toList())
        .filter(loose -> gives(node, () -> rebuild(node, loose)))
        .findFirst()
        .orElse(bound);
  }

  private static boolean gives(Expr expected, Supplier<Expr> binding) {
    try {
      return binding.get().equals(expected);
    } catch (SqlException _) {
      return false;
    }
  }

  private static Expr withoutCoercion(Expr expr) {
    return switch (expr) {
      case Expr.Cast cast when !cast.explicit() -> cast.operand();
      case Expr.Constant constant
          when constant.value() != null
              && (constant.type().isInteger() || constant.type().kind() == Type.Kind.NUMERIC) ->
          Exprs.number(text(constant));
      default -> expr;
    };
  }

  private static Expr asWritten(Expr expr) {
    if (!(expr instanceof Expr.Constant constant) || constant.type().equals(Type.BOOLEAN)) {
      return withoutCoercion(expr);
    }
    if (constant.value() == null) {
      return Exprs.NULL;
    }
    String text = text(constant);
    return Casts.Category.of(constant.type().kind()) == Casts.Category.NUMBER
            && Character.isDigit(text.charAt(text.length() - 1))
        ? Exprs.number(text)
        : Exprs.literal(text);
  }

  /** Returns a constant that is not NULL as text that reads the same in any time zone. */
  public static String text(Expr.Constant constant) {
    return TextFormat.format(
        constant.type(), Objects.requireNonNull(Exprs.value(constant)), ZoneOffset.UTC);
  }

  private static Expr rebuild(Expr node, List<Expr> operands) {
    return switch (node) {
      case Expr.Cast cast ->
          cast.explicit()
              ? Typing.cast(operands.getFirst(), cast.type())
              : Typing.assign(operands.getFirst(), cast.type(), "?column?");
      case Expr.Call call -> call(call, operands);
      case Expr.Compare compare ->
          Typing.compare(compare.comparison(), operands.getFirst(), operands.getLast());
      case Expr.And _, Expr.Or _, Expr.Not _ ->
          Exprs.withChildren(
              node,
              operands.stream()
                  .map(operand -> Typing.condition(operand, "AND, OR or NOT"))
                  .toList());
      case Expr.In _ -> in(operands);
      case Expr.Case _ -> caseOf(operands);
      case Expr.Coalesce _ -> Typing.function("coalesce", operands);
      case Expr.Constant _,
          Expr.ColumnRef _,
          Expr.Parameter _,
          Expr.ExactCast _,
          Expr.IsNull _,
          Expr.Pinned _,
          Expr.Seeded _ ->
          Exprs.withChildren(node, operands);
    };
  }

  /** A call that still takes the same kinds keeps its revision, and with it its results. */
  private static Expr call(Expr.Call call, List<Expr> operands) {
    Expr rebuilt =
        isOperator(call)
            ? Typing.operator(call.function(), operands)
            : Typing.function(call.function(), operands);
    return rebuilt instanceof Expr.Call again && kinds(again).equals(kinds(call))
        ? new Expr.Call(again.type(), again.function(), again.arguments(), call.revision())
        : rebuilt;
  }

  private static List<Type.Kind> kinds(Expr.Call call) {
    return call.arguments().stream().map(argument -> argument.type().kind()).toList();
  }

  public static boolean isOperator(Expr.Call call) {
    return !Character.isLetter(call.function().charAt(0));
  }

  static Expr in(List<Expr> operands) {
    return Typing.in(operands.getFirst(), operands.subList(1, operands.size()));
  }

  static Expr caseOf(List<Expr> operands) {
    return Typing.caseOf(
        IntStream.range(0, operands.size() / 2)
            .mapToObj(i -> new Expr.When(operands.get(2 * i), operands.get(2 * i + 1)))
            .toList(),
        operands.getLast());
  }
}
