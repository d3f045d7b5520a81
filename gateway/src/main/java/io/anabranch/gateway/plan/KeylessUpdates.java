package io.anabranch.gateway.plan;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.anabranch.gateway.exec.Access;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.exec.ShardStep;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.KeylessUpdate;
import io.anabranch.protocol.client.Result;
import io.anabranch.protocol.client.Transaction;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation.Assignment;
import io.anabranch.query.access.AccessChooser;
import io.anabranch.query.algebra.StoredRow;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.sql.print.SqlPrinter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes an UPDATE that may be a backfill, and words it as the schema edit that a merge
 * carries.
 */
final class KeylessUpdates {
  private static final int MOST_CHARACTERS = 4_000;

  private KeylessUpdates() {}

  /**
   * Runs an UPDATE. On a branch, one that fixes no key runs in a transaction, which tells a shard
   * of it before it commits.
   */
  static Result run(
      ShardStep step,
      Execution execution,
      Map<Integer, Arguments> routed,
      Table table,
      Access access,
      List<Assignment> assignments) {
    if (!isOnBranch(execution) || showsInRows(table, access, assignments) || routed.isEmpty()) {
      return step.run(execution, routed);
    }
    Transaction transaction = Exchange.of(execution).session().work().transaction();
    Result result = step.run(execution, routed);
    transaction.note(
        Collections.min(routed.keySet()), describe(table, access, assignments, execution));
    return result;
  }

  /** A row with a new key reaches its shard as an insert, which hides what else has changed. */
  private static boolean showsInRows(Table table, Access access, List<Assignment> assignments) {
    long inKey =
        assignments.stream()
            .map(Assignment::column)
            .filter(table.primaryKey().columns()::contains)
            .count();
    return access.isByFullKey() && (inKey == 0 || inKey == assignments.size());
  }

  private static boolean isOnBranch(Execution execution) {
    return !Exchange.of(execution).session().databaseId().equals(DatabaseId.PRODUCTION);
  }

  private static KeylessUpdate describe(
      Table table, Access access, List<Assignment> assignments, Execution execution) {
    Expr filter = access.source(UnaryOperator.identity()).filter();
    return new KeylessUpdate(
        table.id(),
        assignments.stream().map(Assignment::column).collect(toSet()),
        access.isByFullKey()
            ? null
            : asUsing(
                table,
                assignments.stream().map(assignment -> where(filter, assignment, table)).toList(),
                execution));
  }

  private static Assignment where(@Nullable Expr filter, Assignment assignment, Table table) {
    Column column = table.column(assignment.column());
    return filter == null
        ? assignment
        : new Assignment(
            column.id(),
            new Expr.Case(
                column.type(),
                List.of(new Expr.When(filter, assignment.value())),
                column.reference()));
  }

  /** A USING sees only the row at hand, and may not move it to another shard. */
  private static @Nullable String asUsing(
      Table table, List<Assignment> fills, Execution execution) {
    for (Assignment fill : fills) {
      if (fill.column().equals(table.shardKey())
          || table.column(fill.column()).generated() != null
          || Exprs.walk(fill.value())
              .anyMatch(part ->
                  part instanceof Expr.Parameter slot && execution.isComputed(slot.index()))) {
        return null;
      }
    }
    String sql =
        fills.stream()
            .map(fill ->
                "ALTER COLUMN %s TYPE %s USING %s"
                    .formatted(
                        SqlPrinter.identifier(table.column(fill.column()).name()),
                        table.column(fill.column()).type().sqlName(),
                        SqlPrinter.assigned(bound(fill.value(), execution), table)))
            .collect(joining(", ", "ALTER TABLE " + SqlPrinter.name(table) + " ", ""));
    return sql.length() <= MOST_CHARACTERS ? sql : null;
  }

  private static Expr bound(Expr value, Execution execution) {
    return Exprs.rewrite(
        value,
        part ->
            part instanceof Expr.Parameter slot
                ? Exprs.constant(slot.type(), execution.get(slot.index()))
                : part);
  }

  /** Describes an update whose values or rows come from a query, which no USING can stand for. */
  static List<KeylessUpdate> ofJoin(
      StoredRow row, List<Expr> conditions, List<Assignment> assignments, ParameterSlots slots) {
    Table table = row.table();
    List<Expr> given =
        conditions.stream().map(row::stored).filter(slots::readsOnlyParameters).toList();
    var access = new Access(new AccessChooser(table, given).choose(List.of(), false));
    return showsInRows(table, access, assignments)
        ? List.of()
        : List.of(
            new KeylessUpdate(
                table.id(), assignments.stream().map(Assignment::column).collect(toSet()), null));
  }

  /**
   * Has a branch remember updates, whether or not they found a row, by running their step on no
   * key.
   */
  static void note(ShardStep step, Execution execution, List<KeylessUpdate> updates) {
    if (isOnBranch(execution) && !updates.isEmpty()) {
      int shard = Exchange.of(execution).session().database().shards().first();
      Transaction transaction = Exchange.of(execution).session().work().transaction();
      step.run(execution, Map.of(shard, step.arguments(execution).withKeys(List.of()))).close();
      updates.forEach(update -> transaction.note(shard, update));
    }
  }
}
