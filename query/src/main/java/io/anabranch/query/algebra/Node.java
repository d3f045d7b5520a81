package io.anabranch.query.algebra;

import io.anabranch.model.expr.Expr;
import io.anabranch.query.run.JoinKind;
import io.anabranch.query.run.Paging;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.Probe;
import io.anabranch.query.run.Relation;
import io.anabranch.query.run.RowLists;
import io.anabranch.sql.syntax.Query;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** An operation that gives rows. */
public sealed interface Node {
  /** Returns the variables of its rows, in order. */
  default List<Expr.Parameter> columns() {
    return inputs().getFirst().columns();
  }

  default List<Node> inputs() {
    return switch (this) {
      case Scan _, Source _, Mention _ -> List.of();
      case Unary unary -> List.of(unary.input());
      case Join join -> List.of(join.left(), join.right());
      case SetOp set -> set.parts();
      case Recursive recursive -> List.of(recursive.first(), recursive.step());
    };
  }

  /** Returns the same operation on other inputs. */
  default Node mapInputs(UnaryOperator<Node> change) {
    return switch (this) {
      case Scan _, Source _, Mention _ -> this;
      case Filter(var input, var conditions) -> new Filter(change.apply(input), conditions);
      case Project(var input, var outputs) -> new Project(change.apply(input), outputs);
      case Group(var input, var keys, var sets, var number, var calls) ->
          new Group(change.apply(input), keys, sets, number, calls);
      case Window(var input, var partition, var order, var calls) ->
          new Window(change.apply(input), partition, order, calls);
      case Sort(var input, var keys) -> new Sort(change.apply(input), keys);
      case Limit(var input, var paging) -> new Limit(change.apply(input), paging);
      case Distinct(var input) -> new Distinct(change.apply(input));
      case FirstOfEach(var input, var keys) -> new FirstOfEach(change.apply(input), keys);
      case Lateral(var input, var outer) -> new Lateral(change.apply(input), outer);
      case With(var input, var queries) -> new With(change.apply(input), queries);
      case Lock(var input, var rows, var locking, var recheck, var fixed) ->
          new Lock(change.apply(input), rows, locking, recheck, fixed);
      case Join(var kind, var left, var right, var conditions) ->
          new Join(kind, change.apply(left), change.apply(right), conditions);
      case SetOp(var kind, var parts, var columns) ->
          new SetOp(kind, parts.stream().map(change).toList(), columns);
      case Recursive(var first, var step, var working, var all, var columns) ->
          new Recursive(change.apply(first), change.apply(step), working, all, columns);
    };
  }

  /** Returns all that it evaluates or looks at, beside the columns that it only passes on. */
  default List<? extends Expr> expressions() {
    return switch (this) {
      case Mention _, With _ -> List.of();
      case Lateral lateral -> lateral.outer();
      case Scan scan -> scan.conditions();
      case Source source -> source.arguments();
      case Filter filter -> filter.conditions();
      case Project project -> Definition.values(project.outputs());
      case Join join -> join.conditions();
      case Group group ->
          concat(
              Definition.values(group.keys()),
              group.calls().stream()
                  .flatMap(call -> concat(call.arguments(), List.of(call.filter())).stream())
                  .toList());
      case Window window ->
          concat(
              concat(window.partition(), window.order()),
              window.calls().stream()
                  .flatMap(call ->
                      concat(
                          call.arguments(),
                          List.of(
                              call.filter(),
                              call.frame().start().offset().expr(),
                              call.frame().end().offset().expr()))
                          .stream())
                  .toList());
      case Sort sort -> sort.keys().stream().map(SortKey::variable).toList();
      case Limit limit -> limit.paging().expressions();
      case FirstOfEach first -> first.keys();
      case Distinct _, SetOp _, Recursive _ ->
          inputs().stream().flatMap(input -> input.columns().stream()).toList();
      case Lock lock ->
          concat(
              concat(lock.recheck(), lock.fixed()),
              lock.rows().stream().flatMap(row -> row.key().stream()).toList());
    };
  }

