package io.anabranch.gateway.plan;

import io.anabranch.gateway.exec.Access;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.exec.LockedRows;
import io.anabranch.gateway.exec.ReadSet;
import io.anabranch.gateway.exec.ShardStep;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.LockMode;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.place.Shards;
import io.anabranch.query.place.Step;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Paging;
import io.anabranch.query.run.Relation;
import io.anabranch.query.run.RowOrder;
import io.anabranch.query.run.RowSource;
import io.anabranch.query.run.Sorter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans a query that shards answer row by row, which leaves the gateway to merge or sort. */
final class TableSelect {
  /** Up to this many first rows, each shard picks its own, and only those travel. */
  private static final long SHARD_SORT_ROWS = 10_000;

  private interface FirstRows {
    RowSource open(Execution execution, long count);
  }

  private final Schema schema;
  private final Shards.Select select;
  private final Table table;
  private final @Nullable Expr filter;
  private final Access access;
  private final LockMode strength;

  TableSelect(Schema schema, Shards.Select select) {
    this.schema = schema;
    this.select = select;
    this.table = select.path().table();
    this.filter = select.path().filter();
    this.access = new Access(select.path());
    this.strength =
        select.locking().map(locking -> locking.mode().strength()).orElse(LockMode.UPDATE);
  }

  static Operation.Locking onShard(Node.Locking locking) {
    return Operation.Locking.valueOf(locking.mode().patience().name());
  }

  Access access() {
    return access;
  }

  /** Returns whether the shards, left to themselves, would lock more rows than are wanted. */
  boolean locksInTurn() {
    return select
        .locking()
        .filter(locking ->
            locking.inTurn()
                || (select.paging().limit() != null
                    && !(access.isOneShard() && access.isOrdered())))
        .isPresent();
  }

  /** Returns the request with which one shard alone gives the rows in order. */
  ShardStep sortedOnShard() {
    return request(
        select.values(),
        access.isOrdered() ? List.of() : select.order().parts(select.values()),
        Operation.Locking.NONE);
  }

  Step step() {
    Paging paging = select.paging();
    Operation.Locking locking =
        select.locking().map(TableSelect::onShard).orElse(Operation.Locking.NONE);
    FirstRows rows =
        locksInTurn()
            ? lockedInTurn(select.values(), select.order(), locking)
            : inOrder(select.values(), select.order(), locking);
    Relation atOnce =
        execution -> {
          Paging.Page page = paging.page(execution);
          return page.of(rows.open(execution, page.end()));
        };
    String label =
        access.describe()
            + (access.isOrdered() ? "" : ", then sort")
            + (locksInTurn() ? ", locking rows in turn" : "");
    if (select.locking().isEmpty() || !select.outermost()) {
      return new Step(label, atOnce, List.of());
    }
    Relation ofCursor = ofCursor(select.values(), select.order(), locking, paging);
    return new Step(
        label,
        execution -> (Exchange.of(execution).isCursor() ? ofCursor : atOnce).open(execution),
        List.of());
  }

  /**
   * Locks the page's rows at once, and skips those that the transaction changes before they are
   * fetched. Under a LIMIT, later rows take their place.
   */
  private Relation ofCursor(
      List<Expr> values, RowOrder order, Operation.Locking locking, Paging paging) {
    List<Expr> key = table.keyColumns().stream().<Expr>map(Column::reference).toList();
    List<Expr> fetched =
        Stream.concat(values.stream(), key.stream().filter(part -> !values.contains(part)))
            .toList();
    List<Type> types = fetched.stream().map(Expr::type).toList();
    List<Integer> positions = key.stream().map(fetched::indexOf).toList();
    boolean inTurn = paging.limit() != null;
    FirstRows rows =
        inTurn ? lockedInTurn(fetched, order, locking) : inOrder(fetched, order, locking);
    var reads = new ReadSet(schema.version(), List.of(access), true);
    return execution -> {
      if (inTurn) {
        Exchange.of(execution).expect(reads);
      }
      Paging.Page page = paging.page(execution);
      RowSource all = rows.open(execution, Paging.ALL);
      RowSource keptOpen = all.leftOpen();
      RowSource first =
          inTurn
              ? Sorter.sort(
                  execution, keptOpen.slice(0, page.end()), types, RowOrder.NONE, Paging.ALL)
              : RowSource.EMPTY;
      RowSource locked = all.feeding(RowSource.concat(List.of(() -> first, () -> keptOpen)));
      return page.of(LockedRows.unchanged(execution, table, positions, locked, inTurn))
          .map(row -> row.subList(0, values.size()));
    };
  }

  private FirstRows inOrder(List<Expr> values, RowOrder order, Operation.Locking locking) {
    ShardStep scan = request(values, List.of(), locking);
    if (access.isOrdered()) {
      return (execution, count) -> read(execution, scan, count, order);
    }

    ShardStep sorted = request(values, order.parts(values), locking);
    List<Type> types = values.stream().map(Expr::type).toList();
    boolean repeatable =
        values.stream().noneMatch(value -> Exprs.volatility(value) == Volatility.VOLATILE);
    return (execution, count) ->
        count <= SHARD_SORT_ROWS && repeatable
            ? read(execution, sorted, count, order)
            : Sorter.sort(
                execution, read(execution, scan, Paging.ALL, RowOrder.NONE), types, order, count);
  }

  /**
   * Finds candidates without locks, then locks and rechecks one at a time, so that no shard locks
   * rows that the limit would drop.
   */
  private FirstRows lockedInTurn(List<Expr> values, RowOrder order, Operation.Locking locking) {
    List<Expr> withKey =
        Stream.concat(values.stream(), table.keyColumns().stream().map(Column::reference)).toList();
    FirstRows candidates = inOrder(withKey, order, Operation.Locking.NONE);
    ShardStep lock =
        ShardStep.of(
            schema,
            table,
            renumber ->
                new Operation.Select(
                    new Operation.Source(
                        table.id(), null, false, filter == null ? null : renumber.apply(filter)),
                    values.stream().map(renumber).toList(),
                    List.of(),
                    locking,
                    strength));
    KeyCodec codec = KeyCodec.forKey(table.layout());
    return (execution, _) ->
        candidates
            .open(execution, Paging.ALL)
            .flatMap(candidate -> {
              List<Object> key = candidate.subList(values.size(), withKey.size());
              return lock.runOnFound(
                  execution,
                  ShardStep.shardOfKey(execution, table, key),
                  List.of(codec.encode(key)));
            });
  }

  private RowSource read(Execution execution, ShardStep step, long count, RowOrder order) {
    Arguments arguments =
        count == Paging.ALL
            ? step.arguments(execution)
            : step.arguments(execution).withLimit(count);
    return step.query(execution, access.route(execution, arguments), order);
  }

  private ShardStep request(List<Expr> values, List<Index.Part> order, Operation.Locking locking) {
    return ShardStep.of(
        schema,
        table,
        renumber ->
            new Operation.Select(
                access.source(renumber),
                values.stream().map(renumber).toList(),
                order.stream()
                    .map(part ->
                        new Index.Part(
                            renumber.apply(part.value()), part.descending(), part.nullsFirst()))
                    .toList(),
                locking,
                strength));
  }
}
