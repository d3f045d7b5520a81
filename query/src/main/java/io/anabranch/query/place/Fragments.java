package io.anabranch.query.place;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.anabranch.model.expr.Aggregate;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Index;
import io.anabranch.model.type.Type;
import io.anabranch.query.access.AccessChooser;
import io.anabranch.query.access.AccessPath;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.run.Fold;
import io.anabranch.query.run.FoldCall;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.Groups;
import io.anabranch.query.run.Input;
import io.anabranch.query.run.Paging;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.Probe;
import io.anabranch.query.run.Relation;
import io.anabranch.query.run.RowLists;
import io.anabranch.query.run.RowOrder;
import io.anabranch.query.run.SharedRows;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Finds the parts of a tree that shards can run: a scan, with its values, order, page or groups.
 */
final class Fragments {
  /** A scan, and the values of some columns in terms of its variables. */
  private record Fragment(Node.Scan scan, List<Definition> outputs) {}

  private final ParameterSlots slots;
  private final Shards shards;
  private final SubqueryPlans subqueries;

  Fragments(ParameterSlots slots, Shards shards, SubqueryPlans subqueries) {
    this.slots = slots;
    this.shards = shards;
    this.subqueries = subqueries;
  }

  Optional<Step> select(Node node, boolean outermost) {
    if (node instanceof Node.Project(Node input, var outputs)
        && (input instanceof Node.Limit || input instanceof Node.Sort)) {
      List<Integer> positions =
          Definition.values(outputs).stream().map(input.columns()::indexOf).toList();
      return positions.contains(-1)
          ? Optional.empty()
          : select(input, outermost)
              .map(step ->
                  Definition.values(outputs).equals(input.columns())
                      ? step
                      : step.map(rows ->
                          execution ->
                              rows.open(execution)
                                  .map(row -> Lists.transform(positions, row::get))));
    }
    Paging paging = node instanceof Node.Limit limit ? limit.paging() : Paging.NONE;
    Node unpaged = node instanceof Node.Limit limit ? limit.input() : node;
    RowOrder order = unpaged instanceof Node.Sort sort ? Placer.order(sort) : RowOrder.NONE;
    return find(unpaged instanceof Node.Sort sort ? sort.input() : unpaged)
        .map(fragment -> select(fragment, order, paging, outermost));
  }

  /** Reads a scan to its end before the statement writes, and gives those rows to each reader. */
  Step readAhead(Node.Scan scan) {
    Step read = select(whole(scan), RowOrder.NONE, Paging.NONE, false);
    List<Type> types = RowLists.types(scan.columns());
    Relation rows = execution -> SharedRows.of(execution, read, types).open();
    shards.beforeWrites(execution -> rows.open(execution).drain(_ -> {}));
    return read.under("Read before the writes", rows);
  }

  /** Gives a node's rows, with most duplicates left out by the shards. */
  Optional<Step> fewerDuplicates(Node node) {
    return find(node)
        .filter(fragment ->
            !fragment.outputs().isEmpty()
                && Definition.values(fragment.outputs()).stream().noneMatch(slots::isVolatile))
        .flatMap(fragment -> summarize(fragment, node.columns(), List.of()));
  }

  Optional<Step> group(Node.Group group) {
    List<Aggregate> aggregates =
        group.calls().stream().flatMap(call -> call.inParts().stream()).toList();
    if (aggregates.size() < group.calls().size()) {
      return Optional.empty();
    }
    return find(group.input())
        .flatMap(fragment -> summarize(fragment, Definition.values(group.keys()), aggregates))
        .map(parts -> {
          List<Expr.Parameter> keys = Definition.variables(group.keys());
          List<Expr.Parameter> states =
              slots.registers(Collections.nCopies(aggregates.size(), Type.BYTEA));
          List<FoldCall> merges =
              Streams.zip(
                      aggregates.stream(),
                      states.stream(),
                      (aggregate, state) ->
                          new FoldCall(
                              Fold.ofStates(aggregate),
                              new Formula(Exprs.TRUE),
                              List.of(new Formula(state))))
                  .toList();
          return parts.under(
              "Aggregate on shards, combine on gateway",
              new Groups(
                  new Input(parts, Node.concat(keys, states)),
                  Formula.all(keys),
                  group.sets(),
                  merges));
        });
  }

