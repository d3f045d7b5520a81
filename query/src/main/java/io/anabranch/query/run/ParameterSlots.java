package io.anabranch.query.run;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a statement's expressions read besides a stored row. To the evaluator each is a
 * parameter: first the client's own, then registers that hold the row at hand of a source on the
 * gateway, and values that the gateway computes on demand, such as subqueries and session
 * functions.
 */
public final class ParameterSlots {
  /** Computes a slot's value each time that it is read. */
  public interface Computation {
    @Nullable Object compute(Execution execution);
  }

  /** What limits where, and how often, a slot may be computed. */
  public enum Trait {
    /** Reading it changes something, as taking a lock does. */
    EFFECT,
    /** Its value shows what has been done to a sequence. */
    READS_SEQUENCE,
    MOVES_SEQUENCE,
    /** It may have another value each time. */
    VOLATILE,
    /** It cannot be computed once and sent to a shard with a request. */
    FOR_EACH_ROW
  }

  /** What a computed slot reads, and the traits that it has itself or takes from those. */
  private record Recipe(List<? extends Expr> inputs, Set<Trait> traits) {}

  private final List<@Nullable Computation> computations;

  private final Map<Expr.Parameter, Recipe> recipes = new HashMap<>();
  private final int parameterCount;

  public ParameterSlots(int parameterCount) {
    this.parameterCount = parameterCount;
    this.computations = new ArrayList<>(Collections.nCopies(parameterCount, null));
  }

  public Expr.Parameter register(Type type) {
    return add(type, null);
  }

  public List<Expr.Parameter> registers(List<Type> types) {
    return types.stream().map(this::register).toList();
  }

  /** Adds a value that depends on no row. */
  public Expr.Parameter computed(Type type, Computation computation) {
    return add(type, computation);
  }

  /** Adds a value that is computed from these. */
  public Expr.Parameter computed(Type type, List<Formula> inputs, Computation computation) {
    return derived(type, Lists.transform(inputs, Formula::expr), Set.of(), computation);
  }

  /** Adds such a value, whose computation changes something. */
  public Expr.Parameter withEffect(
      Type type, List<Formula> inputs, Set<Trait> traits, Computation computation) {
    return derived(
        type,
        Lists.transform(inputs, Formula::expr),
        Sets.union(traits, Set.of(Trait.EFFECT, Trait.VOLATILE)),
        computation);
  }

  /**
   * Adds the value of a form, in which each of some values is computed when it is first read, and
   * not again.
   *
   * @param form is given what stands for each value
   */
  public Expr.Parameter holding(List<Expr> values, Function<List<Expr>, Expr> form) {
    List<Formula> held = Formula.all(values);
    var whole =
        new Formula(
            form.apply(
                held.stream()
                    .<Expr>map(value ->
                        computed(
                            value.type(),
                            List.of(value),
                            execution ->
                                execution.valueOnce(value, () -> value.evaluate(execution))))
                    .toList()));
    return derived(
        whole.type(),
        List.of(whole.expr()),
        Set.of(Trait.FOR_EACH_ROW),
        execution -> {
          held.forEach(execution::forgetValue);
          return whole.evaluate(execution);
        });
  }

  /**
   * Adds the value of a subquery with these inputs, which is {@linkplain #define defined} once it
   * is planned.
   */
  public Expr.Parameter deferred(Type type, List<Expr> inputs, Set<Trait> traits) {
    return derived(
        type,
        inputs,
        inputs.isEmpty() ? traits : Sets.union(traits, Set.of(Trait.FOR_EACH_ROW)),
        _ -> {
          throw new IllegalStateException("a subquery was never planned");
        });
  }

  public void define(Expr.Parameter slot, Computation computation) {
    computations.set(slot.index(), computation);
  }

  public boolean isComputed(Expr.Parameter slot) {
    return computations.get(slot.index()) != null;
  }

  public boolean usesSequence(Expr expr) {
    return has(expr, Trait.READS_SEQUENCE) || has(expr, Trait.MOVES_SEQUENCE);
  }

  public boolean hasEffect(Expr expr) {
    return has(expr, Trait.EFFECT);
  }

  /** Returns whether it matters how often the expression is evaluated. */
  public boolean isVolatile(Expr expr) {
    return Exprs.volatility(expr) == Volatility.VOLATILE || has(expr, Trait.VOLATILE);
  }

