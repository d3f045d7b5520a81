package io.anabranch.sql.print;

import io.anabranch.model.expr.ArrayTyping;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.SequenceCalls;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Retyping;
import io.anabranch.sql.parse.Names;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** Writes expressions over one table's columns as SQL that binds to the same expression. */
final class ExpressionPrinter {
  private static final Set<String> WITHOUT_PARENTHESES =
      Set.of("current_date", "current_timestamp", "localtime", "localtimestamp");

  /** A longer input of an update is left out, or each update in a series would double the text. */
  private static final int LONGEST_INPUT = 500;

  private final Table table;
  private final List<String> inputs;

  ExpressionPrinter(Table table) {
    this(table, List.of());
  }

  private ExpressionPrinter(Table table, List<String> inputs) {
    this.table = table;
    this.inputs = inputs;
  }

  /** Writes a value that is stored in a column of its type. */
  String assigned(Expr value) {
    return print(Retyping.writtenAssigned(unwrapped(value)));
  }

  String print(Expr expr) {
    List<Expr> operands = Retyping.writtenOperands(expr);
    return switch (expr) {
      case Expr.Constant constant -> constant(constant);
      case Expr.ColumnRef reference -> Names.quote(table.column(reference.column()).name());
      case Expr.Parameter parameter -> "$" + (parameter.index() + 1);
      case Expr.Cast cast -> operand(cast.operand()) + "::" + FullNames.of(cast.type());
      case Expr.Call call when SequenceCalls.is(call) ->
          "nextval(%s::regclass)"
              .formatted(
                  SqlPrinter.literal(
                      FullNames.of(SequenceCalls.namespaceIn(call), SequenceCalls.nameIn(call))));
      case Expr.Call call -> call(call, ArrayTyping.withPathAsArray(call.function(), operands));
      case Expr.Compare compare -> infix(compare.comparison().symbol(), operands);
      case Expr.And _ -> infix("AND", operands);
      case Expr.Or _ -> infix("OR", operands);
      case Expr.Not(Expr.IsNull(Expr tested)) -> operand(tested) + " IS NOT NULL";
      case Expr.Not not -> "NOT " + operand(not.operand());
      case Expr.IsNull test -> operand(test.operand()) + " IS NULL";
      case Expr.In _ ->
          operand(operands.getFirst()) + " IN " + list(operands.subList(1, operands.size()));
      case Expr.Case _ -> choice(operands);
      case Expr.Coalesce _ -> "COALESCE" + list(operands);
      case Expr.ExactCast cast -> print(new Expr.Cast(cast.type(), cast.operand(), false));
      case Expr.OnError _, Expr.Pinned _, Expr.Seeded _, Expr.Bounded _ -> print(unwrapped(expr));
      case Expr.Updated update -> update(update);
      case Expr.Input input -> inputs.get(input.index());
    };
  }

  /** This is for messages. A diff has the statement itself. */
  private String update(Expr.Updated update) {
    var inner =
        new ExpressionPrinter(
            table,
            update.inputs().stream()
                .map(this::operand)
                .map(text -> text.length() > LONGEST_INPUT ? "(...)" : text)
                .toList());
    return update.condition().equals(Exprs.TRUE)
        ? inner.assigned(update.value())
        : inner.choice(
            List.of(update.condition(), update.value(), new Expr.Input(update.type(), 0)));
  }

  /** Writes an expression so that no operator beside it can take it apart. */
  String operand(Expr expr) {
    String text = print(expr);
    return isClosed(unwrapped(expr)) && !text.startsWith("-") ? text : "(" + text + ")";
  }

  static boolean isClosed(Expr expr) {
    return switch (expr) {
      case Expr.Call call ->
          !Retyping.isOperator(call)
              && !call.function().equals(ArrayTyping.ANY)
              && !call.function().equals(ArrayTyping.ALL);
      case Expr.Constant _,
          Expr.ColumnRef _,
          Expr.Parameter _,
          Expr.Input _,
          Expr.Cast _,
          Expr.Case _,
          Expr.Coalesce _ ->
          true;
      default -> false;
    };
  }

  private static Expr unwrapped(Expr expr) {
    return switch (expr) {
      case Expr.Pinned pinned -> unwrapped(pinned.operand());
      case Expr.Seeded seeded -> unwrapped(seeded.operand());
      case Expr.Bounded bounded -> unwrapped(bounded.operand());
      case Expr.OnError onError -> unwrapped(onError.attempt());
      default -> expr;
    };
  }

  static String constant(Expr.Constant constant) {
    Type type = constant.type();
    String cast = type.equals(Type.UNKNOWN) ? "" : "::" + FullNames.of(type);
    if (constant.value() == null) {
      return "NULL" + cast;
    }
    if (type.equals(Type.BOOLEAN)) {
      return String.valueOf(Exprs.value(constant));
    }
    String text = Retyping.text(constant);
    boolean numeral =
        (type.isInteger() || type.equals(Type.NUMERIC)) && Exprs.number(text).equals(constant);
    return numeral ? text : SqlPrinter.literal(text) + cast;
  }

  static boolean isWrittenAsCall(Expr.Call call) {
    return switch (call.function()) {
      case ArrayTyping.CONSTRUCTOR,
          ArrayTyping.ELEMENT,
          ArrayTyping.SLICE,
          ArrayTyping.ANY,
          ArrayTyping.ALL ->
          false;
      default -> !Retyping.isOperator(call);
    };
  }

  private String call(Expr.Call call, List<Expr> operands) {
    String name = call.function();
    if (Retyping.isOperator(call)) {
      return operands.size() == 1
          ? name + " " + operand(operands.getFirst())
          : infix(name, operands);
    }
    if (name.equals("extract")
        && operands.getFirst() instanceof Expr.Constant field
        && field.value() != null) {
      return "extract(%s FROM %s)"
          .formatted(SqlPrinter.literal(Retyping.text(field)), print(operands.getLast()));
    }
    return switch (name) {
      case ArrayTyping.CONSTRUCTOR ->
          operands.stream().map(this::print).collect(Collectors.joining(", ", "ARRAY[", "]"));
      case ArrayTyping.ELEMENT, ArrayTyping.SLICE ->
          (operands.getFirst() instanceof Expr.ColumnRef column
                  ? print(column)
                  : list(operands.subList(0, 1)))
              + operands.stream()
                  .skip(1)
                  .map(this::print)
                  .collect(Collectors.joining(":", "[", "]"));
      case ArrayTyping.ANY, ArrayTyping.ALL ->
          "%s %s %s (%s)"
              .formatted(
                  operand(operands.getFirst()),
                  Retyping.text((Expr.Constant) operands.getLast()),
                  name.equals(ArrayTyping.ANY) ? "ANY" : "ALL",
                  print(operands.get(1)));
      default ->
          WITHOUT_PARENTHESES.contains(name)
              ? name.toUpperCase(Locale.ROOT)
              : name + list(operands);
    };
  }

  private String choice(List<Expr> operands) {
    StringBuilder text = new StringBuilder("CASE");
    for (int i = 0; i + 1 < operands.size(); i += 2) {
      text.append(" WHEN ")
          .append(print(operands.get(i)))
          .append(" THEN ")
          .append(print(operands.get(i + 1)));
    }
    return text + " ELSE " + print(operands.getLast()) + " END";
  }

  private String infix(String symbol, List<Expr> operands) {
    return operands.stream().map(this::operand).collect(Collectors.joining(" " + symbol + " "));
  }

  private String list(List<Expr> items) {
    return items.stream().map(this::print).collect(Collectors.joining(", ", "(", ")"));
  }
}
