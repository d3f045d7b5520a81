package io.anabranch.query.bind;

import com.google.common.collect.Streams;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.Type;
import io.anabranch.query.algebra.CommonQuery;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.algebra.Subquery;
import io.anabranch.query.algebra.Variables;
import io.anabranch.query.run.Paging;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.util.List;

/** Binds the subqueries of expressions. */
record Subqueries(Names outer) {
  Expr value(Term.Subquery subquery) {
    Variables variables = outer.binding().variables();
    if (subquery.use() == Term.Subquery.Use.EXISTS) {
      outer.binding().noteSubquery(subquery.query());
      return variables.subquery(
          Type.BOOLEAN,
          Subquery.Whole.EXISTS,
          QueryBinder.bindForExistence(subquery.query(), outer.inner()));
    }
    BoundQuery query = bind(subquery.query(), 1);
    ResultColumn column = query.columns().getFirst();
    if (subquery.use() == Term.Subquery.Use.SCALAR) {
      return variables.subquery(column.type(), Subquery.Whole.SCALAR, query.node());
    }
    return variables.subquery(
        column.type().unlimited().array(), Subquery.Whole.ARRAY, query.node());
  }

  /** Binds {@code value op ANY (query)}. ALL holds where the opposite holds for none. */
  Expr quantified(Term.Quantified term, Term.Subquery list, Binder binder) {
    Binding binding = outer.binding();
    List<Expr> values =
        (term.value() instanceof Term.Form row && row.kind() == Term.Form.Kind.ROW
                ? row.operands()
                : List.of(term.value()))
            .stream().map(binder::bindOpen).toList();
    Node query = bind(list.query(), values.size()).node();
    if (list.use() == Term.Subquery.Use.ARRAY && binding.variables().hasEffect(query)) {
      // An array is made whole: no outer condition passes the limit, and the sort reads every row.
      query = new Node.Sort(new Node.Limit(query, Paging.NONE), List.of());
    }
    Expr any;
    if (term.symbol().equals(term.all() ? "<>" : "=")) {
      List<Expr.Compare> tests =
          Streams.zip(
                  values.stream(),
                  query.columns().stream(),
                  (value, column) -> Typing.compare(Expr.Comparison.EQUAL, value, column))
              .toList();
      tests.forEach(binding.parameters()::learn);
      any =
          binding
              .variables()
              .subquery(
                  Type.BOOLEAN,
                  new Subquery.In(tests.stream().map(Expr.Compare::left).toList()),
                  query.projected(
                      tests.stream().map(Expr.Compare::right).toList(), binding.slots()));
    } else if (values.size() == 1) {
      Expr value = values.getFirst();
      boolean untyped = value.type().equals(Type.UNKNOWN);
      var held =
          new Definition(binding.slots().register(value.type()), untyped ? Exprs.NULL : value);
      Node rows =
          binding.variables().free(query).isEmpty()
              ? new CommonQuery("of ANY or ALL", query, true).mention(binding.slots())
              : query;
      Expr test =
          binding
              .parameters()
              .learn(
                  Typing.condition(
                      Typing.operator(
                          term.symbol(),
                          List.of(untyped ? value : held.variable(), rows.columns().getFirst())),
                      "ANY or ALL"));
      any =
          binding
              .variables()
              .subquery(
                  Type.BOOLEAN,
                  new Subquery.Any(held, term.all() ? new Expr.Not(test) : test),
                  rows);
    } else {
      throw SqlException.unsupported("comparing a row with a subquery, other than by IN,");
    }
    return term.all() ? new Expr.Not(any) : any;
  }

  private BoundQuery bind(Query text, int width) {
    outer.binding().noteSubquery(text);
    BoundQuery query = QueryBinder.bind(text, outer.inner(), List.of());
    if (query.columns().size() != width) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          width == 1
              ? "subquery must return only one column"
              : "subquery must return " + width + " columns");
    }
    return query;
  }
}
