package io.anabranch.gateway.plan;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Ints;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Defaults;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.exec.Outcome;
import io.anabranch.gateway.exec.Refills;
import io.anabranch.gateway.exec.RowBatch;
import io.anabranch.gateway.exec.ShardStep;
import io.anabranch.gateway.session.PendingSeeds;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.client.Result;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.query.bind.BoundQuery;
import io.anabranch.query.bind.Names;
import io.anabranch.query.bind.Outputs;
import io.anabranch.query.bind.QueryBinder;
import io.anabranch.query.place.Step;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.Paging;
import io.anabranch.query.run.Relation;
import io.anabranch.query.run.RowLists;
import io.anabranch.query.run.RowOrder;
import io.anabranch.query.run.RowSource;
import io.anabranch.query.run.Sorter;
import io.anabranch.sql.bind.Assignments;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans INSERT. The gateway computes each row, and the shard that owns it does the rest. */
final class InsertPlanner {
  static final String TAG = "INSERT 0";

  private final Planning planning;
  private final Write.Insert insert;
  private final Names names;
  private final List<Step> inputs = new ArrayList<>();
  private final Table table;
  private final List<Column> targets;
  private final List<Expr> defaults;

  InsertPlanner(Planning planning, Write.Insert insert, Names names) {
    this(
        planning,
        insert,
        names,
        planning.table(insert.table().name()),
        column -> Defaults.of(column, planning.schema(), planning.slots()));
  }

  InsertPlanner(
      Planning planning,
      Write.Insert insert,
      Names names,
      Table table,
      Function<Column, Expr> defaultOf) {
    this.planning = planning;
    this.insert = insert;
    this.names = names;
    this.table = table;
    this.targets = Defaults.columns(table, insert.columns());
    this.defaults = table.columns().stream().map(defaultOf).toList();
  }

  /** Plans the whole rows to insert, with NULL in their generated columns. */
  Relation rows() {
    return switch (insert.rows()) {
      case Write.Values values -> values(values.rows());
      case Write.Selected selected -> selected(selected.query());
    };
  }

  WritePlan plan() {
    Relation rows = rows();
    var target = new WriteTarget(planning, insert, null, names);
    var late = new LateEffects(planning.slots());
    Conflicts conflicts =
        Conflicts.plan(new WriteTarget(planning, insert, null, names), insert, late);
    Outputs returning = target.returning(insert.returning(), () -> {});
    List<Type> returnedTypes = returning.types();
    ShardStep step =
        ShardStep.of(
            planning.schema(),
            table,
            conflicts.excluded(),
            renumber ->
                new Operation.Insert(
                    table.id(),
                    conflicts.operation(renumber),
                    returning.values().stream()
                        .map(value -> target.onInsertingShard(value, late))
                        .map(renumber)
                        .toList()));
    Insertion insertion =
        new Insertion(
            new RowBatch.Target(table),
            step,
            late,
            Mover.of(planning.schema(), table, conflicts.assignments()));
    String label = WritePlanner.label("INSERT", table);
    Table written = table;
    if (insert.rows() instanceof Write.Values) {
      return new WritePlan(
          "INSERT",
          returning.columns(),
          insertion.mover() == null,
          label,
          inputs,
          execution -> insertion.atOnce(execution, showingSeeds(written, rows, execution)));
    }
    // DO UPDATE must see all rows together, to refuse one that it would change twice.
    return new WritePlan(
        "INSERT",
        returning.columns(),
        false,
        label,
        inputs,
        conflicts.assignments().isEmpty()
            ? execution -> insertion.inBatches(execution, rows.open(execution), returnedTypes)
            : execution -> insertion.atOnce(execution, rows.open(execution)));
  }

  /** Opens the rows, of which a migration keeps a copy. */
  private static RowSource showingSeeds(Table table, Relation rows, Execution execution) {
    PendingSeeds seeds = Exchange.of(execution).session().work().seeds();
    if (!seeds.isInserting()) {
      return rows.open(execution);
    }
    List<List<Object>> all = new ArrayList<>();
    rows.open(execution).drain(all::add);
    seeds.computed(table, all);
    return RowSource.of(all);
  }

  private record Insertion(
      RowBatch.Target target, ShardStep step, LateEffects late, @Nullable Mover mover) {
    Outcome atOnce(Execution execution, RowSource rows) {
      RowBatch batch = new RowBatch(target, Exchange.of(execution).shardCount());
      rows.drain(row -> {
        execution.hold(row, "the rows of an INSERT");
        batch.add(row, 0);
      });
      return send(execution, batch);
    }

    Outcome inBatches(Execution execution, RowSource rows, List<Type> returnedTypes) {
      Sorter returned = new Sorter(execution, returnedTypes, RowOrder.NONE, Paging.ALL);
      long count = 0;
      try (rows) {
        List<Object> row = rows.next();
        do {
          RowBatch batch = new RowBatch(target, Exchange.of(execution).shardCount());
          for (; row != null && !batch.isFull(); row = rows.next()) {
            batch.add(row, 0);
          }
          Outcome outcome = send(execution, batch);
          count += outcome.count();
          outcome.rows().drain(returned::add);
        } while (row != null);
      }
      return new Outcome(TAG, count, returned.finish());
    }

    private Outcome send(Execution execution, RowBatch batch) {
      Result result =
          late.supplying(
              execution, () -> step.run(execution, batch.route(step.arguments(execution))));
      RowSource returned = batch.returned(execution, result);
      if (mover != null) {
        mover.move(execution, result.moved());
      }
      return new Outcome(TAG, result.count(), returned);
    }
  }

