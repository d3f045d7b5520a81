package io.anabranch.query.bind;

import com.google.common.base.Suppliers;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.Type;
import io.anabranch.query.algebra.AggregateCall;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.algebra.Subquery;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Scope;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The scope of a grouped query's results, in which aggregates may be called. */
final class Grouping implements Scope {
  private final Names names;
  private final ParameterSlots slots;
  private final List<List<Term>> writtenSets;
  private final Map<Expr, Names.Range> rangeOfColumn = new HashMap<>();

  /** Each binding of a subquery gives another slot, so a key is bound once for all its mentions. */
  private final Map<Term, Supplier<Expr>> keyTerms = new HashMap<>();

  private final Map<Expr, Expr.Parameter> keys = new LinkedHashMap<>();
  private final Map<Expr, Expr.Parameter> keysHoweverCast = new HashMap<>();
  private final Set<Integer> groupedOutputs = new HashSet<>();
  private final Map<Term, Expr> boundCalls = new HashMap<>();
  private final List<AggregateCall> calls = new ArrayList<>();

  /**
   * The arguments of each call of grouping(), by the variable that stands for it until the keys are
   * known.
   */
  private final Map<Expr, List<Expr>> groupingCalls = new HashMap<>();

  private final Expr.Parameter setNumber;
  private List<Set<Expr>> sets = List.of();

  Grouping(List<List<Term>> groupBy, Names names) {
    this.names = names;
    this.slots = names.slots();
    this.writtenSets = groupBy.isEmpty() ? List.of(List.of()) : groupBy;
    this.setNumber = slots.register(Type.INTEGER);
    names
        .ranges()
        .forEach(
            range -> range.attributes().forEach(each -> rangeOfColumn.put(each.value(), range)));
    groupBy.stream()
        .flatMap(List::stream)
        .filter(key ->
            key instanceof Term.Subquery || key instanceof Term.Call || !key.children().isEmpty())
        .forEach(key -> keyTerms.put(key, Suppliers.memoize(() -> names.binder().bind(key))));
  }

  @Override
  public Expr column(Term.Name name) {
    return names.column(name);
  }

  @Override
  public @Nullable Expr intercept(Term term, Binder binder) {
    Supplier<Expr> key = keyTerms.isEmpty() ? null : keyTerms.get(term);
    if (key != null) {
      return key.get();
    }
    if (!(term instanceof Term.Call call && Aggregates.isAggregate(call))) {
      return names.intercept(term, binder);
    }
    if (call.name().equals("grouping")) {
      Expr result = slots.register(Type.INTEGER);
      if (call.arguments().isEmpty() || call.arguments().size() >= Integer.SIZE) {
        throw SetFunctions.wrongArgumentCount(call);
      }
      groupingCalls.put(result, call.arguments().stream().map(binder::bind).toList());
      return result;
    }
    Expr known = boundCalls.get(call);
    return known != null ? known : aggregate(call);
  }

  /** Binds GROUP BY, which may name the query's outputs. */
  void bindKeys(Outputs outputs) {
    Map<Term, Expr> bound = new HashMap<>();
    sets =
        writtenSets.stream()
            .<Set<Expr>>map(set ->
                set.stream()
                    .map(term -> bound.computeIfAbsent(term, _ -> key(term, outputs)))
                    .collect(Collectors.toCollection(HashSet::new)))
            .toList();
    bound.values().forEach(key -> Typing.requireComparable(key.type()));
  }

  /** Rewrites an expression to read a group's keys in place of a row's columns. */
  Expr overGroups(Expr expr) {
    Expr.Parameter key = keys.get(expr);
    if (key == null && !(expr instanceof Expr.Parameter) && !keys.isEmpty()) {
      key = keysHoweverCast.get(implicit(expr));
    }
    if (key != null) {
      return key;
    }
    if (!(expr instanceof Expr.Parameter slot)) {
      return Exprs.mapChildren(expr, this::overGroups);
    }
    if (groupingCalls.containsKey(slot)) {
      return maskOfMissing(groupingCalls.get(slot));
    }
    for (Expr.Parameter read : slots.reads(List.of(slot))) {
      if (groupingCalls.containsKey(read) || (sets.size() > 1 && isInComputedKey(read))) {
        throw SqlException.unsupported("this use of a subquery beside grouping sets");
      }
      Names.Range range = rangeOfColumn.get(read);
      if (range != null && !keys.containsKey(read)) {
        addDependent(read, range, slot);
      }
    }
    return slot;
  }

  Node over(Node rows) {
    List<Expr> values = List.copyOf(keys.keySet());
    return new Node.Group(
        rows,
        Definition.zip(List.copyOf(keys.values()), values),
        sets.stream()
            .map(set -> set.stream().map(values::indexOf).collect(Collectors.toSet()))
            .toList(),
        setNumber,
        List.copyOf(calls));
  }

