package io.anabranch.query.algebra;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Type;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.ParameterSlots.Trait;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Query;
import java.util.Collections;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Knows the subqueries of one statement, and what its trees depend on. */
public final class Variables {
  private final ParameterSlots slots;
  private final Map<Expr.Parameter, Subquery> subqueries = new LinkedHashMap<>();
  private final IdentityHashMap<Node, Set<Expr.Parameter>> free = new IdentityHashMap<>();
  private final IdentityHashMap<Node, Boolean> volatility = new IdentityHashMap<>();
  private final IdentityHashMap<Node, Set<Trait>> effects = new IdentityHashMap<>();
  private final IdentityHashMap<Node, Set<Expr.Parameter>> columns = new IdentityHashMap<>();
  private final IdentityHashMap<Node, Boolean> drawing = new IdentityHashMap<>();

  public Variables(ParameterSlots slots) {
    this.slots = slots;
  }

  public ParameterSlots slots() {
    return slots;
  }

  /** Returns a slot that stands for a subquery. */
  public Expr.Parameter subquery(Type type, Subquery.Use use, Node query) {
    List<Expr> operands =
        switch (use) {
          case Subquery.Whole _ -> List.of();
          case Subquery.In in -> in.values();
          case Subquery.Any any -> List.of(any.value().value());
        };
    boolean correlated = !free(query).isEmpty();
    Set<Trait> traits = EnumSet.noneOf(Trait.class);
    if (correlated && isVolatile(query)) {
      traits.add(Trait.VOLATILE);
    }
    traits.addAll(effectsOf(query));
    Expr.Parameter slot =
        slots.deferred(type, Node.concat(operands, List.copyOf(free(query))), traits);
    subqueries.put(slot, new Subquery(use, query, correlated));
    return slot;
  }

  public Map<Expr.Parameter, Subquery> subqueries() {
    return Collections.unmodifiableMap(subqueries);
  }

  /** Returns the variables that a tree reads and does not define. */
  public Set<Expr.Parameter> free(Node node) {
    Set<Expr.Parameter> known = free.get(node);
    if (known != null) {
      return known;
    }
    Set<Expr.Parameter> read = slots.reads(node.expressions());
    node.inputs().forEach(input -> read.addAll(free(input)));
    read.removeIf(variable -> node.inputs().stream().anyMatch(input -> gives(input, variable)));
    switch (node) {
      case Node.Scan scan -> scan.row().variables().forEach(read::remove);
      case Node.Mention mention -> read.addAll(free(mention.common().query()));
      case Node.Recursive recursive -> read.remove(recursive.working());
      default -> {}
    }
    free.put(node, read);
    return read;
  }

  /** Returns whether a tree reads the columns of another. */
  public boolean dependsOn(Node node, Node other) {
    return free(node).stream().anyMatch(variable -> gives(other, variable));
  }

  public boolean reads(Expr expr, Node node) {
    Binder.checkCancelled();
    return slots.reads(List.of(expr)).stream().anyMatch(variable -> gives(node, variable));
  }

  /** A join's columns are not listed, since a hundred wide tables have very many at each level. */
  private boolean gives(Node node, Expr.Parameter variable) {
    return node instanceof Node.Join join
        ? (join.kind().showsRight() && gives(join.right(), variable))
            || gives(join.left(), variable)
        : columns.computeIfAbsent(node, _ -> Set.copyOf(node.columns())).contains(variable);
  }

  /** Returns whether it matters how often, and how far, a tree is run. */
  public boolean isVolatile(Node node) {
    Boolean known = volatility.get(node);
    if (known == null) {
      known =
          locks(node)
              || (node instanceof Node.Mention mention && isVolatile(mention.common().query()))
              || node.expressions().stream().anyMatch(slots::isVolatile)
              || node.inputs().stream().anyMatch(this::isVolatile);
      volatility.put(node, known);
    }
    return known;
  }

  /**
   * Returns whether a second copy of the expressions could give other values, if only by a subquery
   * that runs once.
   */
  public boolean differFromCopies(List<? extends Expr> exprs) {
    return exprs.stream().anyMatch(slots::isVolatile)
        || slots.slotsIn(exprs).stream()
            .map(subqueries::get)
            .filter(Objects::nonNull)
            .map(Subquery::query)
            .anyMatch(this::differsFromCopy);
  }

  private boolean differsFromCopy(Node node) {
    Boolean known = drawing.get(node);
    if (known == null) {
      known =
          isVolatile(node)
              || differFromCopies(node.expressions())
              || node.inputs().stream().anyMatch(this::differsFromCopy);
      drawing.put(node, known);
    }
    return known;
  }

