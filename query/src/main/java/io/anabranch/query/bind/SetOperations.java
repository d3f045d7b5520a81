package io.anabranch.query.bind;

import com.google.common.collect.Streams;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.Type;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.Recursion;
import io.anabranch.query.run.RowOrder;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Binds UNION, INTERSECT and EXCEPT, whose columns take the common types of their parts. */
final class SetOperations {
  /**
   * One of the queries.
   *
   * @param untyped by column, the bare literals and parameters, for which the query gives NULL
   */
  private record Part(BoundQuery query, Map<Integer, Term> untyped) {}

  private final Names names;
  private final ParameterSlots slots;

  private SetOperations(Names names) {
    this.names = names;
    this.slots = names.slots();
  }

  static BoundQuery bind(Query query, Names names) {
    BoundQuery all = new SetOperations(names).combine(query.firstPart(), query.unions());
    List<Expr.Parameter> variables = all.node().columns();
    List<Names.Attribute> attributes =
        Streams.zip(all.columns().stream(), variables.stream(), Names.Attribute::new).toList();
    names.add(List.of(new Names.Range("*UNION*", attributes, List.of())), attributes);
    var outputs =
        new Outputs(
            List.of(new Query.Output(new Term.Star(null), "*")), names, names.binder(), List.of());
    RowOrder order = outputs.order(query.orderBy());
    if (outputs.values().size() > outputs.columns().size()) {
      throw SqlException.unsupported("ordering a UNION by anything but its columns");
    }
    return new BoundQuery(
        all.columns(),
        QueryBinder.paged(
            QueryBinder.sorted(all.node(), order, variables::get),
            QueryBinder.paging(query, names)));
  }

  /** Binds a query of WITH RECURSIVE, whose last part may name the query itself. */
  static BoundQuery bindRecursive(Query.Common common, Query query, Names names) {
    if (query.unions().isEmpty()
        || query.unions().getLast().kind() != Query.SetKind.UNION
        || !query.with().isEmpty()
        || !query.orderBy().isEmpty()
        || query.limit() != null
        || query.offset() != null) {
      return QueryBinder.bind(query, names, List.of());
    }
    return new SetOperations(names).recursive(common, query);
  }