  static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }

  default Node filtered(List<Expr> conditions) {
    return conditions.isEmpty() ? this : new Filter(this, conditions);
  }

  /** Returns its rows as these values, in new variables. */
  default Node projected(List<? extends Expr> values, ParameterSlots slots) {
    return new Project(this, Definition.zip(slots.registers(RowLists.types(values)), values));
  }

  /** An operation on one input. */
  sealed interface Unary extends Node {
    Node input();
  }

  /** How a scan reads. */
  sealed interface Reading {}

  /** The ways to read that need nothing more said. */
  enum Plain implements Reading {
    WHEN_NEEDED,
    /** Before the statement writes anything, since it must not see what it writes. */
    AHEAD
  }

  /**
   * Locks the rows.
   *
   * @param inTurn whether its reader may stop early, so that no row may be locked before it is
   *     wanted
   */
  record Locking(Query.Locking mode, boolean inTurn) implements Reading {}

  /** May leave out the rows that meet the conditions for none of the probe's keys. */
  record Probed(Probe probe, List<Expr> conditions) implements Reading {}

  /** The rows of a user's table that meet conditions which a shard can test. */
  record Scan(StoredRow row, List<Expr.Parameter> columns, List<Expr> conditions, Reading reading)
      implements Node {
    public Scan with(Reading other) {
      return new Scan(row, columns, conditions, other);
    }
  }

  /** Rows that no shard holds: VALUES, a function of these arguments, or a system catalog. */
  record Source(String name, List<Expr.Parameter> columns, List<Expr> arguments, Relation rows)
      implements Node {}

  /** The rows of a WITH query. */
  record Mention(CommonQuery common, List<Expr.Parameter> columns) implements Node {}

  /** The rows that meet all conditions, which are tested in order. */
  record Filter(Node input, List<Expr> conditions) implements Unary {}

  /** Other values for each row. */
  record Project(Node input, List<Definition> outputs) implements Unary {
    @Override
    public List<Expr.Parameter> columns() {
      return Definition.variables(outputs);
    }
  }

  /** A join. Its right side may read the left's columns, as with LATERAL. */
  record Join(JoinKind kind, Node left, Node right, List<Expr> conditions) implements Node {
    @Override
    public List<Expr.Parameter> columns() {
      List<Expr.Parameter> all = new ArrayList<>();
      gather(this, all);
      return Collections.unmodifiableList(all);
    }

    private static void gather(Node node, List<Expr.Parameter> all) {
      if (node instanceof Join join) {
        gather(join.left(), all);
        if (join.kind().showsRight()) {
          gather(join.right(), all);
        }
      } else {
        all.addAll(node.columns());
      }
    }
  }

  /**
   * A row for each group of each grouping set.
   *
   * @param sets the positions of each set's keys
   * @param setNumber tells which set a row belongs to
   */
  record Group(
      Node input,
      List<Definition> keys,
      List<Set<Integer>> sets,
      Expr.Parameter setNumber,
      List<AggregateCall> calls)
      implements Unary {
    @Override
    public List<Expr.Parameter> columns() {
      return concat(
          concat(Definition.variables(keys), List.of(setNumber)),
          calls.stream().map(AggregateCall::result).toList());
    }
  }

  /** Adds the results of window functions to rows that are sorted by partition and order. */
  record Window(
      Node input,
      List<Expr.Parameter> partition,
      List<Expr.Parameter> order,
      List<WindowCall> calls)
      implements Unary {
    @Override
    public List<Expr.Parameter> columns() {
      return concat(input.columns(), calls.stream().map(WindowCall::result).toList());
    }
  }

  /** One key of an order. */
  record SortKey(Expr.Parameter variable, boolean descending, boolean nullsFirst) {}

  /** The rows in order. */
  record Sort(Node input, List<SortKey> keys) implements Unary {}

  /** LIMIT and OFFSET. */
  record Limit(Node input, Paging paging) implements Unary {}

  /** Each different row once. */
  record Distinct(Node input) implements Unary {}

  /** The first of each run of rows with equal keys. */
  record FirstOfEach(Node input, List<Expr.Parameter> keys) implements Unary {}

  /** UNION ALL of any number of parts, or INTERSECT ALL or EXCEPT ALL of two. */
  record SetOp(Query.SetKind kind, List<Node> parts, List<Expr.Parameter> columns)
      implements Node {}

  /** Its input, for each run of which these correlated WITH queries run anew. */
  record With(Node input, List<CommonQuery> queries) implements Unary {}

  /** Its input, which runs anew for each row with these variables, whether or not it reads them. */
  record Lateral(Node input, List<Expr.Parameter> outer) implements Unary {}

  /** WITH RECURSIVE. The step finds the last round's rows in the working register. */
  record Recursive(
      Node first, Node step, Expr.Parameter working, boolean all, List<Expr.Parameter> columns)
      implements Node {}

  /**
   * Locks the table rows that each row was made from, and gives it with their newest values.
   *
   * @param recheck what a row must still meet if those have changed
   * @param fixed the columns whose change cannot be judged on the one row
   */
  record Lock(
      Node input,
      List<StoredRow> rows,
      Locking locking,
      List<Expr> recheck,
      List<Expr.Parameter> fixed)
      implements Unary {}
}
