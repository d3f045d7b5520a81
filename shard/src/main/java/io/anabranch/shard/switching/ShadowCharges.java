package io.anabranch.shard.switching;

import io.anabranch.base.Scheduler;
import io.anabranch.model.row.RowChange;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.staging.StagedRows;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.SwitchRecord;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.store.Snapshot;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Charges production's pending switches for the expressions that their shadows add to a commit,
 * before that is logged. No write may be refused for a rule that production does not have yet, and
 * no replica can stop in the middle of an entry. So a switch that cannot pay is given up.
 */
final class ShadowCharges {
  /** A switch may save up so much work, and earns half of the time that passes. */
  private static final long MOST_NANOS = Duration.ofSeconds(2).toNanos();

  /** More than this is counted off the loop. */
  private static final long ON_THE_LOOP_NANOS = Duration.ofMillis(1).toNanos();

  /** A large transaction's commit waits no longer for the count of its slices. */
  private static final long FOR_STAGED_ROWS_NANOS = Duration.ofSeconds(3).toNanos();

  private static final String TOO_COSTLY =
      "its checks, indexes or conversions would have held production's writes for seconds, on rows that were being written. Make them cheaper, or merge while no such rows are written";

  private final class Account {
    final CostlyShadows shadows;

    /** Those that were counted off the loop, and ask again. */
    final Set<ShardTransaction> paid = Collections.newSetFromMap(new WeakHashMap<>());

    long balance = MOST_NANOS;
    long earnedAtNanos = term.nanos();
    boolean overdrawn;

    Account(CostlyShadows shadows) {
      this.shadows = shadows;
    }

    void pay(long nanos) {
      long now = term.nanos();
      balance = Math.min(MOST_NANOS, balance + (now - earnedAtNanos) / 2) - nanos;
      earnedAtNanos = now;
      overdrawn |= balance < 0;
    }
  }

  private final ShardTerm term;
  private final Function<DatabaseId, @Nullable Attempt> attempts;
  private final Map<SwitchKey, Account> accounts = new HashMap<>();

  ShadowCharges(ShardTerm term, Function<DatabaseId, @Nullable Attempt> attempts) {
    this.term = term;
    this.attempts = attempts;
  }

  /** Returns what a commit must wait for, or null if every switch has paid for it. */
  @Nullable CompletableFuture<Void> obstacle(
      ShardTransaction transaction, List<RowChange> changes) {
    DatabaseId id = transaction.database();
    if (!id.equals(DatabaseId.PRODUCTION)) {
      return null;
    }
    for (SwitchRecord record : term.state().switchesOf(id).active()) {
      var key = new SwitchKey(id, record.switchId());
      Account account = accounts.computeIfAbsent(key, _ -> open(record));
      CompletableFuture<Void> obstacle = charge(key, account, transaction, changes);
      if (obstacle != null) {
        return obstacle;
      }
    }
    return null;
  }

  /** Returns why this leader has given a switch up, if it has. */
  Optional<String> failure(SwitchKey key) {
    return Optional.ofNullable(accounts.get(key))
        .filter(account -> account.overdrawn)
        .map(_ -> TOO_COSTLY);
  }

  void forget(Predicate<SwitchKey> gone) {
    accounts.keySet().removeIf(gone);
  }

  private Account open(SwitchRecord record) {
    return new Account(
        CostlyShadows.of(
            record.change(),
            term.database(DatabaseId.PRODUCTION).switchTrees(record.activePlan()),
            term.shard().store().forest()));
  }

  private @Nullable CompletableFuture<Void> charge(
      SwitchKey key, Account account, ShardTransaction transaction, List<RowChange> changes) {
    StagedWrites staged = transaction.staging().writes();
    boolean large = staged != null && staged.tables().stream().anyMatch(account.shadows::includes);
    if (!large && changes.stream().noneMatch(row -> account.shadows.includes(row.table()))) {
      return null;
    }
    if (!account.overdrawn && !account.paid.contains(transaction)) {
      long nanos = large ? Long.MAX_VALUE : account.shadows.nanosOf(changes, ON_THE_LOOP_NANOS);
      if (nanos > ON_THE_LOOP_NANOS) {
        return countOffTheLoop(account, changes, staged)
            .thenAccept(counted -> {
              account.paid.add(transaction);
              account.pay(counted);
            });
      }
      account.pay(nanos);
    }
    return account.overdrawn ? giveUp(key) : null;
  }

  /** A drain spreads a large transaction over time, so only each of its slices has a bound. */
  private CompletableFuture<Long> countOffTheLoop(
      Account account, List<RowChange> changes, @Nullable StagedWrites staged) {
    CostlyShadows shadows = account.shadows.copy();
    Snapshot snapshot = term.shard().store().snapshot();
    Scheduler scheduler = term.shard().scheduler();
    long deadline = scheduler.nanos() + FOR_STAGED_ROWS_NANOS;
    return term.onLoop(
        scheduler.offload(() -> {
          try (snapshot) {
            return staged == null
                    || shadows.allowsEachSlice(
                        new StagedRows(staged, snapshot),
                        MOST_NANOS,
                        () -> scheduler.nanos() - deadline < 0)
                ? shadows.nanosOf(changes, MOST_NANOS)
                : MOST_NANOS + 1;
          }
        }));
  }

  /** A shard that is armed may yet be told to swap, so it must first hear the decision. */
  private CompletableFuture<Void> giveUp(SwitchKey key) {
    Attempt attempt = attempts.apply(key.database());
    if (attempt != null && attempt.key().equals(key)) {
      attempt.object();
      return attempt.over().thenCompose(_ -> term.settled());
    }
    return term.propose(new ShardCommand.Cancel(key.database(), key.id(), term.epochMillis()))
        .thenAccept(_ -> {});
  }
}
