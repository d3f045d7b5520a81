package io.anabranch.gateway.plan;

import io.anabranch.gateway.exec.Access;
import io.anabranch.gateway.exec.Execution;
import io.anabranch.gateway.exec.LockedRows;
import io.anabranch.gateway.exec.ReadSet;
import io.anabranch.gateway.exec.Relation;
import io.anabranch.gateway.exec.RowOrder;
import io.anabranch.gateway.exec.RowSource;
import io.anabranch.gateway.exec.ShardStep;
import io.anabranch.gateway.exec.Sorter;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.sql.syntax.Query;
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

  private final Planning planning;
  private final Table table;
  private final @Nullable Expr filter;
  private final Access access;

  private TableSelect(Planning planning, Table table, @Nullable Expr filter, Access access) {
    this.planning = planning;
    this.table = table;
    this.filter = filter;
    this.access = access;
  }

  static Relation plan(
      Names names,
      Table table,
      @Nullable Expr filter,
      List<Expr> values,
      RowOrder order,
      Paging paging,
      Query.@Nullable Locking wanted,
      boolean outermost) {
    Planning planning = names.planning;
    Access access =
        AccessChooser.choose(planning, table, filter, parts(values, order), paging.limit() != null);
    TableSelect select = new TableSelect(planning, table, filter, access);
    Operation.Locking locking =
        wanted == null ? Operation.Locking.NONE : Operation.Locking.valueOf(wanted.name());
    planning.locks |= wanted != null;
    boolean locksTooMany =
        wanted != null
            && (names.isUnderLimit()
                || (paging.limit() != null && !(access.isOneShard() && access.isOrdered())));
    if (wanted == null || locksTooMany) {
      planning.plainReads.add(access);
    }
    if (wanted != null) {
      planning.lockingReads.add(access);
    }
    FirstRows rows =
        locksTooMany
            ? select.lockedInTurn(values, order, locking)
            : select.inOrder(values, order, locking);
    if (locksTooMany) {
      planning.steps.add("Lock rows in turn");
    }
    Relation atOnce =
        execution -> {
          Paging.Page page = paging.page(execution);
          return page.of(rows.open(execution, page.end()));
        };
    if (wanted == null || !outermost) {
      return atOnce;
    }
    planning.skipsChangedRows = true;
    Relation ofCursor = select.ofCursor(values, order, locking, paging);
    return execution -> (execution.isCursor() ? ofCursor : atOnce).open(execution);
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
    var reads = new ReadSet(planning.schema.version(), List.of(access), true);
    return execution -> {
      if (inTurn) {
        execution.expect(reads);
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
    ShardStep scan = step(values, List.of(), locking);
    if (access.isOrdered()) {
      return (execution, count) -> read(execution, scan, count, order);
    }
    planning.steps.add("Sort");
    ShardStep sorted = step(values, parts(values, order), locking);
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
            planning.schema,
            table,
            renumber ->
                new Operation.Select(
                    new Operation.Source(
                        table.id(), null, false, filter == null ? null : renumber.apply(filter)),
                    values.stream().map(renumber).toList(),
                    List.of(),
                    locking));
    KeyCodec codec = KeyCodec.forKey(table.layout());
    return (execution, _) -> {
      RowSource found = candidates.open(execution, Paging.ALL);
      return found.feeding(() -> {
        for (List<Object> candidate = found.next(); candidate != null; candidate = found.next()) {
          List<Object> key = candidate.subList(values.size(), withKey.size());
          int shard = ShardStep.shardOfKey(execution, table, key);
          List<Object> row = lock.runOnFound(execution, shard, codec.encode(key));
          if (row != null) {
            return row;
          }
        }
        return null;
      });
    };
  }

  private RowSource read(Execution execution, ShardStep step, long count, RowOrder order) {
    Arguments arguments =
        count == Paging.ALL
            ? step.arguments(execution)
            : step.arguments(execution).withLimit(count);
    return step.query(execution, access.route(execution, arguments), order);
  }

  private ShardStep step(List<Expr> values, List<Index.Part> order, Operation.Locking locking) {
    return ShardStep.of(
        planning.schema,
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
                locking));
  }

  private static List<Index.Part> parts(List<Expr> values, RowOrder order) {
    return order.keys().stream()
        .map(key -> new Index.Part(values.get(key.column()), key.descending(), key.nullsFirst()))
        .toList();
  }
}
