package io.anabranch.shard.switching;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.net.Done;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.sql.CommitRequests.Conclude;
import io.anabranch.protocol.sql.StatementRequests.GiveWay;
import io.anabranch.protocol.sql.StatementRequests.Ride;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.commit.Cuts;
import io.anabranch.shard.commit.Participation;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.state.Prepared;
import io.anabranch.shard.state.SwitchRecord;
import io.anabranch.shard.state.Trees;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.Carryover;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Transactions that hold DDL. Each is prepared like a participant of any commit, but its decision
 * is that of its DDL's switch: it commits if this shard swaps, and aborts if the switch ends in any
 * other way. So the rows and the schema change together, whoever dies.
 */
public final class Riders {
  /** Prepared rows can be neither read nor written, so they wait only so long for the catalog. */
  private static final int PATIENCE_TICKS = 200;

  private final ShardTerm term;
  private final Transactions transactions;
  private final Participation participation;
  private final Cuts cuts;
  private final Set<TransactionId> givingUp = new HashSet<>();

  public Riders(ShardTerm term, Transactions transactions, Participation participation, Cuts cuts) {
    this.term = term;
    this.transactions = transactions;
    this.participation = participation;
    this.cuts = cuts;
  }

  public CompletableFuture<Done> ride(Ride request) {
    cuts.observe(request.seen());
    SchemaChange change = requireUnderWay(request).change();
    return term.onLoop(
            term.shard().scheduler().offload(() -> FirstRows.checked(change, request.firstRows())))
        .thenCompose(rows -> {
          requireUnderWay(request);
          term.shard()
              .role()
              .admit(
                  request.database(),
                  rows.stream()
                      .mapToLong(row -> Objects.requireNonNull(row.after()).length())
                      .sum());
          transactions.beginIfNew(request.step(), request.database());
          requireKeys(request, rows);
          return participation.prepareRider(
              request.step(), new Prepared.Rider(request.switchId(), rows, false));
        })
        .thenApply(_ -> Done.DONE);
  }

  /**
   * Gives the error of rows that break a new foreign key, which would only keep the switch from
   * arming.
   */
  private void requireKeys(Ride request, List<RowChange> firstRows) {
    ShardTransaction known = transactions.find(request.step().transaction());
    Database database = term.database(request.database());
    SwitchPlan plan = requireUnderWay(request).activePlan();
    if (known != null
        && known.stage() == ShardTransaction.Stage.OPEN
        && transactions.unsettled(transactions.enter(request.step())) == null
        && database.switchPlanned()
        && Trees.complete(term.shard().store(), database.switchTrees(plan))) {
      new KeyFit(term, request.database(), plan)
          .require(Stream.concat(known.writes().changes().stream(), firstRows.stream()).toList());
    }
  }

  /** Gives up a transaction whose DDL is stuck, prepared or not, if it holds another up. */
  public Done giveWay(GiveWay request) {
    TransactionId id = request.transaction();
    ShardTransaction transaction = transactions.find(id);
    if (transaction == null || !transactions.locks().isWaitedFor(transaction)) {
      return Done.DONE;
    }
    Prepared record = term.state().prepared().get(id);
    if (transaction.stage() == ShardTransaction.Stage.OPEN) {
      transactions.doom(
          transaction,
          new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "the transaction was rolled back because the catalog does not answer",
              "Another transaction was waiting for its rows.",
              "Run the transaction again."));
    } else if (record != null && record.awaitsSwap() && givingUp.add(id)) {
      giveUp(id, record.database(), Objects.requireNonNull(record.rider()).switchId());
    }
    return Done.DONE;
  }

  /** Concludes those whose switch has ended here. */
  CompletableFuture<Void> settle() {
    var conclusions = new ArrayList<CompletableFuture<?>>();
    riders()
        .forEach((id, record) -> {
          Prepared.Rider rider = Objects.requireNonNull(record.rider());
          if (rider.swapped()) {
            conclusions.add(participation.conclude(new Conclude(id, true, 0, 0)));
          } else if (!isUnderWay(record.database(), rider.switchId())
              || hasMissed(record.database(), rider)) {
            conclusions.add(participation.conclude(Conclude.abort(id)));
          }
        });
    return CompletableFuture.allOf(conclusions.toArray(CompletableFuture<?>[]::new));
  }

  /** Returns whether a rider's own attempt can no longer swap here. */
  private boolean hasMissed(DatabaseId database, Prepared.Rider rider) {
    SwitchRecord record = term.state().switchOf(database, rider.switchId());
    Prepared.Carried carried = rider.carried();
    return carried != null
        && record.attempt() >= carried.attempt()
        && !record.armedFor(carried.attempt());
  }

  public void tick() {
    riders()
        .forEach((id, record) -> {
          ShardTransaction transaction = transactions.find(id);
          if (transaction != null
              && record.awaitsSwap()
              && Objects.requireNonNull(record.rider()).carried() == null
              && transaction.countIdleTick() > PATIENCE_TICKS
              && givingUp.add(id)) {
            giveUp(id, record.database(), Objects.requireNonNull(record.rider()).switchId());
          }
        });
  }

  /** If it is too late to cancel, this shard is armed, and learns the decision as any armed one. */
  private void giveUp(TransactionId id, DatabaseId database, long switchId) {
    term.call(
            SwitchRequests.DECISION_SHARD,
            new SwitchRequests.Cancel(database, switchId),
            Router.PATIENCE)
        .thenCompose(progress ->
            progress.phase() == SwitchRequests.Phase.CANCELLED && isUnderWay(database, switchId)
                ? participation.conclude(Conclude.abort(id))
                : CompletableFuture.completedFuture(null))
        .whenComplete((_, _) -> givingUp.remove(id));
  }

  private Map<TransactionId, Prepared> riders() {
    return ImmutableMap.copyOf(
        Maps.filterValues(term.state().prepared().all(), record -> record.rider() != null));
  }

  private SwitchRecord requireUnderWay(Ride request) {
    term.database(request.database());
    if (!isUnderWay(request.database(), request.switchId())) {
      throw Carryover.overtaken("Its own schema change was given up.");
    }
    return term.state().switchOf(request.database(), request.switchId());
  }

  private boolean isUnderWay(DatabaseId database, long switchId) {
    return term.state().switchOf(database, switchId).active();
  }
}