  private Expr aggregate(Term.Call term) {
    if (term.contains(Term.Window.class::isInstance)) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, "aggregate function calls cannot contain window function calls");
    }
    AggregateCall call = new Aggregates(names, names.binder()).bind(term);
    List<Expr> inputs = Node.concat(call.arguments(), List.of(call.filter()));
    Set<Expr.Parameter> read = slots.reads(inputs);
    if (!read.isEmpty() && read.stream().noneMatch(rangeOfColumn::containsKey)) {
      throw Aggregates.ofOuterQuery();
    }
    if (!names.binding().variables().differFromCopies(inputs)) {
      Optional<AggregateCall> same =
          calls.stream()
              .filter(other -> call.inParts().isPresent() && other.inParts().equals(call.inParts()))
              .findFirst();
      if (same.isPresent()) {
        return same.get().result();
      }
      boundCalls.put(term, call.result());
    }
    calls.add(call);
    return call.result();
  }

  private Expr key(Term term, Outputs outputs) {
    OptionalInt output =
        term instanceof Term.Name name && names.find(name).isPresent()
            ? OptionalInt.empty()
            : outputs.find(term, "GROUP BY");
    Expr key =
        output.isPresent()
            ? own(outputs, output.getAsInt())
            : names.binding().binder(this).bind(term);
    // Aggregates and window functions have the variables that are newer than this scope.
    for (Expr.Parameter read : slots.reads(List.of(key))) {
      if (read.index() > setNumber.index()) {
        throw groupingCalls.containsKey(read)
                || calls.stream().anyMatch(call -> call.result().equals(read))
            ? new SqlException(
                SqlState.GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY")
            : new SqlException(
                SqlState.WINDOWING_ERROR, "window functions are not allowed in GROUP BY");
      }
    }
    if (writtenSets.size() > 1
        && slots.reads(List.of(key)).stream().noneMatch(rangeOfColumn::containsKey)) {
      throw SqlException.unsupported("a constant in grouping sets");
    }
    // A column keeps its own variable, where subqueries and system functions will look.
    keys.computeIfAbsent(
        key,
        _ ->
            key instanceof Expr.Parameter column && rangeOfColumn.containsKey(column)
                ? column
                : slots.register(key.type()));
    keysHoweverCast.putIfAbsent(implicit(key), keys.get(key));
    return key;
  }

  /** A cast to a type without a length is the same whether or not it is written. */
  private static Expr implicit(Expr expr) {
    return Exprs.rewrite(
        expr,
        part ->
            part instanceof Expr.Cast cast && cast.type().equals(cast.type().unlimited())
                ? new Expr.Cast(cast.type(), cast.operand(), false, cast.revision())
                : part);
  }

  /** Keys are told apart by their values, so one that draws is made to differ from its like. */
  private Expr own(Outputs outputs, int position) {
    List<Expr> values = outputs.values();
    if (groupedOutputs.add(position) && slots.isVolatile(values.get(position))) {
      while (groupedOutputs.stream()
              .filter(other -> values.get(other).equals(values.get(position)))
              .count()
          > 1) {
        values.set(
            position,
            new Expr.Coalesce(values.get(position).type(), List.of(values.get(position))));
      }
    }
    return values.get(position);
  }

  /** Groups by a column too, if it follows from a primary key that every set has. */
  private void addDependent(Expr.Parameter column, Names.Range range, Expr.Parameter reader) {
    if (!range.key().isEmpty() && sets.stream().allMatch(set -> set.containsAll(range.key()))) {
      Optional.ofNullable(range.attributes().getFirst().column().origin())
          .ifPresent(origin -> names.binding().noteGroupedByKey(origin.table()));
      keys.put(column, column);
      sets.forEach(set -> set.add(column));
      return;
    }
    // PostgreSQL takes these where the column is inside an expression that is grouped by.
    if (!reader.equals(column)
        && isInComputedKey(column)
        && !(names.binding().variables().subqueries().get(reader)
            instanceof Subquery(Subquery.Whole _, _, _))) {
      throw SqlException.unsupported("this use of a column that is not itself grouped by");
    }
    String name =
        range.attributes().stream()
            .filter(each -> each.value().equals(column))
            .findFirst()
            .orElseThrow()
            .name();
    throw new SqlException(
        SqlState.GROUPING_ERROR,
        "column \"%s.%s\" must appear in the GROUP BY clause or be used in an aggregate function"
            .formatted(range.alias(), name));
  }

  private boolean isInComputedKey(Expr.Parameter column) {
    return slots
        .reads(keys.keySet().stream().filter(key -> !key.equals(column)).toList())
        .contains(column);
  }

  private Expr maskOfMissing(List<Expr> arguments) {
    if (!keys.keySet().containsAll(arguments)) {
      throw new SqlException(
          SqlState.GROUPING_ERROR,
          "arguments to GROUPING must be grouping expressions of the associated query level");
    }
    List<Expr.When> masks = new ArrayList<>();
    for (Set<Expr> set : sets) {
      long mask = 0;
      for (Expr argument : arguments) {
        mask = 2 * mask + (set.contains(argument) ? 0 : 1);
      }
      masks.add(
          new Expr.When(
              new Expr.Compare(
                  Expr.Comparison.EQUAL,
                  setNumber,
                  Exprs.constant(Type.INTEGER, (long) masks.size())),
              Exprs.constant(Type.INTEGER, mask)));
    }
    return Typing.caseOf(masks, null);
  }

  @Override
  public boolean isRunAtOnce() {
    return names.isRunAtOnce();
  }

  @Override
  public boolean isVolatile(Expr value) {
    return names.isVolatile(value);
  }

  @Override
  public Expr holding(List<Expr> values, Function<List<Expr>, Expr> form) {
    return slots.holding(values, form);
  }
}
