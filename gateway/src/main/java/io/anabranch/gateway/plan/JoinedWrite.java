package io.anabranch.gateway.plan;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.anabranch.base.Bytes;
import io.anabranch.base.version.VersionGate;
import io.anabranch.gateway.exec.Outcome;
import io.anabranch.gateway.exec.ShardStep;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.LockMode;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.KeylessUpdate;
import io.anabranch.protocol.client.Result;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Tuple;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.algebra.StoredRow;
import io.anabranch.query.bind.FromClause;
import io.anabranch.query.bind.ResultColumn;
import io.anabranch.query.place.Step;
import io.anabranch.query.run.Batches;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.Input;
import io.anabranch.query.run.Paging;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.RowLists;
import io.anabranch.query.run.RowOrder;
import io.anabranch.query.run.RowSource;
import io.anabranch.query.run.Sorter;
import io.anabranch.sql.syntax.Query;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE or a DELETE that no shard can work out alone. A query finds and locks the rows and
 * computes their new values. Only when it has ended are they written, by key.
 */
final class JoinedWrite implements Planned.Command {
  /** Before version 7, a shard's plan has a parameter for each value of each row of a batch. */
  private static final int BATCH_VALUES = 256;

  private static final int BATCH_ROWS = 2048;

  private final String verb;
  private final Table table;
  private final int keyCount;
  private final RowOrder keyOrder;
  private final boolean mayChangeKey;

  /** Gives a row's key, its new values, and the columns of other tables that RETURNING reads. */
  private final Input changes;

  private final @Nullable DrawsInTurn inTurn;
  private final Step query;
  private final List<List<Expr.Parameter>> batchSlots;
  private final int batchRows;
  private final ShardStep step;
  private final @Nullable Mover mover;
  private final List<Expr.Parameter> fromShard;
  private final List<Expr.Parameter> carried;
  private final List<Formula> returning;
  private final List<KeylessUpdate> updates;

  /** Plans an update, or with no assignments, a delete. */
  JoinedWrite(
      Planning planning,
      WriteTarget target,
      List<Operation.Assignment> written,
      List<Expr> wanted) {
    FromClause from = target.from();
    StoredRow row = target.row();
    ParameterSlots slots = planning.slots();
    // As in PostgreSQL, the effects of SET come in the order of the columns.
    List<Operation.Assignment> assignments =
        written.stream()
            .sorted(Comparator.comparingInt(set -> row.table().position(set.column())))
            .toList();
    var locks = new EarlyLocks(row, planning.binding().variables());
    List<Expr> values = assignments.stream().map(set -> locks.afterLock(set.value())).toList();
    this.inTurn =
        DrawsInTurn.of(values, wanted, target.changed(), planning.binding().variables())
            .orElse(null);
    var effects =
        inTurn == null
            ? EarlyEffects.of(wanted, assignments, row, slots)
            : EarlyEffects.none(wanted);
    List<Expr> returned = effects.returned();
    Set<Expr.Parameter> read = slots.reads(returned);
    this.verb = assignments.isEmpty() ? "DELETE" : "UPDATE";
    this.table = row.table();
    this.keyCount = row.key().size();
    this.keyOrder = RowOrder.ofAll(RowLists.types(row.key()));
    this.returning = Formula.all(returned);
    this.fromShard =
        returned.isEmpty()
            ? List.of()
            : Stream.concat(row.key().stream(), row.variables().stream().filter(read::contains))
                .distinct()
                .toList();
    this.carried =
        Stream.concat(Definition.variables(effects.early()).stream(), read.stream())
            .filter(variable -> !row.variables().contains(variable))
            .distinct()
            .toList();
    List<Expr> sent = Node.concat(row.key(), values);
    LockMode mode = assignments.isEmpty() ? LockMode.UPDATE : LockMode.NO_KEY_UPDATE;
    Node rows =
        lockedOnce(from, row, mode, locks)
            .projected(
                Node.concat(
                    inTurn == null ? sent : Node.concat(row.key(), inTurn.found()),
                    carried.stream().map(Definition.inlining(effects.early())).toList()),
                slots);
    this.query = planning.placer().plan(rows);
    this.changes = new Input(query, rows.columns());
    // The shard's answers are matched with the query's rows by their keys, unless those may change.
    this.mayChangeKey =
        !assignments.isEmpty()
            && table.keyColumns().stream()
                .anyMatch(column ->
                    column.generated() != null
                        || assignments.stream().anyMatch(set -> set.column().equals(column.id())));
    boolean oneByOne = mayChangeKey || inTurn != null;
    boolean byKeys = VersionGate.allows(7);
    this.batchRows = oneByOne ? 1 : byKeys ? BATCH_ROWS : Math.max(1, BATCH_VALUES / sent.size());
    this.batchSlots =
        Stream.generate(() -> slots.registers(RowLists.types(sent)))
            .limit(byKeys ? 1 : batchRows)
            .toList();
    var byKey = new Operation.Source(table.id(), null, false, null);
    List<Expr> answer = fromShard.stream().map(row::stored).toList();
    List<Operation.Assignment> chosen =
        IntStream.range(0, assignments.size())
            .mapToObj(i -> chosenByKey(table.column(assignments.get(i).column()), keyCount + i))
            .toList();
    this.step =
        ShardStep.of(
            planning.schema(),
            table,
            renumber ->
                chosen.isEmpty()
                    ? new Operation.Delete(byKey, answer)
                    : new Operation.Update(byKey, WritePlanner.mapped(chosen, renumber), answer));
    this.mover = assignments.isEmpty() ? null : Mover.of(planning.schema(), table, assignments);
    this.updates =
        assignments.isEmpty()
            ? List.of()
            : KeylessUpdates.ofJoin(row, from.conditions(), assignments, slots);
  }

