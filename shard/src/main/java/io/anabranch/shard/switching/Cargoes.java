package io.anabranch.shard.switching;

import io.anabranch.base.Bytes;
import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.LockMode;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests;
import io.anabranch.protocol.HistoryRequests.Cargo;
import io.anabranch.protocol.HistoryRequests.Found;
import io.anabranch.protocol.HistoryRequests.Part;
import io.anabranch.protocol.HistoryRequests.ReadHistory;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.commit.Participation;
import io.anabranch.shard.keys.Duty;
import io.anabranch.shard.keys.Link;
import io.anabranch.shard.keys.Links;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.state.Prepared;
import io.anabranch.shard.state.SwitchRecord;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.Carryover;
import io.anabranch.shard.txn.LockTable;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.TableAccess;
import io.anabranch.shard.txn.Transactions;
import io.anabranch.store.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Prepares the rows that an attempt carries, as a rider of that attempt alone. So whatever stands
 * in their way costs the attempt, and never what is built.
 */
public final class Cargoes {
  /** No gateway draws a negative number. */
  private static final TransactionId.Slot SLOT = new TransactionId.Slot(-1, 0);

  private static final int STEP = 1;

  private final ShardTerm term;
  private final Transactions transactions;
  private final Participation participation;

  public Cargoes(ShardTerm term, Transactions transactions, Participation participation) {
    this.term = term;
    this.transactions = transactions;
    this.participation = participation;
  }

  /** Attempts only rise, and production has one at a time. */
  static TransactionId idOf(long attempt) {
    return new TransactionId(SLOT, attempt);
  }

  /** Reads production's share of some tables, with all that any client has seen committed. */
  public CompletableFuture<Found> read(ReadHistory request) {
    return transactions
        .prepared()
        .awaitRiders(request.database())
        .thenCompose(_ -> {
          Database database = term.database(request.database());
          Snapshot rows = term.shard().store().snapshot();
          return term.onLoop(
              term.shard()
                  .scheduler()
                  .offload(() -> read(database, request.tables(), rows))
                  .whenComplete((_, _) -> rows.close()));
        });
  }

  private static Found read(Database database, Set<String> names, Snapshot rows) {
    return new Found(
        database.schema().version(),
        database.schema().tables().stream()
            .filter(table -> names.contains(table.name()))
            .map(table ->
                new Part(
                    table,
                    database.digest(table.id(), rows),
                    HistoryRequests.rowsOf(
                        database.table(table.id(), rows).scan(KeyRange.ALL, false)),
                    List.of(),
                    null))
            .toList());
  }

  /**
   * Gives false if a lock or a newer write is in the way, which the next attempt may not meet. It
   * fails with the error of a rule that the rows break.
   */
  CompletableFuture<Boolean> prepare(SwitchRecord record, long attempt, Cargo cargo) {
    TransactionId id = idOf(attempt);
    if (transactions.find(id) != null || !isAsSeen(cargo)) {
      return CompletableFuture.completedFuture(false);
    }
    ShardTransaction transaction = transactions.begin(id, DatabaseId.PRODUCTION, false);
    CompletableFuture<?> prepared;
    try {
      write(transaction, record.change(), cargo);
      prepared =
          participation.prepareRider(
              transaction,
              new Prepared.Rider(
                  record.switchId(),
                  FirstRows.checked(record.change(), cargo.inserted()),
                  false,
                  new Prepared.Carried(attempt, cargo.seen().keySet())));
    } catch (LockTable.Busy | SqlException e) {
      transactions.end(transaction);
      prepared = CompletableFuture.failedFuture(e);
    }
    return prepared
        .thenApply(_ -> true)
        .exceptionallyCompose(failure -> {
          Throwable cause = Futures.cause(failure);
          boolean passes =
              cause instanceof LockTable.Busy
                  || (cause instanceof SqlException e && !e.state().code().startsWith("2"));
          return passes
              ? CompletableFuture.completedFuture(false)
              : CompletableFuture.failedFuture(cause);
        });
  }

  boolean isAsSeen(Cargo cargo) {
    Database database = term.database(DatabaseId.PRODUCTION);
    return cargo.seen().entrySet().stream()
        .allMatch(seen -> database.digest(seen.getKey(), term.shard().store()) == seen.getValue());
  }

  /** New rows of the tables that the switch changes are left to its swap. */
  private void write(ShardTransaction transaction, SchemaChange change, Cargo cargo) {
    Schema schema = term.database(DatabaseId.PRODUCTION).schema();
    Set<Long> lasting =
        Reference.allOf(change.applyTo(schema)).stream()
            .map(each -> each.key().id())
            .collect(Collectors.toSet());
    for (Table table : schema.tables()) {
      if (!cargo.seen().containsKey(table.id())) {
        continue;
      }
      // These rules know no foreign key, since an action must not reach the application's rows.
      var rules = new TableRules(table);
      var access = new TableAccess(transactions, transaction, STEP, rules, term);
      List<Link> links =
          Links.of(schema, table.id()).all().stream()
              .filter(link -> lasting.contains(link.key().id()))
              .toList();
      List<RowChange> written = new ArrayList<>();
      for (Bytes row : cargo.deleted().getOrDefault(table.id(), List.of())) {
        Bytes key = rules.key(row);
        access.lockRow(key, LockMode.UPDATE);
        if (!row.equals(access.current(key))) {
          throw Carryover.overtaken("A row of history has changed.");
        }
        access.delete(key, row);
        written.add(new RowChange(table.id(), key, row, null));
      }
      if (change.find(table.id()).isEmpty()) {
        for (Bytes given : cargo.inserted().getOrDefault(table.id(), List.of())) {
          Bytes row = rules.complete(given);
          access.insert(rules.key(row), row);
          written.add(new RowChange(table.id(), rules.key(row), null, row));
        }
      }
      links.forEach(link -> written.forEach(row -> check(transaction, link, row, change)));
    }
  }

  private static void check(
      ShardTransaction transaction, Link link, RowChange row, SchemaChange change) {
    Bytes vacated = link.vacated(row);
    if (vacated != null) {
      transaction
          .duties()
          .add(
              new Duty.Vacated(
                  STEP,
                  link.reference(),
                  row.key(),
                  vacated,
                  ForeignKey.Action.NO_ACTION,
                  List.of()));
    } else if (link.newlyWanted(row) != null && change.find(link.parent()).isEmpty()) {
      transaction.duties().add(new Duty.Wanted(STEP, link.reference(), row.key()));
    }
  }
}
