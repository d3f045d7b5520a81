package io.anabranch.shard.exec;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.row.LockMode;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Values;
import io.anabranch.shard.keys.Duty;
import io.anabranch.shard.keys.Link;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.TableAccess;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The tables that a step's foreign keys read and write, always in the newest schema. */
final class KeyTables {
  private final RunningStep step;
  private final ShardTransaction transaction;
  private final Map<TableId, TableAccess> open = new HashMap<>();
  private final Map<Long, Optional<Link>> links = new HashMap<>();
  private final Set<TableId> written = new LinkedHashSet<>();

  private final CostlyRows costly;
  private final CostlyRows.Part<Child, Bytes> changedChild;

  private record Child(TableRules rules, ForeignKey key, Duty.Vacated duty, Bytes row) {}

  KeyTables(RunningStep step, CostlyRows costly) {
    this.changedChild =
        costly.part(
            child -> changed(child.rules(), child, costly::noteSteps),
            (steps, child) -> changed(child.rules().countingBy(steps), child, _ -> {}));
    this.costly = costly;
    this.step = step;
    this.transaction = step.transaction;
  }

  /** Starts a new task. */
  void refresh() {
    open.clear();
    links.clear();
  }

  Database database() {
    return step.term.database(transaction.database());
  }

  /** Returns a key as it is now, unless it has been dropped. */
  Optional<Link> link(Reference reference) {
    return links.computeIfAbsent(
        reference.key().id(),
        id ->
            database()
                .schema()
                .findTable(reference.child().id())
                .flatMap(child -> rules(child.id()).links().find(id)));
  }

  TableAccess access(TableId table) {
    return open.computeIfAbsent(
        table,
        _ -> {
          transaction.use(table);
          return new TableAccess(
              step.transactions, transaction, transaction.step(), rules(table), step.term);
        });
  }

  List<TableId> written() {
    return List.copyOf(written);
  }

  /** Locks the parent that has a value, so that it keeps it. Returns false if none has. */
  boolean lockParent(Link link, Bytes value) {
    TableAccess parents = access(link.parent());
    IndexId index = link.parentIndex();
    Bytes key =
        index == null
            ? link.inParentKey(value)
            : parents.holderOf(new TableRules.UniqueValue(index, link.inParentKey(value)));
    if (key == null || (index == null && parents.current(key) == null)) {
      return false;
    }
    parents.lockRow(key, LockMode.KEY_SHARE);
    return true;
  }

  /**
   * Deletes or updates a child, as its key's action says. Returns false, and changes nothing, if
   * its default is the very value that has gone.
   */
  boolean act(Link link, Duty.Vacated duty, Bytes key, Bytes row) {
    TableAccess children = access(link.child());
    children.requireAsInSnapshot(key);
    costly.findEntries(children.rules(), row);
    written.add(link.child());
    if (duty.isDelete() && duty.action() == ForeignKey.Action.CASCADE) {
      children.lockRow(key, LockMode.UPDATE);
      children.delete(key, row);
      return true;
    }
    children.lockRow(key, LockMode.NO_KEY_UPDATE);
    TableRules rules = children.rules();
    Bytes after = changedChild.of(new Child(rules, link.key(), duty, row));
    LocalShard shard = step.term.shard();
    if (rules.shardOf(after, shard.router().shardCount()) != shard.shard()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "an action of a foreign key that moves a row to another shard is not supported",
          "Constraint \"%s\" would change the shard key of a row of table \"%s\"."
              .formatted(link.key().name(), rules.table().name()),
          "Insert the new parent, update its children, and then delete the old one.");
    }
    if (duty.value().equals(link.wantedBy(after)) && !lockParent(link, duty.value())) {
      return false;
    }
    children.update(key, row, after);
    return true;
  }

  private Bytes changed(TableRules rules, Child child, LongConsumer watcher) {
    return rules.complete(
        assign(rules, child.key(), child.duty(), child.row()), child.row(), watcher);
  }

  private Bytes assign(TableRules rules, ForeignKey key, Duty.Vacated duty, Bytes row) {
    List<@Nullable Object> values = rules.codec().decode(row);
    List<ColumnId> updated =
        duty.isDelete() && !key.setOnDelete().isEmpty() ? key.setOnDelete() : key.columns();
    for (ColumnId id : updated) {
      Column column = rules.table().column(id);
      Object value = null;
      if (duty.action() == ForeignKey.Action.CASCADE) {
        value = duty.replacement().get(key.columns().indexOf(id));
      } else if (duty.action() == ForeignKey.Action.SET_DEFAULT && column.defaultValue() != null) {
        value =
            Evaluator.constant(
                Typing.cast(column.defaultValue(), column.type().unlimited()),
                List.of(),
                step.statement.arguments().environment());
      }
      values.set(rules.field(id), value == null ? null : Values.fit(column.type(), value, false));
    }
    return rules.refill(rules.codec().encode(values), updated);
  }

  private TableRules rules(TableId table) {
    return step.transactions.compiler().rules(transaction.database(), database().schema(), table);
  }
}
