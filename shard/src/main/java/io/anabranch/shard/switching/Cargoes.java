package io.anabranch.shard.switching;

import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.row.KeyRange;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests;
import io.anabranch.protocol.HistoryRequests.Cargo;
import io.anabranch.protocol.HistoryRequests.Found;
import io.anabranch.protocol.HistoryRequests.Part;
import io.anabranch.protocol.HistoryRequests.ReadHistory;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.commit.Participation;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.state.Prepared;
import io.anabranch.shard.state.SwitchRecord;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.LockTable;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import io.anabranch.store.Snapshot;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Prepares the rows that an attempt carries, as a rider of that attempt alone. So whatever stands
 * in their way costs the attempt, and never what is built.
 */
public final class Cargoes {
  private final ShardTerm term;
  private final Transactions transactions;
  private final Participation participation;

  public Cargoes(ShardTerm term, Transactions transactions, Participation participation) {
    this.term = term;
    this.transactions = transactions;
    this.participation = participation;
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
    TransactionId id = TransactionId.ofCargo(attempt);
    if (transactions.find(id) != null || !isAsSeen(cargo)) {
      return CompletableFuture.completedFuture(false);
    }
    ShardTransaction transaction = transactions.begin(id, DatabaseId.PRODUCTION, false);
    transaction.staging().putOff();
    SchemaChange change = record.change();
    CompletableFuture<?> prepared =
        term.onLoop(
                term.shard().scheduler().offload(() -> FirstRows.checked(change, cargo.inserted())))
            .thenCompose(firstRows ->
                new CargoWriter(term, transactions, transaction, change, cargo)
                    .write()
                    .thenApply(_ -> firstRows))
            .thenCompose(firstRows -> {
              transaction.requireAlive();
              new KeyFit(term, DatabaseId.PRODUCTION, record.activePlan())
                  .require(
                      Stream.concat(transaction.writes().changes().stream(), firstRows.stream())
                          .toList());
              return participation.prepareRider(
                  transaction,
                  new Prepared.Rider(
                      record.switchId(),
                      firstRows,
                      false,
                      new Prepared.Carried(attempt, cargo.seen().keySet())));
            })
            .whenComplete((_, failure) -> {
              if (failure != null && transaction.stage() == ShardTransaction.Stage.OPEN) {
                transactions.end(transaction);
              }
            });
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
}