  WritePlan plan(List<ResultColumn> columns) {
    return new WritePlan(
        verb, columns, false, WritePlanner.label(verb, table) + ", by key", List.of(query), this);
  }

  @Override
  public Outcome run(Execution execution) {
    List<Type> types = Node.concat(changes.types(), List.of(Type.INTEGER));
    var byShard =
        new RowOrder(
            Node.concat(
                List.of(new RowOrder.Key(types.size() - 1, Type.INTEGER, false, false)),
                keyOrder.keys()));
    RowSource all =
        Sorter.sort(
            execution,
            changes
                .rows()
                .open(execution)
                .map(row ->
                    RowLists.concat(
                        row, List.of((long) ShardStep.shardOfKey(execution, table, row)))),
            types,
            // A row may need the key that an earlier one gives up, on any shard.
            mayChangeKey || inTurn != null ? keyOrder : byShard,
            Paging.ALL);
    var returned =
        new Sorter(
            execution, returning.stream().map(Formula::type).toList(), RowOrder.NONE, Paging.ALL);
    var count = new AtomicLong();
    try {
      Batches.flatMap(
              execution,
              inTurn == null ? all : all.map(row -> withValues(row, inTurn, execution)),
              batchRows,
              batchRows,
              batch -> writeByShard(execution, batch, count))
          .drain(returned::add);
    } finally {
      EarlyEffects.end(execution);
    }
    KeylessUpdates.note(step, execution, updates);
    return new Outcome(verb, count.get(), returned.finish());
  }

  /** Puts a row's new values in the place of their inputs. */
  private List<Object> withValues(List<Object> row, DrawsInTurn draws, Execution execution) {
    int end = keyCount + draws.inputs().size();
    execution.load(draws.inputs(), row.subList(keyCount, end));
    return RowLists.concat(
        RowLists.concat(row.subList(0, keyCount), Formula.evaluate(draws.values(), execution)),
        row.subList(end, row.size()));
  }

  /**
   * Statements that lock in the order of the key do not deadlock. Of several matches, a row takes
   * the first.
   */
  private static Node lockedOnce(FromClause from, StoredRow row, LockMode mode, EarlyLocks locks) {
    Node sorted =
        new Node.Sort(
            from.rows(),
            row.key().stream().map(part -> new Node.SortKey(part, false, false)).toList());
    return new Node.FirstOfEach(
        from.lock(
            locks.addedTo(sorted),
            List.of(row),
            new Node.Locking(new Query.Locking(mode, Query.Locking.Patience.WAIT), false)),
        row.key());
  }

  private Operation.Assignment chosenByKey(Column column, int position) {
    List<Expr.When> choices = new ArrayList<>();
    for (List<Expr.Parameter> slots : batchSlots) {
      choices.add(
          new Expr.When(
              new Expr.And(
                  Streams.<Column, Expr.Parameter, Expr>zip(
                          table.keyColumns().stream(),
                          slots.stream(),
                          (part, slot) ->
                              new Expr.Not(
                                  new Expr.Compare(
                                      Expr.Comparison.DISTINCT, part.reference(), slot)))
                      .toList()),
              slots.get(position)));
    }
    return new Operation.Assignment(
        column.id(), new Expr.Case(column.type(), choices, column.reference()));
  }

  /** A step for several shards would choose a new instant, which any later DDL makes stale. */
  private RowSource writeByShard(Execution execution, List<List<Object>> batch, AtomicLong count) {
    return RowSource.interleave(
        batch.stream()
            .collect(Collectors.groupingBy(List::getLast, LinkedHashMap::new, Collectors.toList()))
            .values()
            .stream()
            .map(rows -> write(execution, rows, count))
            .toList());
  }

  private SequencedMap<Bytes, Tuple> parametersByKey(
      Execution execution, List<List<Object>> batch) {
    KeyCodec codec = KeyCodec.forKey(table.layout());
    SequencedMap<Bytes, Tuple> byKey = new LinkedHashMap<>();
    for (List<Object> row : batch) {
      execution.load(batchSlots.getFirst(), row);
      byKey.put(codec.encode(row.subList(0, keyCount)), step.arguments(execution).parameters());
    }
    return byKey;
  }

  private RowSource write(Execution execution, List<List<Object>> batch, AtomicLong count) {
    for (int i = 0; i < batchSlots.size(); i++) {
      execution.load(
          batchSlots.get(i),
          i < batch.size() ? batch.get(i) : Collections.nCopies(batchSlots.get(i).size(), null));
    }
    Arguments first = step.arguments(execution);
    Arguments arguments =
        batch.size() <= batchSlots.size() || step.parameters().isEmpty()
            ? first
            : first.withParametersByKey(parametersByKey(execution, batch));
    Result result =
        step.runOnLocked(
            execution,
            Maps.transformValues(
                ShardStep.byShard(
                    execution, table, Lists.transform(batch, row -> row.subList(0, keyCount))),
                arguments::withKeys));
    RowSource answers = ShardStep.rows(execution, result, RowOrder.NONE);
    count.addAndGet(result.count());
    if (mover != null) {
      mover.move(execution, result.moved());
    }
    Map<List<Object>, List<Object>> byKey = new TreeMap<>(keyOrder);
    batch.forEach(row -> byKey.put(row, row));
    return answers.map(answer -> {
      List<Object> row =
          batch.size() == 1 ? batch.getFirst() : Objects.requireNonNull(byKey.get(answer));
      execution.load(fromShard, answer);
      execution.load(carried, row.subList(batchSlots.getFirst().size(), row.size()));
      return Formula.evaluate(returning, execution);
    });
  }
}