  /**
   * Returns whether an expression shows all its uses of these columns, and its computed slots can
   * be read once for all their rows. Then a shard can evaluate it.
   */
  public boolean isPortable(Expr expr, List<Expr.Parameter> columns) {
    return recipes.isEmpty()
        || (!has(expr, Trait.FOR_EACH_ROW)
            && !mayPassOverEffect(expr)
            && Collections.disjoint(readsUnseen(List.of(expr)), columns));
  }

  /** What is sent to a shard is computed beforehand, whichever branch the rows then take. */
  private boolean mayPassOverEffect(Expr expr) {
    return hasEffect(expr)
        && Exprs.walk(expr)
            .filter(part -> !isOneValueWithEffect(part))
            .anyMatch(part ->
                switch (part) {
                  case Expr.Case _, Expr.Coalesce _ ->
                      Exprs.children(part).stream().skip(1).anyMatch(this::hasEffect);
                  // A call that stands in a condition itself is made once for the table, whatever
                  // the rows.
                  case Expr.And _, Expr.Or _ ->
                      Exprs.children(part).stream()
                          .skip(1)
                          .flatMap(Exprs::walk)
                          .anyMatch(this::hasEffectOnce);
                  default -> false;
                });
  }

  /**
   * Returns whether it is a slot whose effect comes only when it is first read, as a subquery's
   * does.
   */
  public boolean hasEffectOnce(Expr expr) {
    return expr instanceof Expr.Parameter && hasEffect(expr) && !isVolatile(expr);
  }

  /**
   * Returns whether it has an effect, and one value for the whole statement, so that the gateway
   * can take its branches by itself.
   */
  public boolean isOneValueWithEffect(Expr expr) {
    return hasEffect(expr) && !isVolatile(expr) && reads(List.of(expr)).isEmpty();
  }

  /** Returns whether it reads no slot but the client's parameters. */
  public boolean readsOnlyParameters(Expr expr) {
    return slotsIn(List.of(expr)).isEmpty();
  }

  /** Returns the registers that expressions read, themselves or through computed slots. */
  public Set<Expr.Parameter> reads(List<? extends Expr> exprs) {
    Set<Expr.Parameter> all = slotsIn(exprs);
    all.removeIf(this::isComputed);
    return all;
  }

  /** Returns those that they read through computed slots. */
  public Set<Expr.Parameter> readsUnseen(List<? extends Expr> exprs) {
    return reads(slotsIn(exprs).stream().filter(this::isComputed).toList());
  }

  /** Returns every slot that they depend on, but the client's parameters. */
  public Set<Expr.Parameter> slotsIn(List<? extends Expr> exprs) {
    Set<Expr.Parameter> found = new LinkedHashSet<>();
    gather(exprs, found);
    return found;
  }

  private void gather(List<? extends Expr> exprs, Set<Expr.Parameter> found) {
    for (Expr expr : exprs) {
      if (!(expr instanceof Expr.Parameter slot)) {
        gather(Exprs.children(expr), found);
      } else if (slot.index() >= parameterCount && found.add(slot) && recipes.containsKey(slot)) {
        gather(recipes.get(slot).inputs(), found);
      }
    }
  }

  public boolean has(Expr expr, Trait trait) {
    return !recipes.isEmpty()
        && (expr instanceof Expr.Parameter slot
            ? recipes.containsKey(slot) && recipes.get(slot).traits().contains(trait)
            : Exprs.children(expr).stream().anyMatch(child -> has(child, trait)));
  }

  private Expr.Parameter derived(
      Type type, List<Expr> inputs, Set<Trait> own, Computation computation) {
    Set<Trait> traits = new HashSet<>(own);
    for (Expr input : inputs) {
      Stream.of(Trait.values()).filter(trait -> has(input, trait)).forEach(traits::add);
      if (Exprs.volatility(input) == Volatility.VOLATILE) {
        traits.addAll(Set.of(Trait.VOLATILE, Trait.FOR_EACH_ROW));
      }
    }
    Expr.Parameter slot = add(type, computation);
    recipes.put(slot, new Recipe(List.copyOf(inputs), Set.copyOf(traits)));
    return slot;
  }

  public boolean haveEffects() {
    return recipes.keySet().stream().anyMatch(this::hasEffect);
  }

  public boolean computeNothing() {
    return computations.stream().allMatch(Objects::isNull);
  }

  public int size() {
    return computations.size();
  }

  @Nullable Computation computation(int slot) {
    return computations.get(slot);
  }

  private Expr.Parameter add(Type type, @Nullable Computation computation) {
    if (computations.size() >= QueryLimits.VARIABLES) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the statement has more than " + QueryLimits.VARIABLES + " columns and values");
    }
    computations.add(computation);
    return new Expr.Parameter(type, computations.size() - 1);
  }
}