  private Relation values(List<List<Term>> rows) {
    Binder binder = names.binder();
    List<Formula> fallback = Formula.all(defaults);
    record Row(List<Formula> formulas, Refills refills) {}
    List<Row> formulas = new ArrayList<>();
    Map<List<Integer>, Refills> refills = new HashMap<>();
    for (List<Term> terms : rows) {
      checkWidth(terms.size());
      // A copy of all columns for each row could be a thousand times the statement's size.
      var row = ImmutableSortedMap.<Integer, Formula>naturalOrder();
      List<Integer> given =
          IntStream.range(0, terms.size())
              .filter(i -> !(terms.get(i) instanceof Term.Default))
              .boxed()
              .toList();
      List<Column> columns = given.stream().map(targets::get).toList();
      List<Expr> values = binder.assignAll(given.stream().map(terms::get).toList(), columns);
      for (int i = 0; i < columns.size(); i++) {
        if (takesValue(columns.get(i))) {
          row.put(table.position(columns.get(i).id()), new Formula(values.get(i)));
        }
      }

      formulas.add(
          new Row(
              new SparseRow(row.buildOrThrow(), fallback),
              refills.computeIfAbsent(given, _ -> Refills.of(table, columns))));
    }
    return execution ->
        RowSource.of(
            com.google.common.collect.Lists.transform(
                formulas,
                row -> row.refills().applyTo(Formula.evaluate(row.formulas(), execution))));
  }

  /** The formulas of a row of VALUES, which shares those of the columns that it leaves out. */
  private static final class SparseRow extends AbstractList<Formula> {
    private final int[] positions;
    private final Formula[] given;
    private final List<Formula> defaults;

    SparseRow(SortedMap<Integer, Formula> given, List<Formula> defaults) {
      this.positions = Ints.toArray(given.keySet());
      this.given = given.values().toArray(Formula[]::new);
      this.defaults = defaults;
    }

    @Override
    public Formula get(int position) {
      int found = Arrays.binarySearch(positions, position);
      return found < 0 ? defaults.get(position) : given[found];
    }

    @Override
    public int size() {
      return defaults.size();
    }
  }

  private Relation selected(Query query) {
    BoundQuery source =
        QueryBinder.bind(query, names.inner(), targets.stream().map(Column::type).toList());
    checkWidth(source.columns().size());
    List<Expr.Parameter> registers = planning.slots().registers(source.types());
    List<Expr> row = new ArrayList<>(defaults);
    for (int i = 0; i < registers.size(); i++) {
      Column column = targets.get(i);
      if (takesValue(column)) {
        row.set(table.position(column.id()), Binder.assign(registers.get(i), column));
      }
    }
    List<Formula> formulas = Formula.all(row);
    Refills refills = Refills.of(table, targets.subList(0, registers.size()));
    Step step = planning.placer().plan(source.node());
    inputs.add(step);
    // A query of tables is read to its end first, or it might meet the rows that it inserts.
    Relation rows =
        !planning.shards().readsAny()
            ? step
            : execution ->
                Sorter.sort(
                    execution,
                    step.open(execution),
                    RowLists.types(registers),
                    RowOrder.NONE,
                    Paging.ALL);
    return execution ->
        rows.open(execution)
            .map(found -> {
              execution.load(registers, found);
              return refills.applyTo(Formula.evaluate(formulas, execution));
            });
  }

  private boolean takesValue(Column column) {
    if (column.identity() != null
        && column.identity().kind() != Column.Identity.Kind.SERIAL
        && insert.overriding() != Write.Overriding.NONE) {
      return insert.overriding() == Write.Overriding.SYSTEM_VALUE;
    }
    if (Assignments.isAlwaysGenerated(column)) {
      throw new SqlException(
          SqlState.GENERATED_ALWAYS,
          "cannot insert a non-DEFAULT value into column \"" + column.name() + "\"",
          null,
          column.identity() == null ? null : "Use OVERRIDING SYSTEM VALUE to override.");
    }
    return true;
  }

  private void checkWidth(int values) {
    planning.noteWidth(insert, values);
    if (values > targets.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
    }
    if (values < insert.columns().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions");
    }
  }
}
