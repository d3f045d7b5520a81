package io.anabranch.query.place;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.type.Type;
import io.anabranch.query.algebra.CommonQuery;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.algebra.StoredRow;
import io.anabranch.query.algebra.Variables;
import io.anabranch.query.rewrite.Rewriter;
import io.anabranch.query.run.FoldCall;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.Groups;
import io.anabranch.query.run.Input;
import io.anabranch.query.run.JoinKind;
import io.anabranch.query.run.Joiner;
import io.anabranch.query.run.Paging;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.Probe;
import io.anabranch.query.run.Recursion;
import io.anabranch.query.run.Relation;
import io.anabranch.query.run.RowLists;
import io.anabranch.query.run.RowOrder;
import io.anabranch.query.run.RowSets;
import io.anabranch.query.run.RowSource;
import io.anabranch.query.run.SharedRows;
import io.anabranch.query.run.Sorter;
import io.anabranch.query.run.Windower;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Turns the trees of one statement into steps that can run. */
public final class Placer {
  private final Variables variables;
  private final ParameterSlots slots;
  private final Shards shards;
  private final Rewriter rewriter;
  private final SubqueryPlans subqueries;
  private final Fragments fragments;
  private final Map<CommonQuery, Step> commons = new HashMap<>();

  /** How many recursive steps lie around the node at hand. */
  private int recursions;

  public Placer(Variables variables, Shards shards) {
    this.variables = variables;
    this.slots = variables.slots();
    this.shards = shards;
    this.rewriter = new Rewriter(variables);
    this.subqueries = new SubqueryPlans(variables, shards, this::plan);
    this.fragments = new Fragments(slots, shards, subqueries);
  }

  /** Plans the query whose rows the client gets. */
  public Step planOutermost(Node query) {
    Node rewritten = rewriter.rewrite(query);
    return fragments.select(rewritten, true).orElseGet(() -> place(rewritten));
  }

  public Step plan(Node query) {
    return place(rewriter.rewrite(query));
  }

  /** Plans the subqueries that no tree holds, such as those of an INSERT's values. */
  public List<Step> planRemaining() {
    return subqueries.within(
        variables.subqueries().keySet().stream()
            .filter(slot -> !rewriter.hasJoined(slot))
            .toList()
            .reversed());
  }

  /**
   * Returns a {@linkplain ParameterSlots#isPortable portable} expression as a shard computes it on
   * a row.
   */
  public Expr onShard(Expr expr, StoredRow row) {
    return subqueries.onShard(expr, row);
  }

  private Step place(Node node) {
    Binder.checkCancelled();
    if (node instanceof Node.Project(Node input, var outputs)) {
      Set<Expr> columns = Set.copyOf(input.columns());
      outputs.stream()
          .filter(
              output -> columns.contains(output.value()) && !columns.contains(output.variable()))
          .forEach(shards::noteSource);
    }
    return fragments
        .select(node, false)
        .orElseGet(() -> onGateway(node).with(subqueries.within(node.expressions())));
  }

