package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Access;
import io.anabranch.gateway.exec.CatalogType;
import io.anabranch.gateway.exec.Execution;
import io.anabranch.gateway.exec.Formula;
import io.anabranch.gateway.exec.Groups;
import io.anabranch.gateway.exec.OrderedAggregate;
import io.anabranch.gateway.exec.Relation;
import io.anabranch.gateway.exec.RowOrder;
import io.anabranch.gateway.exec.ShardStep;
import io.anabranch.gateway.exec.Slots;
import io.anabranch.gateway.introspect.ArrayText;
import io.anabranch.model.expr.Accumulator;
import io.anabranch.model.expr.Aggregate;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Scope;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The scope of a grouped query's results, in which aggregates may be called. It gathers them, and
 * the keys, into registers.
 */
final class Grouping implements Scope {
  private static final String ARRAY_AGG = "array_agg";

  private record Hidden(Term term, List<Names.Attribute> columns) {}

  final List<Expr> keys = new ArrayList<>();
  final List<Aggregate> aggregates = new ArrayList<>();
  private final List<Expr.Parameter> keyRegisters = new ArrayList<>();
  private final List<Expr.Parameter> aggregateRegisters = new ArrayList<>();
  private final Map<Term.Call, Expr.Parameter> orderedRegisters = new LinkedHashMap<>();
  private final List<OrderedAggregate> ordered = new ArrayList<>();

  /** The columns that each value of the gateway's own, such as a subquery, reads unseen. */
  private final Map<Expr, Hidden> hiddenColumns = new HashMap<>();

  private final Names names;

  Grouping(Names names) {
    this.names = names;
  }

  static boolean isAggregate(Term term) {
    return term instanceof Term.Call call
        && (Aggregate.isAggregate(call.name()) || call.name().equals(ARRAY_AGG));
  }

  @Override
  public Expr column(Term.Name name) {
    return names.column(name);
  }

  @Override
  public @Nullable Expr intercept(Term term, Binder binder) {
    int own = names.ownMentions();
    if (!(term instanceof Term.Call call && isAggregate(call))) {
      Expr bound = names.intercept(term, binder);
      if (bound != null) {
        hiddenColumns.put(bound, new Hidden(term, names.mentionsAfter(own)));
      }
      return bound;
    }
    if (call.children().stream().anyMatch(child -> child.contains(Grouping::isAggregate))) {
      throw new SqlException(SqlState.GROUPING_ERROR, "aggregate function calls cannot be nested");
    }
    int outer = names.outerMentions();
    Expr result = aggregate(call);
    // It would belong to the outer query, and make one group of that query's rows.
    if (names.outerMentions() > outer && names.ownMentions() == own) {
      throw SqlException.unsupported("an aggregate of nothing but an outer query's columns");
    }
    names.forgetMentionsAfter(own);
    return result;
  }

  private Expr aggregate(Term.Call call) {
    if (!call.orderBy().isEmpty() || call.name().equals(ARRAY_AGG)) {
      return orderedRegisters.containsKey(call) ? orderedRegisters.get(call) : ordered(call);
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
    if (!aggregates.contains(aggregate)
        || (aggregate.argument() != null
            && names.planning.slots.isVolatile(aggregate.argument()))) {
      aggregates.add(aggregate);
      aggregateRegisters.add(names.planning.slots.register(aggregate.type()));
    }
    return aggregateRegisters.get(aggregates.lastIndexOf(aggregate));
  }

  private Expr ordered(Term.Call call) {
    boolean array = call.name().equals(ARRAY_AGG);
    if (array && (names.isOnShards() || !names.planning.readsCatalogs)) {
      throw SqlException.unsupported("array_agg, outside the system catalogs,");
    }
    if (names.isOnShards()) {
      throw SqlException.unsupported("ORDER BY inside an aggregate");
    }
    Binder binder = names.binder();
    Slots slots = names.planning.slots;
    List<Expr> arguments = call.arguments().stream().map(binder::bind).toList();
    if (!array) {
      Aggregate plain = Aggregate.resolve(call.name(), arguments, false);
      return ordered(
          call,
          Objects.requireNonNull(plain.argument()),
          slots.register(plain.type()),
          (values, _) -> {
            Accumulator accumulator = plain.newAccumulator();
            values.forEach(accumulator::add);
            return accumulator.result();
          });
    }
    if (arguments.size() != 1) {
      throw SetFunctions.wrongArgumentCount(call);
    }
    Expr value = arguments.getFirst();
    CatalogType type =
        GatewayTerms.arrayOf(
            value.type(), names.planning.catalogType(call.arguments().getFirst(), value));
    return ordered(
        call,
        value,
        slots.holding(type, slots.register(Type.TEXT)),
        (values, execution) ->
            values.isEmpty()
                ? null
                : ArrayText.format(values, value.type(), execution.session().settings().zone()));
  }

  private Expr ordered(
      Term.Call call,
      Expr value,
      Expr.Parameter result,
      BiFunction<List<Object>, Execution, @Nullable Object> finish) {
    Binder binder = names.binder();
    List<Expr> inputs = new ArrayList<>(List.of(value));
    List<RowOrder.Key> order = new ArrayList<>();
    for (Query.SortKey key : call.orderBy()) {
      if (call.distinct() && !call.arguments().contains(key.value())) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
      }
      inputs.add(binder.bind(key.value()));
      order.add(
          new RowOrder.Key(
              inputs.size() - 1, inputs.getLast().type(), key.descending(), key.nullsFirst()));
    }
    Expr filter = call.filter() == null ? Exprs.TRUE : binder.condition(call.filter(), "FILTER");
    ordered.add(
        new OrderedAggregate(
            new Formula(filter),
            Formula.all(inputs),
            new RowOrder(order),
            call.distinct(),
            finish));
    orderedRegisters.put(call, result);
    return result;
  }

  private List<Expr.Parameter> resultRegisters() {
    return Stream.concat(aggregateRegisters.stream(), orderedRegisters.values().stream()).toList();
  }

  void groupBy(Expr key) {
    if (Exprs.walk(key).anyMatch(resultRegisters()::contains)) {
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
        && (table == null
            ? names.catalogKey(expr).filter(keys::contains).isPresent()
            : table.keyColumns().stream().allMatch(key -> keys.contains(key.reference())))) {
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
    Hidden hidden = expr instanceof Expr.Parameter ? hiddenColumns.get(expr) : null;
    if (hidden != null) {
      for (Names.Attribute read : hidden.columns()) {
        // PostgreSQL takes these where the column is inside an expression that is grouped by.
        if (!(hidden.term() instanceof Term.Subquery) && !keys.contains(read.value())) {
          throw SqlException.unsupported("this use of a column that is not itself grouped by");
        }
        overGroups(read.value(), table);
      }
    }
    return Exprs.withChildren(
        expr, Exprs.children(expr).stream().map(child -> overGroups(child, table)).toList());
  }

  /** Plans groups that each shard computes in part. */
  Relation overShards(Table table, @Nullable Expr filter) {
    keys.forEach(names.planning.slots::requireNoEffect);
    aggregates.stream()
        .map(Aggregate::argument)
        .filter(Objects::nonNull)
        .forEach(names.planning.slots::requireNoEffect);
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
            step.query(
                execution, access.route(execution, step.arguments(execution)), RowOrder.NONE),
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
        Stream.concat(keyRegisters.stream(), resultRegisters().stream()).toList();
    return execution -> {
      Groups groups = new Groups(execution, keyTypes, calls, ordered);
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
