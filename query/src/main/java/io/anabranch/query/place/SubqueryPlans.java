package io.anabranch.query.place;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.algebra.StoredRow;
import io.anabranch.query.algebra.Subquery;
import io.anabranch.query.algebra.Variables;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.Input;
import io.anabranch.query.run.Paging;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.SubqueryValues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/** Plans the subqueries of expressions, and gives their slots the means to compute them. */
final class SubqueryPlans {

  private final Variables variables;
  private final ParameterSlots slots;
  private final Shards shards;
  private final Function<Node, Step> planner;
  private final Map<Expr.Parameter, ParameterSlots.Computation> planned = new HashMap<>();
  private final Map<Expr.Parameter, Step> unshown = new HashMap<>();
  private final Map<Expr, Expr> forShards = new HashMap<>();

  SubqueryPlans(Variables variables, Shards shards, Function<Node, Step> planner) {
    this.variables = variables;
    this.slots = variables.slots();
    this.shards = shards;
    this.planner = planner;
  }

  /**
   * Plans the subqueries that these expressions read, and returns those that no earlier call has.
   */
  List<Step> within(List<? extends Expr> exprs) {
    List<Step> steps = new ArrayList<>();
    if (!variables.subqueries().isEmpty()) {
      for (Expr.Parameter slot : slots.slotsIn(exprs)) {
        if (variables.subqueries().containsKey(slot)) {
          plan(slot);
          Optional.ofNullable(unshown.remove(slot)).ifPresent(steps::add);
        }
      }
    }
    return steps;
  }

  /** Returns a portable expression as a shard computes it. */
  Expr onShard(Expr expr, StoredRow row) {
    Expr stored = row.stored(slots.hasEffect(expr) ? choosingOnGateway(expr) : expr);
    return variables.subqueries().isEmpty() && !slots.hasEffect(expr)
        ? stored
        : Exprs.rewrite(stored, part -> part instanceof Expr.Parameter slot ? onShard(slot) : part);
  }

  /**
   * A key such as {@code coalesce($1, (SELECT ... FOR UPDATE))} runs its subquery only if it needs
   * it.
   */
  private Expr choosingOnGateway(Expr expr) {
    if (expr instanceof Expr.Parameter || !slots.isOneValueWithEffect(expr)) {
      return Exprs.mapChildren(expr, this::choosingOnGateway);
    }
    return forShards.computeIfAbsent(
        expr,
        _ -> {
          ParameterSlots.Computation value = new Formula(expr)::evaluate;
          return SubqueryValues.Attempt.onShard(
              expr.type(), slots, execution -> SubqueryValues.Attempt.once(value, execution));
        });
  }

  private Expr onShard(Expr.Parameter slot) {
    if (variables.subqueries().containsKey(slot)) {
      return failingOnlyIfRead(slot);
    }
    return slots.hasEffect(slot) ? forShards.computeIfAbsent(slot, _ -> calledOnce(slot)) : slot;
  }

  /** A read asks for a value several times: for its filter, for its keys, and for each request. */
  private Expr calledOnce(Expr.Parameter call) {
    return slots.computed(
        call.type(), execution -> execution.valueOnce(call, () -> execution.get(call.index())));
  }

  /**
   * Returns a read that calls the functions with effects in these conditions anew at each start.
   */
  Step callingAnew(List<Expr> conditions, Step read) {
    List<Expr.Parameter> calls =
        slots.slotsIn(conditions).stream().filter(slots::hasEffect).toList();
    return calls.isEmpty()
        ? read
        : read.map(rows ->
            execution -> {
              calls.forEach(execution::forgetValue);
              return rows.open(execution);
            });
  }

  /** A shard is sent a subquery's outcome before it knows whether any row needs it. */
  private Expr failingOnlyIfRead(Expr.Parameter slot) {
    Expr known = forShards.get(slot);
    if (known == null) {
      ParameterSlots.Computation value = plan(slot);
      known =
          SubqueryValues.Attempt.onShard(
              slot.type(), slots, execution -> SubqueryValues.Attempt.once(value, execution));
      forShards.put(slot, known);
    }
    return known;
  }

  private ParameterSlots.Computation plan(Expr.Parameter slot) {
    ParameterSlots.Computation known = planned.get(slot);
    if (known != null) {
      return known;
    }
    Subquery subquery = Objects.requireNonNull(variables.subqueries().get(slot));
    Node query = subquery.query();
    Step rows =
        planner.apply(
            subquery.use() == Subquery.Whole.EXISTS
                ? new Node.Limit(query, Paging.FIRST_ROW)
                : query);
    Step step =
        rows.under(subquery.correlated() ? "Subquery, for each row" : "Subquery, once", rows);
    if (subquery.correlated()) {
      shards.readsAgainOrLate();
    }
    ParameterSlots.Computation value = computation(subquery, new Input(step, query.columns()));
    boolean once = !subquery.correlated() && subquery.use() instanceof Subquery.Whole;
    slots.define(
        slot, once ? execution -> SubqueryValues.Attempt.once(value, execution).orFail() : value);
    planned.put(slot, value);
    unshown.put(slot, step);
    return value;
  }

  private static ParameterSlots.Computation computation(Subquery subquery, Input query) {
    return switch (subquery.use()) {
      case Subquery.Whole whole ->
          switch (whole) {
            case SCALAR -> execution -> SubqueryValues.only(query.rows().open(execution));
            case EXISTS -> execution -> SubqueryValues.exists(query.rows().open(execution));
            case ARRAY -> execution -> SubqueryValues.array(query, execution);
          };
      case Subquery.In in -> {
        List<Formula> values = Formula.all(in.values());
        yield subquery.correlated()
            ? execution -> SubqueryValues.in(Formula.evaluate(values, execution), query, execution)
            : execution ->
                SubqueryValues.inKept(Formula.evaluate(values, execution), query, execution);
      }
      case Subquery.Any any -> {
        List<Formula> value = List.of(new Formula(any.value().value()));
        var test = new Formula(any.test());
        yield execution -> {
          execution.load(List.of(any.value().variable()), Formula.evaluate(value, execution));
          return SubqueryValues.any(
              query.loading(execution), _ -> test.evaluate(execution), execution);
        };
      }
    };
  }
}