  private Optional<Step> summarize(
      Fragment fragment, List<? extends Expr> keys, List<Aggregate> aggregates) {
    Node.Scan scan = fragment.scan();
    List<Expr> values =
        Node.concat(
            keys, aggregates.stream().map(Aggregate::argument).filter(Objects::nonNull).toList());
    if (scan.reading() instanceof Node.Locking || !canCompute(fragment, values)) {
      return Optional.empty();
    }
    UnaryOperator<Expr> inline = Definition.inlining(fragment.outputs());
    UnaryOperator<Expr> onShard = value -> subqueries.onShard(inline.apply(value), scan.row());
    Step step =
        shards
            .summarize(
                path(scan, List.of(), false),
                keys.stream().map(onShard).toList(),
                aggregates.stream()
                    .map(each ->
                        each.argument() == null
                            ? each
                            : each.withArgument(onShard.apply(each.argument())))
                    .toList())
            .with(
                subqueries.within(
                    Node.concat(scan.conditions(), values.stream().map(inline).toList())));
    return Optional.of(started(scan, step));
  }

  private Step select(Fragment fragment, RowOrder order, Paging paging, boolean outermost) {
    Node.Scan scan = fragment.scan();
    List<Expr> wanted = Definition.values(fragment.outputs());
    // A shard's row cannot be empty.
    List<Expr> values =
        wanted.isEmpty()
            ? List.of(Exprs.TRUE)
            : wanted.stream().map(value -> subqueries.onShard(value, scan.row())).toList();
    Step step =
        shards
            .select(
                new Shards.Select(
                    path(scan, order.parts(values), paging.limit() != null),
                    values,
                    Definition.variables(fragment.outputs()),
                    order,
                    paging,
                    scan.reading() instanceof Node.Locking locking
                        ? Optional.of(locking)
                        : Optional.empty(),
                    outermost))
            .with(
                subqueries.within(
                    Node.concat(scan.conditions(), Node.concat(wanted, paging.expressions()))));
    return started(
        scan,
        wanted.isEmpty()
            ? step.map(rows -> execution -> rows.open(execution).map(_ -> List.of()))
            : step);
  }

  /** The batches of a join are one read, unless a call depends on the row of an outer query. */
  private Step started(Node.Scan scan, Step read) {
    return subqueries.callingAnew(
        scan.conditions().stream()
            .filter(slots::hasEffect)
            .filter(condition ->
                !(scan.reading() instanceof Node.Probed)
                    || !slots.readsUnseen(List.of(condition)).isEmpty())
            .toList(),
        read);
  }

  AccessPath path(Node.Scan scan, List<Index.Part> order, boolean limited) {
    var chooser =
        new AccessChooser(
            scan.row().table(),
            scan.conditions().stream()
                .map(condition -> subqueries.onShard(condition, scan.row()))
                .toList());
    return scan.reading() instanceof Node.Probed(Probe probe, var conditions)
        ? chooser.choose(order, probe, conditions.stream().map(scan.row()::stored).toList())
        : chooser.choose(order, limited);
  }

  private Optional<Fragment> find(Node node) {
    return switch (node) {
      case Node.Scan scan when scan.reading() != Node.Plain.AHEAD -> Optional.of(whole(scan));
      case Node.Project(Node input, var outputs) ->
          find(input)
              .filter(below -> canCompute(below, Definition.values(outputs)))
              .map(below ->
                  new Fragment(
                      below.scan(),
                      Definition.zip(
                          node.columns(),
                          Definition.values(outputs).stream()
                              .map(Definition.inlining(below.outputs()))
                              .toList())));
      default -> Optional.empty();
    };
  }

  private static Fragment whole(Node.Scan scan) {
    return new Fragment(scan, Definition.zip(scan.columns(), scan.columns()));
  }

  /**
   * Returns whether shards can give these values, computing each of the fragment's own at most
   * once.
   */
  private boolean canCompute(Fragment fragment, List<Expr> values) {
    List<Expr.Parameter> columns = Definition.variables(fragment.outputs());
    Set<Expr> computed =
        fragment.outputs().stream()
            .filter(output -> !(output.value() instanceof Expr.Parameter))
            .map(Definition::variable)
            .collect(Collectors.toSet());
    Set<Expr> used = new HashSet<>();
    return values.stream()
            .allMatch(value -> slots.isPortable(value, columns) && !slots.hasEffect(value))
        && (computed.isEmpty()
            || values.stream()
                .flatMap(Exprs::walk)
                .filter(part -> part instanceof Expr.Parameter && computed.contains(part))
                .allMatch(used::add));
  }
}
