package io.anabranch.model.expr;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.google.common.primitives.Longs;
import io.anabranch.model.expr.Expr.And;
import io.anabranch.model.expr.Expr.Call;
import io.anabranch.model.expr.Expr.Case;
import io.anabranch.model.expr.Expr.Cast;
import io.anabranch.model.expr.Expr.Coalesce;
import io.anabranch.model.expr.Expr.ColumnRef;
import io.anabranch.model.expr.Expr.Compare;
import io.anabranch.model.expr.Expr.Constant;
import io.anabranch.model.expr.Expr.ExactCast;
import io.anabranch.model.expr.Expr.In;
import io.anabranch.model.expr.Expr.IsNull;
import io.anabranch.model.expr.Expr.Not;
import io.anabranch.model.expr.Expr.OnError;
import io.anabranch.model.expr.Expr.Or;
import io.anabranch.model.expr.Expr.Parameter;
import io.anabranch.model.expr.Expr.Pinned;
import io.anabranch.model.expr.Expr.Seeded;
import io.anabranch.model.expr.Expr.When;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import io.anabranch.model.type.Zone;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes constants, and walks and rewrites expressions. */
public final class Exprs {
  /** A NULL that takes its type from its context. */
  public static final Constant NULL = constant(Type.UNKNOWN, null);

  public static final Constant TRUE = constant(Type.BOOLEAN, true);
  public static final Constant FALSE = constant(Type.BOOLEAN, false);

  private Exprs() {}

  public static Constant constant(Type type, @Nullable Object value) {
    return new Constant(
        type, value == null ? null : ConstantBudget.charge(Values.encode(type, value)));
  }

  public static @Nullable Object value(Constant constant) {
    return constant.value() == null ? null : Values.decode(constant.type(), constant.value());
  }

  /** Returns a quoted literal, which takes its type from its context. */
  public static Constant literal(String text) {
    return constant(Type.UNKNOWN, text);
  }

  /**
   * Returns a number literal, signed or not, as the first of integer, bigint and numeric to hold
   * it.
   */
  public static Constant number(String text) {
    Long whole = Longs.tryParse(text);
    if (whole == null) {
      return constant(Type.NUMERIC, TextFormat.parse(Type.NUMERIC, text, Zone.UTC));
    }
    return constant(Values.longWidth(whole) <= Integer.BYTES ? Type.INTEGER : Type.BIGINT, whole);
  }

  public static List<Expr> children(Expr expr) {
    List<Expr> children = new ArrayList<>();
    mapChildren(
        expr,
        child -> {
          children.add(child);
          return child;
        });
    return children;
  }

  /** Returns the expression with other children, given in the order of {@link #children}. */
  public static Expr withChildren(Expr expr, List<Expr> children) {
    Iterator<Expr> next = children.iterator();
    return mapChildren(expr, _ -> next.next());
  }

  public static Expr mapChildren(Expr expr, UnaryOperator<Expr> map) {
    return switch (expr) {
      case Constant _, ColumnRef _, Parameter _, Expr.Input _ -> expr;
      case Cast cast ->
          new Cast(cast.type(), map.apply(cast.operand()), cast.explicit(), cast.revision());
      case ExactCast cast ->
          new ExactCast(cast.type(), map.apply(cast.operand()), cast.revision(), cast.explicit());
      case Call call ->
          new Call(
              call.type(),
              call.function(),
              mapAll(call.arguments(), map),
              call.revision(),
              call.zones());
      case Compare compare ->
          new Compare(compare.comparison(), map.apply(compare.left()), map.apply(compare.right()));
      case And and -> new And(mapAll(and.operands(), map));
      case Or or -> new Or(mapAll(or.operands(), map));
      case Not not -> new Not(map.apply(not.operand()));
      case IsNull isNull -> new IsNull(map.apply(isNull.operand()));
      case In in -> new In(map.apply(in.operand()), mapAll(in.candidates(), map));
      case Case choice ->
          new Case(
              choice.type(),
              choice.branches().stream()
                  .map(when -> new When(map.apply(when.condition()), map.apply(when.result())))
                  .toList(),
              map.apply(choice.otherwise()));
      case Coalesce coalesce -> new Coalesce(coalesce.type(), mapAll(coalesce.operands(), map));
      case OnError onError ->
          new OnError(map.apply(onError.attempt()), map.apply(onError.fallback()));
      case Pinned pinned -> new Pinned(pinned.environment(), map.apply(pinned.operand()));
      case Expr.Bounded bounded -> new Expr.Bounded(map.apply(bounded.operand()));
      case Expr.Updated update ->
          new Expr.Updated(
              update.statement(),
              update.names(),
              mapAll(update.inputs(), map),
              map.apply(update.condition()),
              map.apply(update.value()),
              update.guards().stream().map(guard -> guard.map(map)).toList());
      case Seeded seeded ->
          new Seeded(seeded.seed(), mapAll(seeded.key(), map), map.apply(seeded.operand()));
    };
  }

  private static List<Expr> mapAll(List<Expr> exprs, UnaryOperator<Expr> map) {
    List<Expr> mapped = new ArrayList<>(exprs.size());
    for (Expr expr : exprs) {
      mapped.add(map.apply(expr));
    }
    return List.copyOf(mapped);
  }