  private BoundQuery recursive(Query.Common common, Query query) {
    Query.Union last = query.unions().getLast();
    BoundQuery first =
        combine(query.firstPart(), query.unions().subList(0, query.unions().size() - 1));
    Expr.Parameter working = slots.register(Type.UNKNOWN);
    var mentioned = new AtomicBoolean();
    names.define(
        common.name(),
        () -> {
          if (mentioned.getAndSet(true)) {
            throw new SqlException(
                SqlState.INVALID_RECURSION,
                "recursive reference to query \""
                    + common.name()
                    + "\" must not appear more than once");
          }
          return new Listing(first.columns(), Recursion.lastRound(working))
              .bound("Last round of " + common.name(), List.of(working), slots)
              .renamed(common.columns(), names.binding().positions());
        });
    Part next = part(last.query());
    requireWidth(first, next);
    BoundQuery step = typed(next, first.types()::get);
    BoundQuery plain = combine(first, step, last);
    if (!mentioned.get()) {
      return plain;
    }
    if (!plain.types().equals(first.types())) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "recursive query \"%s\" has types %s in its non-recursive term but %s overall"
              .formatted(common.name(), first.types(), plain.types()),
          null,
          "Cast the output of the non-recursive term to the correct type.");
    }
    return new BoundQuery(
        plain.columns(),
        new Node.Recursive(
            first.node(),
            converted(step, first.types()),
            working,
            last.all(),
            slots.registers(first.types())));
  }

  private BoundQuery combine(Query first, List<Query.Union> others) {
    List<Part> parts =
        Stream.concat(Stream.of(first), others.stream().map(Query.Union::query))
            .map(this::part)
            .toList();
    parts.forEach(part -> requireWidth(parts.getFirst().query(), part));
    BoundQuery all = typed(parts.getFirst(), column -> firstType(parts, column));
    for (int i = 1; i < parts.size(); i++) {
      all = combine(all, typed(parts.get(i), all.types()::get), others.get(i - 1));
    }
    return all;
  }

  private BoundQuery combine(BoundQuery left, BoundQuery right, Query.Union how) {
    List<ResultColumn> columns =
        Streams.zip(
                left.columns().stream(),
                right.columns().stream(),
                (one, other) -> common(one, other, how.kind()))
            .toList();
    names.binding().positions().notePaired(left.columns(), right.columns());
    boolean union = how.kind() == Query.SetKind.UNION;
    if (!how.all() || !union) {
      names.binding().positions().notePicked(columns, columns);
      ResultColumn.types(columns).forEach(Typing::requireComparable);
    }
    List<Type> types = ResultColumn.types(columns);
    Node first = converted(left, types);
    Node second = converted(right, types);
    if (!union) {
      return new BoundQuery(
          columns,
          new Node.SetOp(
              how.kind(),
              List.of(how.all() ? first : new Node.Distinct(first), second),
              slots.registers(types)));
    }
    // A long chain becomes one node, and not a deep tree.
    Node earlier = !how.all() && first instanceof Node.Distinct(Node.SetOp set) ? set : first;
    List<Node> parts =
        earlier instanceof Node.SetOp set && set.kind() == how.kind()
            ? set.parts()
            : List.of(earlier);
    Node both =
        new Node.SetOp(how.kind(), Node.concat(parts, List.of(second)), slots.registers(types));
    return new BoundQuery(columns, how.all() ? both : new Node.Distinct(both));
  }

  private static void requireWidth(BoundQuery first, Part part) {
    if (part.query().columns().size() != first.columns().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "each UNION, INTERSECT or EXCEPT query must have the same number of columns");
    }
  }

  private Part part(Query written) {
    Query query = written.withoutParentheses();
    Map<ResultColumn.Place, Term> byPlace = new HashMap<>();
    List<Query.Output> outputs = new ArrayList<>(query.outputs());
    for (int item = 0; item < outputs.size() && query.unions().isEmpty(); item++) {
      Query.Output output = outputs.get(item);
      if (names.binder().isUntyped(output.value())) {
        byPlace.put(ResultColumn.Place.of(item), output.value());
        outputs.set(item, new Query.Output(new Term.Null(), output.name()));
      }
    }
    BoundQuery bound = QueryBinder.bind(query.withOutputs(outputs), names.inner(), List.of());
    Map<Integer, Term> untyped = new HashMap<>();
    for (int column = 0; column < bound.columns().size(); column++) {
      Term term = byPlace.get(bound.columns().get(column).place());
      if (term != null) {
        untyped.put(column, term);
      }
    }
    return new Part(bound, untyped);
  }

  /** PostgreSQL makes text of two literals that come first. */
  private static Type firstType(List<Part> parts, int column) {
    return parts.stream()
        .limit(2)
        .filter(part -> !part.untyped().containsKey(column))
        .map(part -> part.query().columns().get(column).type())
        .findFirst()
        .orElse(Type.TEXT);
  }

  /** Gives the part's untyped outputs their values. */
  private BoundQuery typed(Part part, IntFunction<Type> types) {
    if (part.untyped().isEmpty()) {
      return part.query();
    }
    List<Expr> values = new ArrayList<>(part.query().node().columns());
    List<ResultColumn> columns = new ArrayList<>(part.query().columns());
    Binder binder = names.binder();
    part.untyped()
        .forEach((column, term) -> {
          // A parameter that another mention has typed meanwhile keeps that type.
          Expr value =
              binder.isUntyped(term)
                  ? binder.bindAs(term, types.apply(column).unlimited(), "UNION")
                  : binder.bind(term);
          values.set(column, value);
          columns.set(column, retyped(columns.get(column), value.type()));
        });
    return new BoundQuery(columns, part.query().node().projected(values, slots));
  }

  private static ResultColumn common(ResultColumn left, ResultColumn right, Query.SetKind kind) {
    return retyped(
        left,
        Typing.commonType(
            List.of(new Expr.Constant(left.type(), null), new Expr.Constant(right.type(), null)),
            kind.name()));
  }

  private static ResultColumn retyped(ResultColumn column, Type type) {
    return new ResultColumn(column.name(), type, null, column.place());
  }

  private Node converted(BoundQuery query, List<Type> types) {
    return query.types().equals(types)
        ? query.node()
        : query
            .node()
            .projected(
                Streams.zip(query.node().columns().stream(), types.stream(), Typing::cast).toList(),
                slots);
  }
}
