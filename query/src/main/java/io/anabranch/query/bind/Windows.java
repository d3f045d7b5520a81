package io.anabranch.query.bind;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.schema.Index;
import io.anabranch.model.type.Type;
import io.anabranch.query.algebra.AggregateCall;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.algebra.WindowCall;
import io.anabranch.query.run.WindowFrame;
import io.anabranch.query.run.WindowFunction;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.WindowSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Binds the window functions of one query. Those with the same partitions and order share a sort.
 */
final class Windows {
  private record Ordering(List<Expr> partition, List<Index.Part> order) {
    Ordering map(UnaryOperator<Expr> change) {
      return new Ordering(
          partition.stream().map(change).toList(),
          order.stream()
              .map(part ->
                  new Index.Part(change.apply(part.value()), part.descending(), part.nullsFirst()))
              .toList());
    }
  }

  private final Names names;
  private final Binder binder;
  private final Map<Term, Expr> shared = new HashMap<>();
  private final Map<String, WindowSpec> named = new HashMap<>();
  private final ListMultimap<Ordering, WindowCall> calls = LinkedListMultimap.create();

  Windows(List<Query.NamedWindow> definitions, Names names, Binder binder) {
    this.names = names;
    this.binder = binder;
    for (Query.NamedWindow definition : definitions) {
      if (named.put(definition.name(), resolve(definition.window())) != null) {
        throw error("window \"" + definition.name() + "\" is already defined");
      }
    }
  }

  Expr bind(Term.Window term) {
    Expr known = shared.get(term);
    if (known != null) {
      return known;
    }
    WindowSpec window = resolve(term.over());
    WindowCall call = call(term.call(), frame(window));
    calls.put(
        new Ordering(
            window.partitionBy().stream().map(this::key).toList(),
            window.orderBy().stream()
                .map(key -> new Index.Part(key(key.value()), key.descending(), key.nullsFirst()))
                .toList()),
        call);
    if (!names
        .binding()
        .variables()
        .differFromCopies(Node.concat(call.arguments(), List.of(call.filter())))) {
      shared.put(term, call.result());
    }
    return call.result();
  }

  private Expr key(Term term) {
    Expr key = binder.bind(term);
    Typing.requireComparable(key.type());
    return key;
  }

  UnaryOperator<Node> steps(UnaryOperator<Expr> overGroups) {
    ListMultimap<Ordering, WindowCall> grouped = LinkedListMultimap.create();
    calls.forEach((ordering, call) -> grouped.put(ordering.map(overGroups), call.map(overGroups)));
    return input -> {
      Node node = input;
      for (Ordering ordering : grouped.keySet()) {
        node = step(node, ordering, List.copyOf(grouped.get(ordering)));
      }
      return node;
    };
  }

  private Node step(Node input, Ordering ordering, List<WindowCall> its) {
    var keys = new Extension(input, names.slots());
    List<Expr.Parameter> partition = ordering.partition().stream().map(keys::variableFor).toList();
    List<Node.SortKey> order =
        ordering.order().stream()
            .map(part ->
                new Node.SortKey(
                    keys.variableFor(part.value()), part.descending(), part.nullsFirst()))
            .toList();
    List<Node.SortKey> all =
        Node.concat(
            partition.stream().map(key -> new Node.SortKey(key, false, false)).toList(), order);
    return new Node.Window(
        all.isEmpty() ? input : new Node.Sort(keys.node(), all),
        partition,
        order.stream().map(Node.SortKey::variable).toList(),
        its);
  }