  /** Applies a rule to every node, children first. What the rule returns is not visited again. */
  public static Expr rewrite(Expr expr, UnaryOperator<Expr> rule) {
    return rule.apply(mapChildren(expr, child -> rewrite(child, rule)));
  }

  /** Returns every node, parents first. */
  public static Stream<Expr> walk(Expr expr) {
    return Streams.stream(Traverser.forTree(Exprs::children).depthFirstPreOrder(expr));
  }

  /** Replaces columns, all at once, by expressions of the same types. */
  public static Expr substitute(Expr expr, Map<ColumnId, ? extends Expr> replacements) {
    return rewrite(
        expr,
        node ->
            node instanceof ColumnRef column
                ? Objects.requireNonNullElse(replacements.get(column.column()), node)
                : node);
  }

  /** Returns the columns that an expression reads, in the order of their first use. */
  public static Set<ColumnId> columns(Expr expr) {
    return walk(expr)
        .filter(ColumnRef.class::isInstance)
        .map(node -> ((ColumnRef) node).column())
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Returns the column whose stored bytes are the expression's own, if there is one. */
  public static Optional<ColumnId> storedColumn(Expr expr) {
    return switch (expr) {
      case ColumnRef column -> Optional.of(column.column());
      case Cast cast when Casts.keepsBytes(cast.operand().type(), cast.type()) ->
          storedColumn(cast.operand());
      default -> Optional.empty();
    };
  }

  /** Returns the conditions that must all be true for this one to be. */
  public static List<Expr> conjuncts(Expr condition) {
    return condition instanceof And and
        ? and.operands().stream().flatMap(operand -> conjuncts(operand).stream()).toList()
        : List.of(condition);
  }

  public static Volatility volatility(Expr expr) {
    if (isOpen(expr, Volatility.VOLATILE, Seeded.class) || readsClock(expr)) {
      return Volatility.VOLATILE;
    }
    return isOpen(expr, Volatility.STABLE, Pinned.class) ? Volatility.STABLE : Volatility.IMMUTABLE;
  }

  private static boolean readsClock(Expr expr) {
    return (expr instanceof Call call && call.function().equals(TimeFunctions.CLOCK))
        || (!(expr instanceof Pinned) && children(expr).stream().anyMatch(Exprs::readsClock));
  }

  /** Returns whether a node of some volatility lies outside every node that would fix it. */
  private static boolean isOpen(Expr expr, Volatility volatility, Class<? extends Expr> fixer) {
    Volatility own =
        switch (expr) {
          case Call call -> Functions.of(call).volatility();
          case Cast cast when Casts.dependsOnSession(cast.operand().type(), cast.type()) ->
              Volatility.STABLE;
          case ExactCast cast when Casts.dependsOnSession(cast.operand().type(), cast.type()) ->
              Volatility.STABLE;
          default -> Volatility.IMMUTABLE;
        };
    if (own == volatility) {
      return true;
    }
    if (!fixer.isInstance(expr)) {
      for (Expr child : children(expr)) {
        if (isOpen(child, volatility, fixer)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether it turns an interval into text or JSON, and so depends on IntervalStyle. */
  public static boolean printsInterval(Expr expr) {
    return walk(expr)
        .flatMap(Exprs::printedOperands)
        .anyMatch(operand -> operand.type().scalar().kind() == Type.Kind.INTERVAL);
  }

  /** A function that takes any type can depend on the session only by printing it. */
  private static Stream<Expr> printedOperands(Expr node) {
    if (node instanceof Cast cast && cast.type().scalar().isText()) {
      return Stream.of(cast.operand());
    }
    if (!(node instanceof Call call) || Functions.of(call).volatility() != Volatility.STABLE) {
      return Stream.empty();
    }
    Signature function = Functions.of(call);
    return IntStream.range(0, call.arguments().size())
        .filter(
            i -> function.parameter(i) == Library.ANY || function.parameter(i) == Type.Kind.ARRAY)
        .mapToObj(call.arguments()::get);
  }

  /** Reads, in the session's zone, the timestamptz literals that name none, as DDL does at once. */
  public static Expr readLiterals(Expr expr, Environment environment) {
    return rewrite(
        expr,
        node ->
            node instanceof Cast cast
                    && cast.operand() instanceof Constant text
                    && text.type().equals(Type.UNKNOWN)
                ? constant(cast.type(), Evaluator.constant(cast, List.of(), environment))
                : node);
  }

  /**
   * Makes an expression immutable, so that every replica, now or after a restart, gets the same
   * value for a row. One that is immutable already comes back unchanged.
   *
   * @param key the row's primary key
   */
  public static Expr pin(Expr expr, Environment environment, long seed, List<Expr> key) {
    Expr pinned =
        isOpen(expr, Volatility.STABLE, Pinned.class) ? new Pinned(environment, expr) : expr;
    return volatility(pinned) == Volatility.VOLATILE ? new Seeded(seed, key, pinned) : pinned;
  }

  /** Lets an expression's random values be drawn anew each time, whatever the row's key. */
  public static Expr unseeded(Expr expr) {
    return rewrite(expr, node -> node instanceof Seeded seeded ? seeded.operand() : node);
  }
}
