package io.anabranch.query.rewrite;

import io.anabranch.model.change.Fallibility;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.algebra.Variables;
import io.anabranch.query.run.JoinKind;
import io.anabranch.query.run.ParameterSlots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Moves the columns of subqueries that can fail above joins and filters, so that no row which those
 * leave out can fail a query.
 */
record LateColumns(Variables variables) {
  /** Functions that take a small part of what may be a large value, and never fail on it. */
  private static final Set<String> EXTRACTIONS = Set.of("->", "->>", "#>", "#>>");

  /** A node that lacks some columns, and has what they are computed from instead. */
  private record Lifted(Node node, List<Definition> late) {}

  Node moved(Node node) {
    if (!(node instanceof Node.Join || node instanceof Node.Filter)) {
      return node.mapInputs(this::moved);
    }
    Lifted lifted = lift(node, Set.of());
    List<Expr.Parameter> columns = node.columns();
    return lifted.late().isEmpty()
        ? lifted.node()
        : new Node.Project(
            lifted.node(),
            Definition.zip(
                columns, columns.stream().map(Definition.inlining(lifted.late())).toList()));
  }

  private Lifted lift(Node node, Set<Expr.Parameter> readAbove) {
    return switch (node) {
      case Node.Filter(Node input, var conditions) -> {
        Lifted below = lift(input, with(readAbove, conditions));
        yield new Lifted(new Node.Filter(below.node(), conditions), below.late());
      }
      case Node.Join join -> join(join, readAbove);
      case Node.Project project -> project(project, readAbove);
      default -> new Lifted(moved(node), List.of());
    };
  }

  /** A side that an outer join may set to NULL must have its values by then. */
  private Lifted join(Node.Join join, Set<Expr.Parameter> readAbove) {
    Set<Expr.Parameter> read =
        with(readAbove, Node.concat(join.conditions(), List.copyOf(variables.free(join.right()))));
    Lifted left =
        join.kind() == JoinKind.FULL
            ? new Lifted(moved(join.left()), List.of())
            : lift(join.left(), read);
    Lifted right =
        join.kind() == JoinKind.INNER
            ? lift(join.right(), read)
            : new Lifted(moved(join.right()), List.of());
    return new Lifted(
        new Node.Join(join.kind(), left.node(), right.node(), join.conditions()),
        Node.concat(left.late(), right.late()));
  }

  private Lifted project(Node.Project project, Set<Expr.Parameter> readAbove) {
    Lifted below =
        lift(
            project.input(),
            with(
                Set.of(),
                Definition.values(
                    project.outputs().stream()
                        .filter(output ->
                            readAbove.contains(output.variable()) || !isRegister(output.value()))
                        .toList())));
    Map<Expr, Expr> lateBelow = new HashMap<>();
    below.late().forEach(each -> lateBelow.put(each.variable(), each.value()));
    List<Definition> early = new ArrayList<>();
    List<Definition> late = new ArrayList<>();
    Map<Expr, Expr.Parameter> parts = new LinkedHashMap<>();
    for (Definition output : project.outputs()) {
      Expr value = lateBelow.getOrDefault(output.value(), output.value());
      if (!readAbove.contains(output.variable()) && mayWait(value)) {
        late.add(new Definition(output.variable(), overSafeParts(value, parts)));
      } else {
        early.add(new Definition(output.variable(), value));
      }
    }
    parts.forEach((value, variable) -> early.add(new Definition(variable, value)));
    return new Lifted(new Node.Project(below.node(), early), late);
  }

  private boolean mayWait(Expr value) {
    ParameterSlots slots = variables.slots();
    return canFail(value)
        && !slots.isVolatile(value)
        && slots.slotsIn(List.of(value)).stream().noneMatch(slots::isComputed);
  }

  /** Leaves the parts that cannot fail where they were, which is often on a shard. */
  private Expr overSafeParts(Expr value, Map<Expr, Expr.Parameter> parts) {
    if (variables.slots().readsOnlyParameters(value)) {
      return value;
    }
    return canFail(value)
        ? Exprs.mapChildren(value, child -> overSafeParts(child, parts))
        : parts.computeIfAbsent(value, _ -> variables.slots().register(value.type()));
  }

  private static boolean canFail(Expr value) {
    boolean safe =
        value instanceof Expr.Parameter
            || Fallibility.isTotal(value)
            || (value instanceof Expr.Call call && EXTRACTIONS.contains(call.function()));
    return !safe || Exprs.children(value).stream().anyMatch(LateColumns::canFail);
  }

  private boolean isRegister(Expr value) {
    return value instanceof Expr.Parameter slot && !variables.slots().isComputed(slot);
  }

  private Set<Expr.Parameter> with(Set<Expr.Parameter> known, List<? extends Expr> exprs) {
    Set<Expr.Parameter> all = new HashSet<>(known);
    all.addAll(variables.slots().reads(exprs));
    return all;
  }
}