  private Step onGateway(Node node) {
    List<Type> types = RowLists.types(node.columns());
    return switch (node) {
      case Node.Scan scan -> fragments.readAhead(scan);
      case Node.Source source -> new Step(source.name(), source.rows(), List.of());
      case Node.Mention(CommonQuery common, _) -> {
        boolean shown = commons.containsKey(common);
        Step query = common(common);
        yield new Step(
            "WITH query " + common.name(),
            execution -> SharedRows.of(execution, query, types).open(),
            shown ? List.of() : List.of(query));
      }
      case Node.With with -> {
        Step input = place(with.input());
        List<Step> queries = with.queries().stream().map(this::common).toList();
        yield input.map(rows ->
            execution -> {
              queries.forEach(query -> SharedRows.forget(execution, query));
              return rows.open(execution);
            });
      }
      case Node.Lateral lateral -> place(lateral.input());
      case Node.Filter filter -> {
        Step input = Searches.under(filter, slots).orElseGet(() -> place(filter.input()));
        yield input.under(
            "Filter",
            new Input(input, filter.input().columns()).filter(Formula.all(filter.conditions())));
      }
      case Node.Project(Node input, var outputs) ->
          Definition.values(outputs).equals(input.columns())
              ? place(input)
              : place(input)
                  .map(rows ->
                      new Input(rows, input.columns())
                          .project(Formula.all(Definition.values(outputs))));
      case Node.Join join -> join(join);
      case Node.Group group -> {
        if (group.sets().size() > 1) {
          shards.noteSubtotals();
        }
        yield fragments.group(group).orElseGet(() -> group(group));
      }
      case Node.Window window -> window(window);
      case Node.Sort sort -> sort(sort, Paging.NONE);
      case Node.Limit(Node.Sort sort, Paging paging) -> sort(sort, paging);
      case Node.Limit limit -> {
        Paging paging = limit.paging();
        yield over(
            limit,
            "Limit",
            input -> execution -> paging.page(execution).of(input.loading(execution)));
      }
      case Node.Distinct(Node input) -> distinct(input, types);
      case Node.FirstOfEach first -> {
        RowOrder keys = equality(first.keys(), first.input());
        yield over(
            first,
            "First of each",
            input ->
                execution -> RowSets.firstOfEach(execution, input.rows().open(execution), keys));
      }
      case Node.SetOp set ->
          setOp(set.kind(), set.parts().stream().map(this::place).toList(), types);
      case Node.Recursive(Node start, Node next, Expr.Parameter working, boolean all, _) -> {
        shards.readsAgainOrLate();
        Step first = place(start);
        recursions++;
        Step step = place(next);
        recursions--;
        var input = new Input(step, next.columns());
        yield new Step(
            "Recursive Union",
            execution -> new Recursion(execution, first, input, working, all),
            List.of(first, step));
      }
      case Node.Lock lock -> over(lock, "Lock rows", input -> shards.lock(lock, input));
    };
  }

  private Step over(Node.Unary node, String label, Function<Input, Relation> operator) {
    Step input = place(node.input());
    return input.under(label, operator.apply(new Input(input, node.input().columns())));
  }

  private Step common(CommonQuery common) {
    Step known = commons.get(common);
    if (known == null) {
      shards.readsAgainOrLate();
      known = plan(common.query());
      commons.put(common, known);
    }
    return known;
  }

  private Step sort(Node.Sort sort, Paging paging) {
    RowOrder order = order(sort);
    return over(
        sort,
        paging.limit() == null ? "Sort" : "Sort, keeping the first rows",
        input ->
            execution -> {
              Paging.Page page = paging.page(execution);
              return page.of(
                  Sorter.sort(
                      execution, input.rows().open(execution), input.types(), order, page.end()));
            });
  }

  private Step distinct(Node input, List<Type> types) {
    Optional<Step> grouped = fragments.fewerDuplicates(input);
    Step all = grouped.orElseGet(() -> place(input));
    return all.under(
        "Distinct",
        execution -> {
          RowSource rows = RowSets.distinct(execution, all.open(execution), types);
          // A scan that groups cannot go on at another replica, so it must end while the statement
          // can still start again: before the first row.
          return grouped.isEmpty()
              ? rows
              : Sorter.sort(execution, rows, types, RowOrder.NONE, Paging.ALL);
        });
  }

  private Step group(Node.Group group) {
    List<FoldCall> calls =
        group.calls().stream()
            .map(call ->
                new FoldCall(
                    call.fold(), new Formula(call.filter()), Formula.all(call.arguments())))
            .toList();
    return over(
        group,
        "Aggregate",
        input ->
            new Groups(input, Formula.all(Definition.values(group.keys())), group.sets(), calls));
  }

  private Step window(Node.Window window) {
    RowOrder partition = equality(window.partition(), window.input());
    RowOrder peers = equality(window.order(), window.input());
    List<Windower.Call> calls =
        window.calls().stream()
            .map(call ->
                new Windower.Call(
                    call.function(),
                    call.result().type(),
                    new Formula(call.filter()),
                    Formula.all(call.arguments()),
                    call.frame()))
            .toList();
    return over(
        window,
        "Window",
        input -> execution -> new Windower(execution, input, partition, peers, calls));
  }

  private Step setOp(Query.SetKind kind, List<Step> parts, List<Type> types) {
    shards.readsAgainOrLate();
    if (kind == Query.SetKind.UNION) {
      return new Step(
          "Append",
          execution ->
              RowSource.concat(
                  parts.stream()
                      .<Supplier<RowSource>>map(part -> () -> part.open(execution))
                      .toList()),
          parts);
    }
    boolean intersect = kind == Query.SetKind.INTERSECT;
    return new Step(
        intersect ? "Intersect" : "Except",
        execution -> RowSets.paired(execution, parts.getFirst(), parts.getLast(), types, intersect),
        parts);
  }

