package io.anabranch.sql.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.expr.Updates;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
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
    if (expr instanceof Expr.Updated update) {
      return rebind(update, update.inputs().stream().map(input -> rebind(input, columns)).toList());
    }
    return rebuild(
        expr,
        operands(expr, Retyping::withoutCoercion).stream()
            .map(operand -> rebind(operand, columns))
            .toList());
  }

  private static Expr rebind(Expr.Updated update, List<Expr> inputs) {
    List<ColumnId> places = new ArrayList<>();
    List<Expr> old = new ArrayList<>();
    Map<ColumnId, Expr> retyped = new HashMap<>();
    for (int i = 0; i <= inputs.size(); i++) {
      var place = new ColumnId(i);
      places.add(place);
      // The place after the inputs is the new value's, which has the type of the first.
      old.add(new Expr.ColumnRef(update.inputs().get(i % inputs.size()).type(), place));
      retyped.put(place, new Expr.ColumnRef(inputs.get(i % inputs.size()).type(), place));
    }
    retyped.values().removeAll(old);
    UnaryOperator<Expr> again =
        part -> Updates.closed(rebind(Updates.opened(part, old), retyped), places);
    return new Expr.Updated(
        update.statement(),
        update.names(),
        inputs,
        again.apply(update.condition()),
        Typing.assign(
            again.apply(update.value()), inputs.getFirst().type(), update.names().getFirst()),
        update.guards().stream().map(guard -> guard.map(again)).toList());
  }

  /** Rebinds a value that is stored in a column, whose own type may be new too. */
  public static Expr rebindAssigned(
      Expr value, Map<ColumnId, ? extends Expr> columns, Column column) {
    return keepingRevision(value, Binder.assign(rebind(withoutCoercion(value), columns), column));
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
    return asDefault(value, column.withType(type));
  }

  /**
   * Converts a value for use as a column's default. As in PostgreSQL, a constant stays as it was
   * written, so that a later type gets the digits which this one rounds away.
   */
  public static Expr asDefault(Expr written, Column column) {
    Type type = column.type();
    Expr assigned = Binder.assign(written, column);
    if (!(assigned instanceof Expr.Constant constant) || constant.value() == null) {
      return assigned;
    }
    boolean recoverable =
        withoutCoercion(assigned).equals(written)
            || written.equals(new Expr.Constant(type.unlimited(), constant.value()))
            || written.equals(assigned);
    return recoverable ? assigned : new Expr.Cast(type, written, false);
  }

  /** Returns the value of a column in a row that names none. */
  public static Expr valueOfDefault(Column column) {
    Expr value = Objects.requireNonNullElse(column.defaultValue(), Exprs.NULL);
    return Binder.assign(value instanceof Expr.Cast ? withoutCoercion(value) : value, column);
  }

  /**
   * Applies a written cast, and keeps it even if the operand has that length or precision already.
   * It has no effect until a merge finds the operand's columns widened.
   */
  public static Expr lastingCast(Expr operand, Type type) {
    return operand.type().equals(type) && type.length() >= 0 && !Exprs.columns(operand).isEmpty()
        ? new Expr.Cast(type, operand, true)
        : Typing.cast(operand, type);
  }

  /** Returns whether a cast is to the type that its operand has. */
  public static boolean isIdle(Expr.Cast cast) {
    return cast.type().equals(cast.operand().type());
  }

  public static Expr withoutIdleCasts(Expr expr) {
    return Exprs.rewrite(
        expr, node -> node instanceof Expr.Cast cast && isIdle(cast) ? cast.operand() : node);
  }

  /** Returns a node's operands without the casts that binding them would add again. */
  public static List<Expr> writtenOperands(Expr node) {
    return operands(node, Retyping::asWritten);
  }

  /** Returns a value without the cast that storing it in a column of its type would add again. */
  public static Expr writtenAssigned(Expr value) {
    if (value instanceof Expr.Cast(Type _, Expr.Constant constant, boolean explicit, _)
        && !explicit) {
      return constant;
    }
    Expr written = asWritten(value);
    return gives(value, () -> keepingRevision(value, Typing.assign(written, value.type(), "")))
        ? written
        : value;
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

  static Expr rebuild(Expr node, List<Expr> operands) {
    return switch (node) {
      case Expr.Cast cast -> cast(cast, operands.getFirst());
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
          Expr.OnError _,
          Expr.Pinned _,
          Expr.Seeded _,
          Expr.Updated _,
          Expr.Input _,
          Expr.Bounded _ ->
          Exprs.withChildren(node, operands);
    };
  }

  /** A cast that still takes the same kind keeps its revision, and with it its results. */
  private static Expr cast(Expr.Cast cast, Expr operand) {
    Expr rebuilt =
        cast.explicit()
            ? lastingCast(operand, cast.type())
            : Typing.assign(operand, cast.type(), "?column?");
    return keepingRevision(cast, rebuilt);
  }

  private static Expr keepingRevision(Expr before, Expr after) {
    return before instanceof Expr.Cast old
            && after instanceof Expr.Cast again
            && old.operand().type().kind() == again.operand().type().kind()
            && old.type().isText() == again.type().isText()
        ? new Expr.Cast(again.type(), again.operand(), again.explicit(), old.revision())
        : after;
  }

  /** A call that still takes the same kinds keeps its revision, and with it its results. */
  private static Expr call(Expr.Call call, List<Expr> operands) {
    Expr rebuilt =
        isOperator(call)
            ? Typing.operator(call.function(), operands)
            : Typing.function(call.function(), operands);
    if (!(rebuilt instanceof Expr.Call again)) {
      return rebuilt;
    }
    Integer revision = kinds(again).equals(kinds(call)) ? call.revision() : again.revision();
    return new Expr.Call(again.type(), again.function(), again.arguments(), revision, call.zones());
  }

  private static List<Type.Kind> kinds(Expr.Call call) {
    return call.arguments().stream().map(argument -> argument.type().kind()).toList();
  }

  public static boolean isOperator(Expr.Call call) {
    return !Character.isLetter(call.function().charAt(0));
  }

  private static Expr in(List<Expr> operands) {
    return Typing.in(
        operands.getFirst(),
        operands.subList(1, operands.size()),
        candidate -> !Exprs.columns(candidate).isEmpty());
  }

  static Expr caseOf(List<Expr> operands) {
    return Typing.caseOf(
        IntStream.range(0, operands.size() / 2)
            .mapToObj(i -> new Expr.When(operands.get(2 * i), operands.get(2 * i + 1)))
            .toList(),
        operands.getLast());
  }
}
