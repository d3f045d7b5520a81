package io.anabranch.sql.edit;

import com.google.common.collect.Maps;
import io.anabranch.base.MigrationTables;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.Conversions;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Updates;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.TableId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a migration's statement after which the merge would pass a row that PostgreSQL fails on
 * before it. A merge tests only the last schema, and what each {@link RowUpdate} carries.
 *
 * @param committed the table as the transaction found it
 * @param after has no values if the table is dropped
 */
record MigrationStep(MigrationStage committed, MigrationStage before, MigrationStage after) {
  /** Functions that change nothing when they are applied again. */
  private static final Set<String> NORMALIZING =
      Set.of("lower", "upper", "btrim", "ltrim", "rtrim");

  /**
   * An update carries whatever depends on one row alone.
   *
   * @param parents the same step of each of production's tables that this one references
   */
  void requireUpdateHidesNothing(Map<TableId, MigrationStep> parents) {
    // Django goes on if a model's new name is taken, so no row fails its rename half way.
    if (before.table().name().equals(MigrationTables.CONTENT_TYPES)) {
      return;
    }
    requireUniqueKeys();
    requireForeignKeys(parents, true);
    TableRules.keys(before.table()).forEach(this::requireAnyOrderOfRows);
  }

  /**
   * PostgreSQL checks a key after each row, so it can fail on a value that a later row gives up.
   */
  private void requireAnyOrderOfRows(TableRules.Key key) {
    boolean onlyFills =
        before.surelyExemptsAll(key)
            || key.columns().allMatch(id -> isSame(id) || fillsGaps(id, key));
    if (!onlyFills && !clashesLast(key)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "an UPDATE that could break unique key \"%s\" half way is not supported in a migration"
              .formatted(key.name()),
          "One row could take a value that another has yet to give up.",
          "Drop the constraint or index before the UPDATE, and add it again after it. They merge as one, so production is never without it.");
    }
  }

  /** Returns whether a row that has the key which the update gives another would keep it. */
  private boolean clashesLast(TableRules.Key key) {
    return key.parts().stream()
            .allMatch(part -> isSettled(assigned(part), Exprs.substitute(part, before.values())))
        && Stream.ofNullable(key.predicate())
            .flatMap(predicate -> Exprs.conjuncts(predicate).stream())
            .allMatch(part ->
                Exprs.columns(part).stream().allMatch(this::isSame) || isFixed(assigned(part)));
  }

  /** Returns an expression's value in a row that the update matches. */
  private Expr assigned(Expr part) {
    return Exprs.substitute(
        part,
        Maps.toMap(
            Exprs.columns(part),
            id ->
                isSame(id)
                    ? before.value(id)
                    : Updates.find(after.value(id))
                        .map(update -> Updates.opened(update.value(), update.inputs()))
                        .orElse(after.value(id))));
  }

  private static boolean isSettled(Expr next, Expr old) {
    return next.equals(old)
        || isFixed(next)
        || switch (next) {
          case Expr.Call call when call.arguments().size() == 1 ->
              NORMALIZING.contains(call.function()) && isSettled(call.arguments().getFirst(), old);
          case Expr.Call call -> call.function().equals("gen_random_uuid");
          case Expr.Cast cast ->
              cast.type().isText()
                  && (!cast.explicit() || cast.type().length() < 0)
                  && isSettled(cast.operand(), old);
          default -> false;
        };
  }

  private static boolean isFixed(Expr value) {
    return Exprs.columns(value).isEmpty() && Exprs.volatility(value) != Volatility.VOLATILE;
  }

  /** Leaves out the foreign keys. */
  void requireDdlHidesNothing() {
    for (Column column : before.table().columns()) {
      require(
          isComputed(column.id()) || before.surelyComputes(column),
          "the new values of column",
          column.name());
      require(
          !column.notNull() || staysNotNull(column.id()) || before.surelyFills(column),
          "the NOT NULL of column",
          column.name());
    }
    TableRules.checks(before.table())
        .forEach(check ->
            require(stays(check) || before.surelyMeets(check), "the expression of", check.name()));
    requireUniqueKeys();
  }

  private void requireUniqueKeys() {
    TableRules.keys(before.table())
        .forEach(key -> require(stays(key) || before.surelyMeets(key), "unique key", key.name()));
  }

  void requireForeignKeys(Map<TableId, MigrationStep> parents, boolean mayDefer) {
    untestedForeignKey(parents, mayDefer)
        .ifPresent(key -> require(false, "foreign key", key.name()));
  }

  Optional<ForeignKey> untestedForeignKey(Map<TableId, MigrationStep> parents, boolean mayDefer) {
    return before.table().foreignKeys().stream()
        .filter(key -> !isTested(key, parents.get(key.parent()), mayDefer))
        .findFirst();
  }

  private boolean isTested(ForeignKey key, @Nullable MigrationStep parent, boolean mayDefer) {
    return !key.valid()
        || (stays(key) && (parent == null || key.referenced().stream().allMatch(parent::isSame)))
        || before.surelyMeets(key, parent == null ? null : parent.before)
        || (mayDefer && waitsForCommit(key, parent));
  }

  private boolean waitsForCommit(ForeignKey key, @Nullable MigrationStep parent) {
    return key.isInitiallyDeferred()
        // One that was added again has been checked at once.
        && committed.table().findForeignKey(key.id()).filter(ForeignKey::valid).isPresent()
        && committed.surelyMeets(key, parent == null ? null : parent.committed);
  }

  private boolean isComputed(ColumnId id) {
    return isSame(id)
        || after.values().values().stream()
            .anyMatch(value -> reaches(value, id, MigrationStep::alwaysComputed));
  }

  private static List<Expr> alwaysComputed(Expr value) {
    return switch (value) {
      case Expr.Updated update -> update.inputs();
      case Expr.Seeded seeded -> List.of(seeded.operand());
      default ->
          Exprs.children(value).stream()
              .dropWhile(Expr.Constant.class::isInstance)
              .limit(1)
              .toList();
    };
  }

  private boolean staysNotNull(ColumnId id) {
    return after.values().containsKey(id)
        && after.table().column(id).notNull()
        && reaches(after.value(id), id, MigrationStage::nullableBy);
  }

  private boolean stays(Check check) {
    return (Exprs.columns(check.condition()).stream().allMatch(this::isSame)
            && TableRules.checks(after.table())
                .anyMatch(
                    next -> next.id() == check.id() || next.condition().equals(check.condition())))
        || (check.condition() instanceof Expr.Not(Expr.IsNull(Expr.ColumnRef filled))
            && staysNotNull(filled.column()));
  }

  private boolean stays(TableRules.Key key) {
    boolean plain =
        key.predicate() == null && key.parts().stream().allMatch(Expr.ColumnRef.class::isInstance);
    return TableRules.keys(after.table())
        .anyMatch(next ->
            next.implies(key)
                && next.columns()
                    .allMatch(id -> isSame(id) || fillsGaps(id, key) || (plain && isCast(id))));
  }

  private boolean stays(ForeignKey key) {
    List<Expr> parts =
        key.columns().stream().<Expr>map(id -> before.table().column(id).reference()).toList();
    return TableRules.enforces(after.table(), key)
        && key.columns().stream().allMatch(id -> isSame(id) || fillsGaps(id, parts));
  }

  private boolean fillsGaps(ColumnId id, TableRules.Key key) {
    return key.nullsDistinct() && fillsGaps(id, key.parts());
  }

  /** Returns whether a column is updated only in rows that a NULL exempts from the key. */
  private boolean fillsGaps(ColumnId id, List<Expr> key) {
    return after.values().containsKey(id)
        && Updates.find(after.value(id)).stream()
            .filter(update -> update.inputs().getFirst().equals(before.value(id)))
            .flatMap(update ->
                Exprs.conjuncts(Updates.opened(update.condition(), update.inputs())).stream())
            .anyMatch(condition ->
                key.stream()
                    .anyMatch(part ->
                        condition.equals(
                            new Expr.IsNull(Exprs.substitute(part, before.values())))));
  }

  private boolean isSame(ColumnId id) {
    return after.values().containsKey(id)
        && Conversions.unwidened(after.value(id)).equals(Conversions.unwidened(before.value(id)));
  }

  private boolean isCast(ColumnId id) {
    return after.values().containsKey(id)
        && reaches(
            after.value(id),
            id,
            value ->
                value instanceof Expr.Cast || value instanceof Expr.Pinned
                    ? Exprs.children(value)
                    : List.of());
  }

  /** Returns whether a column's earlier value is found in a later one, by way of some operands. */
  private boolean reaches(Expr value, ColumnId id, Function<Expr, List<Expr>> operands) {
    return value.equals(before.value(id))
        || operands.apply(value).stream().anyMatch(operand -> reaches(operand, id, operands));
  }

  private static void require(boolean stillTested, String kind, String name) {
    if (!stillTested) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a statement that keeps the merge from checking %s \"%s\" half way is not supported in a migration"
              .formatted(kind, name),
          "A row that production writes later could fail the statements so far, and pass after this one.",
          "Merge the statements so far first, join the updates into one, or add the constraint last. To take an edit back, use the branch's ordinary URL.");
    }
  }
}
