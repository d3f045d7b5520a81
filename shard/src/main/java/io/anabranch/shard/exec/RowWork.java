package io.anabranch.shard.exec;

import com.google.common.base.Suppliers;
import io.anabranch.base.Bytes;
import io.anabranch.base.Heap;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.expr.Steps;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.LockMode;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.IndexId;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Operation.Locking;
import io.anabranch.protocol.sql.Operation.OnConflict;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.Tuple;
import io.anabranch.shard.query.Candidate;
import io.anabranch.shard.query.CompiledPlan;
import io.anabranch.shard.query.LongParameters;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.query.TableRules.UniqueValue;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.shard.txn.CommittedRows;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.TableAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a statement does to each of its rows. After a wait for a lock the row is started afresh,
 * which is the second look that READ COMMITTED asks for.
 */
final class RowWork {
  private static final int MAX_RESULT_BYTES = 96 << 20;

  /** A statement that commits by itself logs its result, which the next leader may have to give. */
  private static final int MAX_LOGGED_RESULT_BYTES = 1 << 20;

  /** A new row, and the one whose place it wants, if any. */
  private record Replacement(Bytes row, @Nullable Bytes existing) {}

  private record Keyed(Bytes key, Bytes row) {}

  private final ShardTransaction transaction;
  private final CompiledPlan plan;
  private final Arguments arguments;
  private final TableAccess table;
  private final TableRules rules;
  private final LocalShard shard;
  private final CostlyRows expressions;
  private final Frame onLoop;
  private final CostlyRows.Part<Bytes, Boolean> condition;
  private final CostlyRows.Part<Keyed, Bytes> assignments;
  private final CostlyRows.Part<Replacement, Optional<Bytes>> resolution;
  private final CostlyRows.Part<Replacement, Bytes> newRow;
  private final CostlyRows.Part<Replacement, Bytes> changedRow;
  private final CostlyRows.Part<Bytes, Supplier<Tuple>> output;
  private final boolean returns;
  private final LockMode mode;
  private final boolean mayGoAhead;
  private final Runnable releaseParameters;
  private final List<Tuple> results = new ArrayList<>(0);
  private final List<Bytes> moved = new ArrayList<>(0);
  private long resultBytes;
  private long resultHeap;
  private long count;

  RowWork(
      ShardTransaction transaction,
      CompiledPlan plan,
      Arguments arguments,
      TableAccess table,
      LocalShard shard) {
    this.transaction = transaction;
    this.plan = plan;
    this.arguments = arguments;
    this.table = table;
    this.rules = table.rules();
    this.shard = shard;
    this.expressions = new CostlyRows(transaction.memory());
    this.onLoop = plan.frame(arguments, expressions.steps());
    this.condition = part((frame, row) -> plan.matches(frame.row(row)));
    this.assignments =
        expressions.part(
            old ->
                arguments.parametersByKey() == null
                    ? plan.assign(onLoop, old.row())
                    : assign(expressions.steps(), old),
            this::assign);
    this.resolution = expressions.part(rows -> resolve(expressions.steps(), rows), this::resolve);
    this.newRow = completion();
    this.changedRow = completion();
    this.output = part(this::outputOrFailure);
    this.returns = plan.returnsRows();
    this.mode =
        plan.operation() instanceof Operation.Select select
            ? select.mode()
            : plan.operation() instanceof Operation.Delete
                ? LockMode.UPDATE
                : LockMode.NO_KEY_UPDATE;
    this.mayGoAhead =
        plan.operation() instanceof Operation.Update
            && !returns
            && !plan.assignsShardKey()
            && !plan.hasVolatileCondition()
            && transaction.snapshot() == null
            && !transaction.autocommit();
    this.releaseParameters = LongParameters.holdFor(onLoop);
  }

  /**
   * Inserts a row. Returns false if it did nothing, and so needs none of the locks that it took.
   */
  boolean insert(Bytes given) {
    return expressions.onRow(() -> insertNew(given));
  }

  private <T> CostlyRows.Part<Bytes, T> part(BiFunction<Frame, Bytes, T> expression) {
    return expressions.part(
        row -> expression.apply(onLoop, row),
        (steps, row) -> expression.apply(plan.frame(arguments, steps), row));
  }

  private Bytes assign(Steps steps, Keyed old) {
    return plan.assign(plan.frame(arguments.ofKey(old.key()), steps), old.row());
  }

  private CostlyRows.Part<Replacement, Bytes> completion() {
    return expressions.part(
        rows -> rules.complete(rows.row(), rows.existing(), expressions::noteSteps),
        (steps, rows) -> rules.countingBy(steps).complete(rows.row(), rows.existing()));
  }

