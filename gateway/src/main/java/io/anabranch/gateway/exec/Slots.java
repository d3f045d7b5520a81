package io.anabranch.gateway.exec;

import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a statement's expressions read besides a stored row. To the evaluator each is a
 * parameter: first the client's own, then registers that hold the row at hand of a source on the
 * gateway, and values that the gateway computes on demand, such as subqueries and session
 * functions.
 */
public final class Slots {
  /** Computes a slot's value each time that it is read. */
  public interface Computation {
    @Nullable Object compute(Execution execution);
  }

  private final List<@Nullable Computation> computations;
  private final Map<Expr.Parameter, CatalogType> catalogTypes = new HashMap<>();
  private final Set<Expr> effects = new HashSet<>();
  private final int parameterCount;

  public Slots(int parameterCount) {
    this.parameterCount = parameterCount;
    this.computations = new ArrayList<>(Collections.nCopies(parameterCount, null));
  }

  public Expr.Parameter register(Type type) {
    return add(type, null);
  }

  public List<Expr.Parameter> registers(List<Type> types) {
    return types.stream().map(this::register).toList();
  }

  public Expr.Parameter computed(Type type, Computation computation) {
    return add(type, computation);
  }

  /** Notes that reading a new slot changes something, as taking a lock does, and returns it. */
  public Expr.Parameter withEffect(Expr.Parameter slot) {
    effects.add(slot);
    return slot;
  }

  public boolean hasEffect(Expr expr) {
    return !effects.isEmpty()
        && Exprs.walk(expr)
            .anyMatch(part -> part instanceof Expr.Parameter && effects.contains(part));
  }

  /** Refuses an effect in what a shard computes for each row, since it would happen just once. */
  public void requireNoEffect(Expr expr) {
    if (hasEffect(expr)) {
      throw SqlException.unsupported(
          "a function that has an effect, for each row that a table groups or writes,");
    }
  }

  /** Returns whether it matters how often the expression is evaluated. */
  public boolean isVolatile(Expr expr) {
    return Exprs.volatility(expr) == Volatility.VOLATILE || hasEffect(expr);
  }

  /** Notes that a new slot holds the text of such a type, if one is given, and returns the slot. */
  public Expr.Parameter holding(@Nullable CatalogType type, Expr.Parameter slot) {
    if (type != null) {
      catalogTypes.put(slot, type);
    }
    return slot;
  }

  /** Returns the type of a slot's text, or the one that all results of a CASE or COALESCE share. */
  public @Nullable CatalogType catalogType(Expr value) {
    return switch (value) {
      case Expr.Parameter slot -> catalogTypes.get(slot);
      case Expr.Case choice ->
          shared(
              Stream.concat(
                  choice.branches().stream().map(Expr.When::result),
                  Stream.of(choice.otherwise())));
      case Expr.Coalesce coalesce -> shared(coalesce.operands().stream());
      default -> null;
    };
  }

  private @Nullable CatalogType shared(Stream<Expr> results) {
    List<Optional<CatalogType>> types =
        results
            .filter(
                result -> !(result instanceof Expr.Constant constant && constant.value() == null))
            .map(result -> Optional.ofNullable(catalogType(result)))
            .distinct()
            .toList();
    return types.size() == 1 ? types.getFirst().orElse(null) : null;
  }

  /** Marks a client's parameter as an array, which only {@link Execution#array} may read. */
  public void holdsArray(int parameter) {
    computations.set(
        parameter,
        _ -> {
          throw misplacedArray();
        });
  }

  public static SqlException misplacedArray() {
    return SqlException.unsupported("an array parameter outside ANY and ALL");
  }

  /** Returns whether the expressions read nothing but the client's single values. */
  public boolean areAllPlainParameters() {
    return size() == parameterCount && computeNothing();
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
    computations.add(computation);
    return new Expr.Parameter(type, computations.size() - 1);
  }
}
