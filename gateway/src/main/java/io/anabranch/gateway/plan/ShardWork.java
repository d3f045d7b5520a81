package io.anabranch.gateway.plan;

import com.google.common.base.Suppliers;
import io.anabranch.gateway.exec.Access;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.exec.LinkedReads;
import io.anabranch.gateway.exec.ReadSet;
import io.anabranch.gateway.exec.RowLocker;
import io.anabranch.gateway.exec.ShardStep;
import io.anabranch.model.expr.Aggregate;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.query.access.AccessPath;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.place.Shards;
import io.anabranch.query.place.Step;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Input;
import io.anabranch.query.run.Paging;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.Relation;
import io.anabranch.query.run.RowOrder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
  private final Set<TableId> written = new HashSet<>();
  private final Set<ColumnId> fetched = new HashSet<>();
  private final List<Consumer<Execution>> readsAhead = new ArrayList<>();

  /** The reads that could be made before they are needed. Most statements never ask for them. */
  private final List<Supplier<Linker.Candidate>> linkable = new ArrayList<>();

  private final Map<Expr, Expr> sources = new LinkedHashMap<>();
  private boolean readsAgainOrLate;
  private boolean hasSubtotals;
  private boolean isOneScan;
  private boolean skipsChangedRows;

  ShardWork(Schema schema) {
    this.schema = schema;
  }

  @Override
  public Step select(Select select) {
    var plan = new TableSelect(schema, select);
    noteFetched(select.values());
    isOneScan |= select.outermost();
    if (select.locking().isEmpty() || plan.locksInTurn()) {
      plainReads.add(plan.access());
    }
    if (select.locking().isPresent()) {
      noteLocking(plan.access());
      skipsChangedRows |= select.outermost();
    }
    return select.locking().isPresent()
        ? plan.step()
        : linkable(
            plan.step(),
            select.path(),
            select.values(),
            select.columns(),
            Suppliers.memoize(() -> new LinkedReads.Read(plan.sortedOnShard(), select.paging())));
  }

  private Step linkable(
      Step step,
      AccessPath path,
      List<Expr> values,
      List<Expr.Parameter> columns,
      Supplier<LinkedReads.Read> read) {
    if (Stream.concat(values.stream(), Stream.ofNullable(path.filter()))
        .anyMatch(value -> Exprs.volatility(value) == Volatility.VOLATILE)) {
      return step;
    }
    linkable.add(() ->
        new Linker.Candidate(
            read.get(), path, Definition.zip(columns, values.subList(0, columns.size()))));
    return step.map(alone ->
        execution ->
            Exchange.of(execution).isLinked()
                ? Exchange.of(execution).linkedRows(read.get(), execution)
                : alone.open(execution));
  }

  @Override
  public void noteSource(Definition definition) {
    sources.put(definition.variable(), definition.value());
  }

  @Override
  public void noteSubtotals() {
    hasSubtotals = true;
  }

  /** Returns one request for all the reads of a statement that only reads, if there can be one. */
  Optional<LinkedReads> linked(ParameterSlots slots, int shardCount) {
    return hasSubtotals || linkable.size() < 2 || linkable.size() < plainReads.size()
        ? Optional.empty()
        : new Linker(linkable.stream().map(Supplier::get).toList(), sources, slots, shardCount)
            .link(schema.version());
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
    var alone =
        new Step(
            access.describe(),
            execution ->
                step.query(
                    execution, access.route(execution, step.arguments(execution)), RowOrder.NONE),
            List.of());
    List<Expr> values =
        Node.concat(
            keys, aggregates.stream().map(Aggregate::argument).filter(Objects::nonNull).toList());
    noteFetched(values);
    return linkable(alone, path, values, List.of(), () -> new LinkedReads.Read(step, Paging.NONE));
  }

  private void noteFetched(List<Expr> values) {
    values.forEach(value -> fetched.addAll(Exprs.columns(value)));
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

  void noteWrite(TableId table) {
    written.add(table);
  }

  void noteLocking(Access access) {
    lockingReads.add(access);
    locked.add(access.tableId());
  }

  Planned.Tables tables() {
    return new Planned.Tables(
        plainReads.stream().map(Access::tableId).collect(Collectors.toSet()),
        Set.copyOf(locked),
        Set.copyOf(written),
        isOneScan,
        skipsChangedRows && lockingReads.size() == 1,
        Stream.concat(plainReads.stream(), lockingReads.stream())
            .distinct()
            .map(Access::path)
            .toList(),
        Set.copyOf(fetched));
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
