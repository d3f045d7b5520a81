package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Access;
import io.anabranch.gateway.exec.Formula;
import io.anabranch.gateway.exec.Groups;
import io.anabranch.gateway.exec.Relation;
import io.anabranch.gateway.exec.RowOrder;
import io.anabranch.gateway.exec.ShardStep;
import io.anabranch.model.expr.Aggregate;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Scope;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The scope of a grouped query's results, in which aggregates may be called. It gathers them, and
 * the keys, into registers.
 */
final class Grouping implements Scope {
  final List<Expr> keys = new ArrayList<>();
  final List<Aggregate> aggregates = new ArrayList<>();
  private final List<Expr.Parameter> keyRegisters = new ArrayList<>();
  private final List<Expr.Parameter> aggregateRegisters = new ArrayList<>();
  private final Names names;

  Grouping(Names names) {
    this.names = names;
  }

  static boolean isAggregate(Term term) {
    return term instanceof Term.Call call && Aggregate.isAggregate(call.name());
  }

  @Override
  public Expr column(Term.Name name) {
    return names.column(name);
  }

  @Override
  public @Nullable Expr intercept(Term term, Binder binder) {
    if (!(term instanceof Term.Call call && isAggregate(call))) {
      return names.intercept(term, binder);
    }
    if (call.children().stream().anyMatch(child -> child.contains(Grouping::isAggregate))) {
      throw new SqlException(SqlState.GROUPING_ERROR, "aggregate function calls cannot be nested");
    }
    if (!call.orderBy().isEmpty()) {
      throw SqlException.unsupported("ORDER BY inside an aggregate");
    }
    List<Term> arguments = new ArrayList<>(call.arguments());
    if (call.filter() != null) {
      Term counted = arguments.isEmpty() ? new Term.Truth(true) : arguments.removeFirst();
      arguments.addFirst(
          new Term.Form(Term.Form.Kind.CASE, List.of(call.filter(), counted, new Term.Null())));
    }
    Aggregate aggregate =
        Aggregate.resolve(
            call.name(), arguments.stream().map(names.binder()::bind).toList(), call.distinct());
    if (!aggregates.contains(aggregate)) {
      aggregates.add(aggregate);
      aggregateRegisters.add(names.planning.slots.register(aggregate.type()));
    }
    return aggregateRegisters.get(aggregates.indexOf(aggregate));
  }

  void groupBy(Expr key) {
    if (Exprs.walk(key).anyMatch(aggregateRegisters::contains)) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY");
    }
    if (!keys.contains(key)) {
      keys.add(key);
      // A column keeps its own register, where system functions of it will look.
      keyRegisters.add(
          key instanceof Expr.Parameter register && attribute(key).isPresent()
              ? register
              : names.planning.slots.register(key.type()));
    }
  }

  /** Rewrites an expression to read a group's keys in place of a row's columns. */
  Expr overGroups(Expr expr, @Nullable Table table) {
    Optional<Names.Attribute> column = attribute(expr);
    if (column.isPresent()
        && table != null
        && table.keyColumns().stream().allMatch(key -> keys.contains(key.reference()))) {
      groupBy(expr);
    }
    if (keys.contains(expr)) {
      return keyRegisters.get(keys.indexOf(expr));
    }
    if (column.isPresent()) {
      throw new SqlException(
          SqlState.GROUPING_ERROR,
          "column \""
              + column.get().column().name()
              + "\" must appear in the GROUP BY clause or be used in an aggregate function");
    }
    return Exprs.withChildren(
        expr, Exprs.children(expr).stream().map(child -> overGroups(child, table)).toList());
  }

  /** Plans groups that each shard computes in part. */
  Relation overShards(Table table, @Nullable Expr filter) {
    Access access = AccessChooser.choose(names.planning, table, filter, List.of(), false);
    names.planning.plainReads.add(access);
    ShardStep step =
        ShardStep.of(
            names.planning.schema,
            table,
            renumber ->
                new Operation.Summarize(
                    access.source(renumber),
                    keys.stream().map(renumber).toList(),
                    aggregates.stream()
                        .map(aggregate ->
                            aggregate.argument() == null
                                ? aggregate
                                : aggregate.withArgument(renumber.apply(aggregate.argument())))
                        .toList()));
    names.planning.steps.add("Aggregate on shards, combine on gateway");
    return fold(
        execution ->
            ShardStep.rows(
                execution,
                step.run(execution, access.route(execution, step.arguments(execution))),
                RowOrder.NONE),
        Groups::addPartial);
  }

  /** Plans groups of the rows that the input loads into registers. */
  Relation over(Relation input) {
    List<Formula> values =
        Formula.all(
            Stream.concat(
                    keys.stream(),
                    aggregates.stream()
                        .map(aggregate ->
                            Objects.requireNonNullElse(aggregate.argument(), Exprs.TRUE)))
                .toList());
    return fold(
        execution -> input.open(execution).map(_ -> Formula.evaluate(values, execution)),
        Groups::addRow);
  }

  private Relation fold(Relation input, BiConsumer<Groups, List<Object>> add) {
    List<Type> keyTypes = keys.stream().map(Expr::type).toList();
    List<Aggregate> calls = List.copyOf(aggregates);
    List<Expr.Parameter> registers =
        Stream.concat(keyRegisters.stream(), aggregateRegisters.stream()).toList();
    return execution -> {
      Groups groups = new Groups(execution, keyTypes, calls);
      input.open(execution).drain(row -> add.accept(groups, row));
      return groups
          .results()
          .map(row -> {
            execution.load(registers, row);
            return row;
          });
    };
  }

  private Optional<Names.Attribute> attribute(Expr expr) {
    return names.ranges().stream()
        .flatMap(range -> range.attributes().stream())
        .filter(attribute -> attribute.value().equals(expr))
        .findFirst();
  }
}
