package io.anabranch.shard.txn;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.query.TableRules.UniqueValue;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.state.Prepared;
import io.anabranch.shard.state.Translation;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction.Stage;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Carries transactions over a swap into the new schema, and fails those that cannot follow. */
public final class Carryover {
  private final ShardTerm term;
  private final Transactions transactions;
  private final LockTable locks;

  public Carryover(ShardTerm term, Transactions transactions) {
    this.term = term;
    this.transactions = transactions;
    this.locks = transactions.locks();
  }

  public static SqlException overtakenByReset() {
    return overtaken("The branch was reset, or took production's history of migrations.");
  }

  public static SqlException overtaken(String detail) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access due to a concurrent schema change",
        detail,
        "Run the transaction again.");
  }

  /** Carries the transactions of a database over a swap that has just been applied. */
  public void swapped(DatabaseId database, SchemaChange change) {
    Schema schema = term.database(database).schema();
    var translation = new Translation(change);
    Set<TableId> changed =
        change.tables().stream().map(TableChange::id).collect(Collectors.toSet());
    List<Reference> keys =
        Reference.allOf(schema).stream().filter(key -> key.joins(changed::contains)).toList();

    for (ShardTransaction transaction : transactions.all()) {
      if (transaction.database().equals(database)
          && (transaction.stage() == Stage.OPEN || transaction.stage() == Stage.COMMITTING)) {
        overtakeKeys(transaction, keys, schema);
        rideThrough(transaction, translation, schema);
      }
    }
    List<ShardTransaction> translated =
        transactions.prepared().all().stream()
            .filter(transaction ->
                transaction.database().equals(database)
                    && (transaction.tables().stream().anyMatch(translation::affects)
                        || transaction.rides() != null))
            .toList();
    // Locks in the old schema's terms could pass for locks in the new one's.
    translated.forEach(transaction ->
        locks.release(
            transaction,
            held ->
                held.key().kind().isOfRow()
                    && !translation.keepsKeys(new TableId(held.key().object()))));
    for (ShardTransaction transaction : translated) {
      Prepared record = term.state().prepared().get(transaction.id());
      if (!transaction.moves().isEmpty()) {
        // Its list may be in keys of the old schema, and a rider has no stamp to order it by.
        transaction.moves().inherit();
      }
      if (record != null) {
        restore(transaction, record);
      }
    }
  }

  /** Has a transaction check anew those of the keys that lead to or from a table which it uses. */
  private void overtakeKeys(ShardTransaction transaction, List<Reference> keys, Schema schema) {
    for (Reference key : keys) {
      if (key.joins(transaction.tables()::contains)) {
        stopStatement(transaction, schema);
        transaction.duties().outdateActions();
        if (transaction.holdsLocks()) {
          transaction.duties().overtake(key);
        }
      }
    }
  }

  private static void stopStatement(ShardTransaction transaction, Schema schema) {
    ShardTransaction.Running statement = transaction.statement();
    if (statement != null && statement.schemaVersion() < schema.version()) {
      statement.stop(new Reply.Stale(schema));
    }
  }

  void rideThrough(ShardTransaction transaction, Translation translation, Schema schema) {
    SwitchPlan swap = term.state().switchesOf(transaction.database()).history().plan();
    boolean resets =
        swap != null
            && (swap.resetsAny(transaction.tables())
                || !Collections.disjoint(swap.repinned(), transaction.tables()));
    if (!resets && transaction.tables().stream().noneMatch(translation::affects)) {
      return;
    }
    stopStatement(transaction, schema);
    if (resets && transaction.holdsLocks()) {
      transactions.doom(transaction, overtakenByReset());
    } else if (!transaction.holdsLocks()) {
      transaction.forgetTables();
    } else if (!transaction.tables().stream().allMatch(translation::keepsKeys)) {
      transactions.doom(
          transaction, overtaken("A table that it uses was dropped, or its primary key changed."));
    } else if (transaction.tables().stream()
        .anyMatch(table -> translation.alteration(table) != null)) {
      transaction.miss(translation);
    }
  }

  /** Gives a prepared transaction the writes and locks of its record. */
  void restore(ShardTransaction transaction, Prepared record) {
    Database database = term.shard().role().database(record.database());
    transaction.writes().clear();
    transaction.carriedOver();
    if (database == null) {
      return;
    }
    for (LockKey key : record.locks()) {
      seize(transaction, key);
      if (key.kind().isOfRow()) {
        transaction.use(new TableId(key.object()));
      }
    }
    for (RowChange change : record.changes()) {
      transaction.writes().restore(change);
      transaction.use(change.table());
      LockKey row = LockKey.row(record.database(), change.table(), change.key());
      seize(transaction, row);
      if (change.after() == null) {
        seize(transaction, row.as(LockKey.Kind.ROW_KEYS));
      }
      TableRules rules =
          transactions.compiler().rules(record.database(), database.schema(), change.table());
      // A value that it gives up is locked too, or an insert would fail where it should wait.
      boolean mayBeFed = !record.database().equals(DatabaseId.PRODUCTION);
      for (UniqueValue value : rules.valuesToLock(change.before(), change.after(), mayBeFed)) {
        seize(transaction, LockKey.unique(record.database(), value.index(), value.value()));
      }
    }
  }

  /** A prepared transaction is never failed, so one that is still open gives way to it. */
  private void seize(ShardTransaction transaction, LockKey key) {
    while (!locks.tryAcquire(transaction, key, 0)) {
      ShardTransaction holder = locks.blockers(transaction, key).iterator().next();
      if (holder.stage().compareTo(Stage.LOGGED) >= 0) {
        return;
      }
      transactions.doom(
          holder,
          overtaken("Under the new schema it conflicts with a transaction that is committing."));
    }
  }
}
