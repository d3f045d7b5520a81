package io.anabranch.sql.edit;

import com.google.common.collect.Streams;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.OneToOne;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.syntax.Ddl;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Refuses a branch's DDL that destroys values of production's on which the branch has put a
 * constraint. A merge tests only the last schema, so it would destroy rows at which PostgreSQL
 * stops. Unlike {@link MigrationWatch}, it lets any edit be taken back that destroys nothing.
 *
 * @param onceChecked production's columns under checks that the branch has taken back; it adds to
 *     them
 */
record LossWatch(SchemaDraft schema, SchemaChange unmerged, Set<ColumnId> onceChecked) {
  private record Watched(TableDraft draft, MigrationStage committed, MigrationStage before) {}

  /** A constraint that no row of production's has had to meet yet. */
  private record Untested(String name, Collection<ColumnId> columns) {}

  void run(Ddl statement, Runnable edit) {
    List<Watched> watched = new ArrayList<>();
    for (TableDraft draft : mayLoseValues(statement)) {
      if (draft.origin != null
          && unmerged.find(draft.id()).orElse(TableChange.Altered.none(draft.origin))
              instanceof TableChange.Altered edits) {
        MigrationStage committed = MigrationStage.after(edits);
        watched.add(new Watched(draft, committed, committed.then(draft)));
      }
    }
    edit.run();
    for (Watched table : watched) {
      requireNoLoss(
          table.before(),
          schema.tables().contains(table.draft())
              ? table.committed().then(table.draft()).values()
              : Map.of());
      List<Check> left = table.draft().checks;
      newChecks(table.before())
          .filter(check -> left.stream().noneMatch(kept -> kept.id() == check.id()))
          .flatMap(check -> readBy(check, table.before().table()).stream())
          .filter(column -> table.before().production().findColumn(column).isPresent())
          .forEach(onceChecked::add);
    }
  }

  private List<TableDraft> mayLoseValues(Ddl statement) {
    // An update carries the constraints of its moment.
    return statement instanceof Ddl.Update ? List.of() : Reach.of(statement, schema);
  }

  private void requireNoLoss(MigrationStage before, Map<ColumnId, Expr> after) {
    Set<ColumnId> dropped = new HashSet<>();
    Set<ColumnId> destroyed = new HashSet<>();
    for (Column column : before.production().visibleColumns()) {
      Expr old = before.values().get(column.id());
      Expr next = after.get(column.id());
      if (old == null || column.generated() != null) {
        continue;
      }
      if (next == null) {
        dropped.add(column.id());
      }
      if (next == null || !keepsApart(old, next, column.id())) {
        destroyed.add(column.id());
      }
    }
    if (!destroyed.isEmpty()) {
      refuseAnyOn(destroyed, checks(before));
      refuseAnyOn(dropped, others(before));
      refuseAnyOn(
          destroyed, Stream.of(new Untested("a check that the branch has dropped", onceChecked)));
    }
  }

  private static boolean keepsApart(Expr old, Expr next, ColumnId column) {
    Expr step =
        Exprs.rewrite(
            next, part -> part.equals(old) ? new Expr.ColumnRef(old.type(), column) : part);
    return OneToOne.keepsApart(step, column);
  }

  private static Stream<Check> newChecks(MigrationStage stage) {
    return stage.table().validChecks().stream()
        .filter(check ->
            stage.production().validChecks().stream().noneMatch(old -> old.id() == check.id()));
  }

  private static Stream<Untested> checks(MigrationStage stage) {
    return newChecks(stage)
        .map(check ->
            new Untested("check \"%s\"".formatted(check.name()), readBy(check, stage.table())));
  }

  /** A check on a generated column is one on its inputs. */
  private static List<ColumnId> readBy(Check check, Table table) {
    return Exprs.columns(check.condition()).stream()
        .map(table::column)
        .flatMap(column ->
            Exprs.columns(Objects.requireNonNullElse(column.generated(), column.reference()))
                .stream())
        .toList();
  }

  private static Stream<Untested> others(MigrationStage stage) {
    Table production = stage.production();
    return Streams.concat(
        stage.table().columns().stream()
            .filter(column ->
                column.notNull()
                    && production.findColumn(column.id()).filter(Column::notNull).isEmpty())
            .map(column ->
                new Untested(
                    "the NOT NULL of column \"%s\"".formatted(column.name()),
                    List.of(column.id()))),
        TableRules.keys(stage.table())
            .filter(key -> TableRules.keys(production).noneMatch(old -> old.implies(key)))
            .map(key ->
                new Untested("unique key \"%s\"".formatted(key.name()), key.columns().toList())),
        stage.table().foreignKeys().stream()
            .filter(key -> key.valid() && !TableRules.enforces(production, key))
            .map(key -> new Untested("foreign key \"%s\"".formatted(key.name()), key.columns())));
  }

  private static void refuseAnyOn(Set<ColumnId> columns, Stream<Untested> constraints) {
    constraints
        .filter(constraint -> !Collections.disjoint(constraint.columns(), columns))
        .findFirst()
        .ifPresent(constraint -> {
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "a statement that destroys values before the merge has tested them with %s is not supported"
                  .formatted(constraint.name()),
              "A row that production writes later could break the constraint, and lose its values all the same.",
              "Merge the statements so far first. If the constraint need not hold, leave it out on a new branch.");
        });
  }
}