  private Step join(Node.Join join) {
    shards.readsAgainOrLate();
    boolean nested =
        join.kind() == JoinKind.EXPAND || variables.dependsOn(join.right(), join.left());
    List<Expr> leftKeys = new ArrayList<>();
    List<Expr> rightKeys = new ArrayList<>();
    List<Expr> conditions = new ArrayList<>();
    for (Expr condition : join.conditions()) {
      variables
          .joinKey(condition, join.left(), join.right())
          .filter(_ -> !nested)
          .ifPresentOrElse(
              key -> {
                leftKeys.add(key.left());
                rightKeys.add(key.right());
              },
              () -> conditions.add(condition));
    }
    var probe = new Probe(slots.register(Type.UNKNOWN), slots.registers(RowLists.types(leftKeys)));
    Definition.zip(probe.key(), leftKeys).forEach(shards::noteSource);
    // A batch reads the left side ahead, and runs the right side again.
    Optional<Node> narrowed =
        leftKeys.isEmpty()
                || join.kind() == JoinKind.FULL
                || variables.isVolatile(join.right())
                || locksInTurn(join.left())
            ? Optional.empty()
            : new Lookups(fragments, probe)
                .narrow(
                    join.right(),
                    IntStream.range(0, rightKeys.size())
                        .<Expr>mapToObj(i ->
                            new Expr.Compare(
                                Expr.Comparison.EQUAL, rightKeys.get(i), probe.key().get(i)))
                        .toList());
    Step left = place(join.left());
    Step right = place(narrowed.orElse(join.right()));
    var joiner =
        new Joiner(
            join.kind(),
            new Input(left, join.left().columns()),
            new Input(right, join.right().columns()),
            Formula.all(leftKeys),
            Formula.all(rightKeys),
            Formula.all(conditions));
    String name =
        switch (join.kind()) {
          case INNER, EXPAND -> "Join";
          case LEFT -> "Left Join";
          case FULL -> "Full Join";
          case SEMI -> "Semi Join";
          case ANTI -> "Anti Join";
        };
    List<Step> sides = List.of(left, right);
    if (nested) {
      return new Step(name + ", for each row", joiner::nested, sides);
    }
    return narrowed.isPresent()
        ? new Step(
            name + ", by batches of keys",
            execution -> joiner.lookingUp(execution, probe.batch()),
            sides)
        : new Step(
            name + ", keeping the second side",
            recursions > 0 && isSameInEachRun(join.right(), rightKeys)
                ? joiner::keptForAllRuns
                : joiner::kept,
            sides);
  }

  private boolean isSameInEachRun(Node side, List<Expr> keys) {
    return variables.free(side).isEmpty()
        && side.columns().containsAll(slots.reads(keys))
        && !variables.isVolatile(side)
        && !isProbed(side);
  }

  private static boolean isProbed(Node node) {
    return (node instanceof Node.Scan scan && scan.reading() instanceof Node.Probed)
        || node.inputs().stream().anyMatch(Placer::isProbed);
  }

  /**
   * Returns whether reading ahead would lock rows, or test them with an effect, that no LIMIT of
   * the node's own bounds.
   */
  private boolean locksInTurn(Node node) {
    return switch (node) {
      case Node.Scan scan -> scan.reading() instanceof Node.Locking locking && locking.inTurn();
      case Node.Lock lock -> lock.locking().inTurn();
      case Node.Filter filter
          when filter.conditions().stream()
              .anyMatch(each -> slots.hasEffect(each) && slots.isVolatile(each)) ->
          true;
      case Node.Limit _ -> false;
      case Node.Mention mention -> locksInTurn(mention.common().query());
      default -> node.inputs().stream().anyMatch(this::locksInTurn);
    };
  }

  static RowOrder order(Node.Sort sort) {
    List<Expr.Parameter> columns = sort.columns();
    return new RowOrder(
        sort.keys().stream()
            .map(key ->
                new RowOrder.Key(
                    columns.indexOf(key.variable()),
                    key.variable().type(),
                    key.descending(),
                    key.nullsFirst()))
            .toList());
  }

  private static RowOrder equality(List<Expr.Parameter> keys, Node input) {
    return order(
        new Node.Sort(
            input, keys.stream().map(key -> new Node.SortKey(key, false, false)).toList()));
  }
}