  /**
   * Returns whether the only effects of these expressions are row locks of subqueries that run
   * once.
   */
  public boolean atMostLockOnce(List<? extends Expr> exprs) {
    return slots.slotsIn(exprs).stream()
        .filter(slots::hasEffect)
        .map(subqueries::get)
        .allMatch(found -> found != null && !found.correlated() && atMostLocks(found.query()));
  }

  private boolean atMostLocks(Node node) {
    return !hasEffect(node)
        || (atMostLockOnce(node.expressions())
            && !(node instanceof Node.Mention mention && !atMostLocks(mention.common().query()))
            && node.inputs().stream().allMatch(this::atMostLocks));
  }

  /** Returns whether their only effects are subqueries' row locks, none with SKIP LOCKED. */
  public boolean onlyWaitForRows(List<? extends Expr> exprs) {
    return slots.slotsIn(exprs).stream()
        .filter(slots::hasEffect)
        .map(subqueries::get)
        .allMatch(found -> found != null && onlyWaitsForRows(found.query()));
  }

  private boolean onlyWaitsForRows(Node node) {
    Node.Reading reading =
        node instanceof Node.Lock lock
            ? lock.locking()
            : node instanceof Node.Scan scan ? scan.reading() : null;
    return !hasEffect(node)
        || (!(reading instanceof Node.Locking locking
                && locking.mode().patience() == Query.Locking.Patience.SKIP_LOCKED)
            && onlyWaitForRows(node.expressions())
            && !(node instanceof Node.Mention mention
                && !onlyWaitsForRows(mention.common().query()))
            && node.inputs().stream().allMatch(this::onlyWaitsForRows));
  }

  /** Returns whether the subqueries of these expressions read any of these tables. */
  public boolean scanAny(List<? extends Expr> exprs, Set<TableId> tables) {
    return slots.slotsIn(exprs).stream()
        .map(subqueries::get)
        .anyMatch(found -> found != null && scansAny(found.query(), tables));
  }

  private boolean scansAny(Node node, Set<TableId> tables) {
    return (node instanceof Node.Scan scan && tables.contains(scan.row().table().id()))
        || (node instanceof Node.Mention mention && scansAny(mention.common().query(), tables))
        || scanAny(node.expressions(), tables)
        || node.inputs().stream().anyMatch(input -> scansAny(input, tables));
  }

  private static boolean locks(Node node) {
    return node instanceof Node.Lock
        || (node instanceof Node.Scan scan && scan.reading() instanceof Node.Locking);
  }

  public boolean hasEffect(Node node) {
    return !effectsOf(node).isEmpty();
  }

  /** The effects of a WITH query that another part has named are that part's. */
  private Set<Trait> effectsOf(Node node) {
    Set<Trait> known = effects.get(node);
    if (known != null) {
      return known;
    }
    Set<Trait> found = locks(node) ? EnumSet.of(Trait.EFFECT) : EnumSet.noneOf(Trait.class);
    if (node instanceof Node.Mention mention && !mention.common().isShared()) {
      found.addAll(effectsOf(mention.common().query()));
    }
    if (node instanceof Node.With with) {
      with.queries().forEach(common -> found.addAll(effectsOf(common.query())));
    }
    List<? extends Expr> expressions = node.expressions();
    Stream.of(Trait.EFFECT, Trait.READS_SEQUENCE, Trait.MOVES_SEQUENCE)
        .filter(trait -> expressions.stream().anyMatch(each -> slots.has(each, trait)))
        .forEach(found::add);
    node.inputs().forEach(input -> found.addAll(effectsOf(input)));
    effects.put(node, found);
    return found;
  }

  /**
   * Returns a condition as an equality of a value of the left side with one of the right, if it is
   * one.
   */
  public Optional<Expr.Compare> joinKey(Expr condition, Node left, Node right) {
    if (!(condition instanceof Expr.Compare(var comparison, Expr first, Expr second))
        || comparison != Expr.Comparison.EQUAL) {
      return Optional.empty();
    }
    return Stream.of(
            new Expr.Compare(comparison, first, second),
            new Expr.Compare(comparison, second, first))
        .filter(key ->
            reads(key.right(), right)
                && !reads(key.left(), right)
                && reads(key.left(), left)
                && !reads(key.right(), left)
                && !slots.isVolatile(key))
        .findFirst();
  }
}