  private boolean insertNew(Bytes given) {
    Bytes row = newRow.of(new Replacement(given, null));
    OnConflict onConflict = ((Operation.Insert) plan.operation()).onConflict();
    if (insert(row, onConflict)) {
      count++;
      return true;
    }
    if (returns) {
      weigh(Tuple.GAP.weight());
      results.add(Tuple.GAP);
    }
    // DO UPDATE keeps the row that was in its way locked, even if its condition passes that by.
    return onConflict != null && !onConflict.assignments().isEmpty();
  }

  /** Works on a candidate, which has this key now. Returns false if it left the row alone. */
  boolean take(Candidate candidate, Bytes key) {
    boolean affected = expressions.onRow(() -> change(candidate, key));
    if (affected) {
      count++;
    }
    return affected;
  }

  /** Answers with the values of those of its keys that the transaction wrote after a step. */
  void listWrittenAfter(int step) {
    table.refresh();
    KeyCodec codec = KeyCodec.forKey(rules.table().layout());
    for (Bytes key : arguments.keys()) {
      if (table.writtenAfter(step, key)) {
        answer(Tuple.of(plan.operation().resultTypes(), codec.decode(key)));
        count++;
      }
    }
  }

  /** Counts rows that were inserted in another way. */
  void inserted(int rows) {
    count += rows;
  }

  TableAccess table() {
    return table;
  }

  boolean matches(Bytes row) {
    return plan.matches(onLoop.row(row));
  }

  void refresh() {
    table.refresh();
  }

  boolean satisfied() {
    return plan.operation() instanceof Operation.Select && arguments.satisfiedBy(count);
  }

  boolean waitsForLocks() {
    return locking() == Locking.WAIT;
  }

  private Locking locking() {
    return plan.operation() instanceof Operation.Select select ? select.locking() : Locking.WAIT;
  }

  /** Returns whether to go on without a row that is locked, or throws if that is an error. */
  boolean skipsLockedRows() {
    Locking locking = locking();

    if (locking == Locking.NOWAIT) {
      throw new SqlException(
          SqlState.LOCK_NOT_AVAILABLE,
          "could not obtain lock on row in relation \"" + rules.table().name() + "\"");
    }
    return locking == Locking.SKIP_LOCKED;
  }

  Reply.Page result(boolean misfits) {
    return new Reply.Page(results, count, moved, null, misfits);
  }

  private boolean change(Candidate candidate, Bytes key) {
    if (mayGoAhead && table.updateAhead(key, row -> updatedInPlace(key, row))) {
      return true;
    }
    Bytes row = table.current(key);
    if (row == null || table.writtenInThisStep(key)) {
      return false;
    }
    if (!(plan.operation() instanceof Operation.Select) || plan.source().index() != null) {
      expressions.findEntries(rules, row);
    }
    if (!inIndexRanges(key, row)) {
      return false;
    }
    if (plan.hasVolatileCondition() || changedWhileTested(key, row)) {
      // A changed row gets one more test, so that must wait until it can change no more.
      table.lockRow(key, mode);
    }
    if (!candidate.isUnchanged(row) && !condition.of(row)) {
      return false;
    }
    table.lockRow(key, mode);
    if (plan.operation() instanceof Operation.Update) {
      replace(key, row, assignments.of(new Keyed(key, row)));
    } else {
      Runnable answering = answering(row);
      if (plan.operation() instanceof Operation.Delete) {
        table.delete(key, row);
      }
      answering.run();
    }
    return true;
  }

  private boolean changedWhileTested(Bytes key, Bytes row) {
    return condition
        .lastInput()
        .filter(last -> !last.equals(row) && rules.key(last).equals(key))
        .isPresent();
  }

  /** Returns the updated row, unless the update passes it by, fails, or needs any other lock. */
  private @Nullable Bytes updatedInPlace(Bytes key, Bytes row) {
    try {
      expressions.findEntries(rules, row);
      if (!condition.of(row) || !inIndexRanges(key, row)) {
        return null;
      }
      Bytes after = changedRow.of(new Replacement(assignments.of(new Keyed(key, row)), row));
      return rules.key(after).equals(key)
              && rules.uniqueValues(after).equals(rules.uniqueValues(row))
              && rules.links().keepsParents(new RowChange(rules.table().id(), key, row, after))
          ? after
          : null;
    } catch (SqlException | CostlyRows.TooCostly e) {
      // The ordinary way raises it, once the row is certain.
      return null;
    }
  }

  private boolean inIndexRanges(Bytes key, Bytes row) {
    IndexId index = plan.source().index();
    if (index == null || !arguments.keys().isEmpty()) {
      return true;
    }
    Bytes entry = rules.placeIn(index, key, row);
    return entry != null
        && arguments.ranges().stream().anyMatch(range -> CommittedRows.contains(range, entry));
  }