  private WindowSpec resolve(WindowSpec window) {
    if (window.base() == null) {
      return window;
    }
    WindowSpec base = named.get(window.base());
    if (base == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "window \"" + window.base() + "\" does not exist");
    }
    if (window.equals(WindowSpec.named(window.base()))) {
      return base;
    }
    if (!window.partitionBy().isEmpty()
        || base.frame() != null
        || (!window.orderBy().isEmpty() && !base.orderBy().isEmpty())) {
      throw error("cannot override the clauses of window \"" + window.base() + "\"");
    }
    return new WindowSpec(
        null, base.partitionBy(), Node.concat(base.orderBy(), window.orderBy()), window.frame());
  }

  private WindowFrame frame(WindowSpec window) {
    WindowSpec.Frame frame = Objects.requireNonNullElse(window.frame(), WindowSpec.Frame.DEFAULT);
    return new WindowFrame(frame.byPeers(), edge(frame.start()), edge(frame.end()));
  }

  private WindowFrame.Edge edge(WindowSpec.Edge edge) {
    return new WindowFrame.Edge(
        edge.side(), Objects.requireNonNull(QueryBinder.count(edge.offset(), "ROWS", names)));
  }

  private WindowCall call(Term.Call call, WindowFrame frame) {
    if (call.distinct() || !call.orderBy().isEmpty()) {
      throw SqlException.unsupported("DISTINCT or ORDER BY inside a window function");
    }
    if (Aggregates.isAggregate(call)) {
      AggregateCall aggregate = new Aggregates(names, binder).bind(call);
      return new WindowCall(
          aggregate.result(),
          new WindowFunction.Folded(aggregate.fold()),
          aggregate.filter(),
          aggregate.arguments(),
          frame);
    }
    WindowFunction.BuiltIn function =
        builtIn(call.name())
            .orElseThrow(() -> {
              var _ = binder.bind(call);
              return new SqlException(
                  SqlState.WRONG_OBJECT_TYPE,
                  "OVER specified, but "
                      + call.name()
                      + " is not a window function nor an aggregate function");
            });
    if (call.filter() != null) {
      throw SqlException.unsupported("FILTER for a window function that is no aggregate");
    }
    List<Expr> arguments = arguments(function, call);
    Type type =
        switch (function) {
          case ROW_NUMBER, RANK, DENSE_RANK -> Type.BIGINT;
          case PERCENT_RANK, CUME_DIST -> Type.DOUBLE;
          case NTILE -> Type.INTEGER;
          case LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE ->
              arguments.getFirst().type().unlimited();
        };
    return new WindowCall(names.slots().register(type), function, Exprs.TRUE, arguments, frame);
  }

  static Optional<WindowFunction.BuiltIn> builtIn(String name) {
    return Stream.of(WindowFunction.BuiltIn.values())
        .filter(each -> each.name().equalsIgnoreCase(name))
        .findFirst();
  }

  private List<Expr> arguments(WindowFunction.BuiltIn function, Term.Call call) {
    List<Term> terms = call.arguments();
    int count = terms.size();
    boolean fits =
        switch (function) {
          case ROW_NUMBER, RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> count == 0;
          case NTILE, FIRST_VALUE, LAST_VALUE -> count == 1;
          case NTH_VALUE -> count == 2;
          case LAG, LEAD -> count >= 1 && count <= 3;
        };
    if (!fits) {
      throw SetFunctions.wrongArgumentCount(call);
    }
    return switch (function) {
      case NTILE -> List.of(integer(terms.getFirst(), call));
      case NTH_VALUE -> List.of(binder.bind(terms.getFirst()), integer(terms.getLast(), call));
      case LAG, LEAD -> {
        Expr value = binder.bindOpen(terms.getFirst());
        Expr offset = integer(count > 1 ? terms.get(1) : new Term.Numeral("1"), call);
        Expr otherwise = count > 2 ? binder.bindOpen(terms.get(2)) : Exprs.NULL;
        Type type = Typing.commonType(List.of(value, otherwise), call.name());
        yield List.of(
            binder.convert(value, type, call.name()),
            offset,
            binder.convert(otherwise, type, call.name()));
      }
      default -> terms.stream().map(binder::bind).toList();
    };
  }

  private Expr integer(Term term, Term.Call call) {
    return binder.bindAs(term, Type.INTEGER, call.name());
  }

  private static SqlException error(String message) {
    return new SqlException(SqlState.WINDOWING_ERROR, message);
  }
}
