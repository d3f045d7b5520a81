package io.anabranch.gateway.plan;

import io.anabranch.gateway.exec.Access;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.exec.ReadSet;
import io.anabranch.gateway.exec.RowLocker;
import io.anabranch.gateway.exec.ShardStep;
import io.anabranch.model.expr.Aggregate;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.query.access.AccessPath;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.place.Shards;
import io.anabranch.query.place.Step;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Input;
import io.anabranch.query.run.Relation;
import io.anabranch.query.run.RowOrder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Plans a statement's reads of the shards, and keeps track of them, so that they can share one
 * instant.
 */
final class ShardWork implements Shards {
  private final Schema schema;
  private final List<Access> plainReads = new ArrayList<>();

  /** The accesses that find the rows which the statement locks or writes. */
  private final List<Access> lockingReads = new ArrayList<>();

  private final Set<TableId> locked = new HashSet<>();
  private final List<Consumer<Execution>> readsAhead = new ArrayList<>();
  private boolean readsAgainOrLate;
  private boolean isOneScan;
  private boolean skipsChangedRows;

  ShardWork(Schema schema) {
    this.schema = schema;
  }

  @Override
  public Step select(Select select) {
    var plan = new TableSelect(schema, select);
    isOneScan |= select.outermost();
    if (select.locking().isEmpty() || plan.locksInTurn()) {
      plainReads.add(plan.access());
    }
    if (select.locking().isPresent()) {
      noteLocking(plan.access());
      skipsChangedRows |= select.outermost();
    }
    return plan.step();
  }

  @Override
  public Step summarize(AccessPath path, List<Expr> keys, List<Aggregate> aggregates) {
    var access = new Access(path);
    plainReads.add(access);
    ShardStep step =
        ShardStep.of(
            schema,
            path.table(),
            renumber ->
                new Operation.Summarize(
                    access.source(renumber),
                    keys.stream().map(renumber).toList(),
                    aggregates.stream()
                        .map(each ->
                            each.argument() == null
                                ? each
                                : each.withArgument(renumber.apply(each.argument())))
                        .toList()));
    return new Step(
        access.describe(),
        execution ->
            step.query(
                execution, access.route(execution, step.arguments(execution)), RowOrder.NONE),
        List.of());
  }

  @Override
  public Relation lock(Node.Lock lock, Input input) {
    readsAgainOrLate();
    lock.rows().forEach(row -> locked.add(row.table().id()));
    return new RowLocker(schema, lock, input, TableSelect.onShard(lock.locking()));
  }

  @Override
  public void readsAgainOrLate() {
    readsAgainOrLate = true;
  }

  @Override
  public void beforeWrites(Consumer<Execution> read) {
    readsAhead.add(read);
  }

  boolean readsAny() {
    return !plainReads.isEmpty() || !lockingReads.isEmpty();
  }

  void noteLocking(Access access) {
    lockingReads.add(access);
    locked.add(access.tableId());
  }

  Planned.Tables tables() {
    return new Planned.Tables(
        plainReads.stream().map(Access::tableId).collect(Collectors.toSet()),
        Set.copyOf(locked),
        isOneScan,
        skipsChangedRows && lockingReads.size() == 1);
  }

  /**
   * Returns the command, made to read as of one instant if it goes to the shards repeatedly or
   * late.
   */
  Planned.Command atOneInstant(Planned.Command command) {
    List<Access> all = Node.concat(plainReads, lockingReads);
    if (all.isEmpty()) {
      return command;
    }
    var reads = new ReadSet(schema.version(), all, !locked.isEmpty());
    boolean several = all.size() > 1 || readsAgainOrLate;
    List<Consumer<Execution>> ahead = List.copyOf(readsAhead);
    return execution -> {
      if (several) {
        Exchange.of(execution).expect(reads);
      } else {
        Exchange.of(execution).expectOnly(reads);
      }
      for (Consumer<Execution> read : ahead) {
        read.accept(execution);
      }
      return command.run(execution);
    };
  }
}
