package io.anabranch.shard.switching;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.row.RowChange;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.shard.commit.CommitGate;
import io.anabranch.shard.state.SwitchRecord;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.Carryover;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Timer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The attempts that are under way, at most one for each database, and how long they held writes.
 */
public final class Gates implements CommitGate {
  private static final Timer BLOCKS = Metrics.timer("anabranch.switch.block");

  private final ShardTerm term;
  private final Transactions transactions;
  private final OrphanSearches orphans;
  private final ShadowCharges charges;
  private final Map<DatabaseId, Attempt> attempts = new LinkedHashMap<>();

  /** They check commits as attempts do, during a long search. Nothing waits for them. */
  private final Map<DatabaseId, Attempt> trials = new HashMap<>();

  /** A swap would have these translated again, and inside their votes. */
  private final Set<ShardTransaction> aboutToCommit = new HashSet<>();

  private final Map<SwitchKey, Long> longestBlockNanos = new HashMap<>();

  public Gates(ShardTerm term, Transactions transactions) {
    this.term = term;
    this.transactions = transactions;
    this.orphans = new OrphanSearches(term, transactions);
    this.charges = new ShadowCharges(term, attempts::get);
  }

  ShadowCharges charges() {
    return charges;
  }

  OrphanSearches orphans() {
    return orphans;
  }

  /** Takes over the attempts that earlier leaders armed. */
  public void resume() {
    term.state()
        .switches()
        .forEach((database, switches) -> {
          SwitchRecord record = switches.armed();
          if (record != null && term.shard().role().database(database) != null) {
            start(database, record, record.attempt()).resume();
          }
        });
  }

  Attempt start(DatabaseId database, SwitchRecord record, long number) {
    var attempt = new Attempt(term, transactions, this, database, record, number);
    attempts.put(database, attempt);
    term.swapping(true);
    return attempt;
  }

  Attempt startTrial(SwitchRecord record, DatabaseId database) {
    var trial = new Attempt(term, transactions, this, database, record, 0);
    Attempt earlier = trials.put(database, trial);
    if (earlier != null) {
      earlier.end();
    }
    return trial;
  }

  @Nullable Attempt attempt(DatabaseId database) {
    return attempts.get(database);
  }

  /** Returns whether an attempt is likely to swap on this leader in a moment. */
  boolean aboutToSwap() {
    return attempts.values().stream().anyMatch(Attempt::aboutToSwap);
  }

  public boolean isEmpty() {
    return attempts.isEmpty();
  }

  @Override
  public @Nullable CompletableFuture<Void> obstacle(
      ShardTransaction transaction, List<RowChange> changes) {
    CompletableFuture<Void> unpaid = charges.obstacle(transaction, changes);
    if (unpaid != null) {
      return unpaid;
    }
    Attempt trial = trials.get(transaction.database());
    if (trial != null) {
      var _ = trial.obstacle(transaction, changes);
    }
    Attempt attempt = attempts.get(transaction.database());
    CompletableFuture<Void> obstacle =
        attempt == null ? null : attempt.obstacle(transaction, changes);
    if (obstacle == null) {
      orphans.committing(transaction, changes);
    }
    return obstacle;
  }

  @Override
  public @Nullable CompletableFuture<Void> clearWayFor(ShardTransaction transaction) {
    if (aboutToCommit.add(transaction)) {
      transaction.ended().thenRun(() -> aboutToCommit.remove(transaction));
    }
    Attempt attempt = attempts.get(transaction.database());
    if (attempt == null) {
      return null;
    }
    attempt.object();
    return attempt.over();
  }

  /** Returns whether a large transaction is about to commit, or has and is not yet drained. */
  boolean putOffByLargeCommit(DatabaseId database) {
    return transactions.putOffByLargeCommit(database)
        || aboutToCommit.stream().anyMatch(large -> large.database().equals(database));
  }

  @Override
  public boolean isSwitching(DatabaseId database) {
    return attempts.containsKey(database) || trials.containsKey(database);
  }

  /** Returns the end of a reset that is about to discard whatever is written now, if one is. */
  public @Nullable CompletableFuture<Void> resetUnderWay(DatabaseId database) {
    Attempt attempt = attempts.get(database);
    return attempt != null && attempt.resets() ? attempt.over() : null;
  }

  /** Only a deposed leader can be shown a newer schema without being armed for it. */
  public CompletableFuture<Void> swapOnProof(DatabaseId database) {
    Attempt attempt = attempts.get(database);
    if (attempt == null) {
      if (!isWithoutSchema(database)) {
        throw unknownSchema();
      }
      return term.confirm()
          .handleAsync(
              (_, deposed) -> {
                throw deposed == null && isWithoutSchema(database) ? emptied() : unknownSchema();
              },
              term.shard().loop());
    }
    attempt.sawNewerSchema();
    return attempt.over();
  }

  private boolean isWithoutSchema(DatabaseId database) {
    return database.equals(DatabaseId.PRODUCTION)
        && !attempts.containsKey(database)
        && term.database(database).schema().version() == 0;
  }

  private SqlException unknownSchema() {
    return Carryover.overtaken(
        "Shard "
            + term.shard().shard()
            + " does not know the schema that the statement was planned on.");
  }

  private SqlException emptied() {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "shard " + term.shard().shard() + " has lost its tables",
        null,
        "Give it its latest folders back, or restore a backup into a new cluster.");
  }

  /** Hears from another shard that a switch has committed. */
  public void swapIfArmed(DatabaseId database, long switchId) {
    Attempt attempt = attempts.get(database);
    if (attempt != null && attempt.key().id() == switchId) {
      attempt.finish(Outcome.COMMIT);
    }
  }

  void blocked(SwitchKey key, long nanos) {
    term.intake().swapping();
    BLOCKS.record(nanos, TimeUnit.NANOSECONDS);
    longestBlockNanos.merge(key, nanos, Math::max);
  }

  long longestBlockMicros(SwitchKey key) {
    return TimeUnit.NANOSECONDS.toMicros(longestBlockNanos.getOrDefault(key, 0L));
  }

  /** Ends the attempts of switches that are gone, and forgets their counts. */
  void forget(Predicate<SwitchKey> gone) {
    List.copyOf(attempts.values()).stream()
        .filter(attempt -> gone.test(attempt.key()))
        .forEach(Attempt::end);
    longestBlockNanos.keySet().removeIf(gone);
    charges.forget(gone);
  }

  void remove(DatabaseId database, Attempt attempt) {
    attempts.remove(database, attempt);
    trials.remove(database, attempt);
    term.swapping(!attempts.isEmpty());
  }
}