  private void replace(Bytes key, Bytes before, Bytes assigned) {
    Bytes after = changedRow.of(new Replacement(assigned, before));
    Runnable answering = answering(after);
    int home =
        plan.assignsShardKey() ? rules.shardOf(after, shard.router().shardCount()) : shard.shard();
    if (home == shard.shard()) {
      table.update(key, before, after);
    } else if (transaction.autocommit()) {
      throw SqlException.unsupported("moving a row to another shard outside a transaction");
    } else {
      table.depart(key, before, after, home);
      weigh(after.length());
      moved.add(after);
    }
    answering.run();
  }

  private boolean insert(Bytes row, @Nullable OnConflict onConflict) {
    Bytes key = rules.key(row);
    Bytes inTheWay = onConflict == null ? null : conflict(key, row, onConflict.arbiters());
    if (onConflict == null || inTheWay == null) {
      Runnable answering = answering(row);
      table.insert(key, row);
      answering.run();
      return true;
    }
    table.requireAsInSnapshot(inTheWay);
    if (onConflict.assignments().isEmpty()) {
      return false;
    }
    if (table.writtenInThisStep(inTheWay)) {
      throw new SqlException(
          SqlState.CARDINALITY_VIOLATION,
          "ON CONFLICT DO UPDATE command cannot affect row a second time",
          null,
          "Ensure that no rows proposed for insertion within the same command have duplicate constrained values.");
    }
    Bytes existing = Objects.requireNonNull(table.current(inTheWay));
    expressions.findEntries(rules, existing);
    Optional<Bytes> updated = resolution.of(new Replacement(row, existing));
    updated.ifPresent(assigned -> replace(inTheWay, existing, assigned));
    return updated.isPresent();
  }

  /**
   * Returns what DO UPDATE makes of the row that is in the way, unless its condition passes that
   * by.
   */
  private Optional<Bytes> resolve(Steps steps, Replacement rows) {
    Bytes existing = Objects.requireNonNull(rows.existing());
    Frame both = plan.frame(arguments, rows.row(), steps).row(existing);
    return plan.matches(both) ? Optional.of(plan.assign(both, existing)) : Optional.empty();
  }

  /** Returns the key of a row that is in the way, locked, or null once none can get there. */
  private @Nullable Bytes conflict(Bytes key, Bytes row, List<IndexId> arbiters) {
    if (arbiters.isEmpty() || arbiters.contains(rules.table().primaryKey().id())) {
      table.lockRow(key, mode);
      if (table.current(key) != null) {
        return key;
      }
    }
    for (UniqueValue value : rules.uniqueValues(row)) {
      if (arbiters.isEmpty() || arbiters.contains(value.index())) {
        // A row is locked before its values, here as everywhere, or the two orders could deadlock.
        Bytes holder = table.holderOf(value);
        if (holder != null) {
          table.lockRow(holder, mode);
          return holder;
        }
        table.lockValue(value);
      }
    }
    return null;
  }

  /**
   * Computes a row's result before its write, while it can still be started afresh. Returns what
   * gives that, or its error, after the write, whose own errors come first.
   */
  private Runnable answering(Bytes row) {
    if (!returns) {
      return () -> {};
    }
    Supplier<Tuple> result = output.of(row);
    return () -> answer(result.get());
  }

  private Supplier<Tuple> outputOrFailure(Frame frame, Bytes row) {
    try {
      return Suppliers.ofInstance(plan.output(frame.row(row)));
    } catch (SqlException e) {
      return () -> {
        throw e;
      };
    }
  }

  private void answer(Tuple tuple) {
    weigh(tuple.weight());
    results.add(tuple);
  }

  private void weigh(int bytes) {
    transaction.memory().add(Heap.ofArray(bytes));
    resultHeap += Heap.ofArray(bytes);
    resultBytes += bytes;
    if (transaction.autocommit() && resultBytes > MAX_LOGGED_RESULT_BYTES) {
      throw StatementRequests.needsTransaction();
    }
    if (resultBytes > MAX_RESULT_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a statement that writes or locks may return at most "
              + (MAX_RESULT_BYTES >> 20)
              + " MB from one shard");
    }
  }

  /** Ends what is being computed off the loop, and lets go of the parameters. */
  void cancel() {
    releaseParameters.run();
    expressions.cancel();
  }

  /** Gives back the memory of the results, which the reply now owns. */
  void close() {
    transaction.memory().add(-resultHeap);
    resultHeap = 0;
    resultBytes = 0;
  }
}
