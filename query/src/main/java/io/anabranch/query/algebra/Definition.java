package io.anabranch.query.algebra;

import com.google.common.collect.Streams;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** A variable and its value. One that is its own value is passed on from the input. */
public record Definition(Expr.Parameter variable, Expr value) {
  public static List<Expr.Parameter> variables(List<Definition> definitions) {
    return definitions.stream().map(Definition::variable).toList();
  }

  public static List<Expr> values(List<Definition> definitions) {
    return definitions.stream().map(Definition::value).toList();
  }

  public static List<Definition> zip(List<Expr.Parameter> variables, List<? extends Expr> values) {
    return Streams.zip(variables.stream(), values.stream(), Definition::new).toList();
  }

  /** Returns what replaces these variables by their values. */
  public static UnaryOperator<Expr> inlining(List<Definition> definitions) {
    Map<Expr, Expr> values = new HashMap<>();
    definitions.forEach(each -> values.put(each.variable(), each.value()));
    return expr ->
        Exprs.rewrite(
            expr, part -> part instanceof Expr.Parameter ? values.getOrDefault(part, part) : part);
  }
}
