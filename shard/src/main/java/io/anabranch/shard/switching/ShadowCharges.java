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
import io.anabranch.store.tree.Foresight;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Charges production's pending switches for the expressions that their shadows add to a commit,
 * before that is logged. Costly ones are computed off the loop, and the leader applies the commit
 * with those results, so other writes do not wait.
 *
 * <p>Followers still compute them in the entry, and none can stop in the middle. No write may be
 * refused for a rule that production does not have yet. So a switch that cannot pay is given up.
 */
final class ShadowCharges {
  /** A switch may save up so much work, and earns half of the time that passes. */
  private static final long MOST_NANOS = Duration.ofSeconds(2).toNanos();

  /** More than this is counted off the loop. */
  private static final long ON_THE_LOOP_NANOS = Duration.ofMillis(1).toNanos();

  /** A large transaction's commit waits no longer. The count then goes on ahead of its drain. */
  private static final Duration FOR_STAGED_ROWS = Duration.ofSeconds(3);

  private static final String TOO_COSTLY =
      "its checks, indexes or conversions would have held production's writes for seconds, on rows that were being written. Make them cheaper, or merge while no such rows are written";

  private final class Account {
    final CostlyShadows shadows;
    final Foresight results = new Foresight();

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
    term.whenEnded(() -> forget(_ -> true));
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
    accounts.forEach((key, account) -> {
      if (account.results.isOpen() && !term.state().switchOf(id, key.id()).active()) {
        account.results.close();
      }
    });
    return null;
  }

  /** Returns why this leader has given a switch up, if it has. */
  Optional<String> failure(SwitchKey key) {
    return Optional.ofNullable(accounts.get(key))
        .filter(account -> account.overdrawn)
        .map(_ -> TOO_COSTLY);
  }

  void forget(Predicate<SwitchKey> gone) {
    for (SwitchKey key : List.copyOf(accounts.keySet())) {
      if (gone.test(key)) {
        Objects.requireNonNull(accounts.remove(key)).results.close();
      }
    }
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
        return chargeOffTheLoop(key, account, transaction, changes)
            .thenRun(() -> account.paid.add(transaction));
      }
      account.pay(nanos);
    }
    return account.overdrawn ? giveUp(key) : null;
  }

  /** A drain spreads a large transaction over time, so only each of its slices has a bound. */
  private CompletableFuture<Void> chargeOffTheLoop(
      SwitchKey key, Account account, ShardTransaction transaction, List<RowChange> changes) {
    CostlyShadows shadows = account.shadows.keepingIn(account.results);
    StagedWrites staged = transaction.staging().writes();
    Scheduler scheduler = term.shard().scheduler();
    if (staged == null) {
      return term.onLoop(scheduler.offload(() -> shadows.nanosOf(changes, MOST_NANOS)))
          .thenAccept(account::pay);
    }
    Snapshot snapshot = term.shard().store().snapshot();
    var aborted = new AtomicBoolean();
    transaction.ended().thenRun(() -> aborted.set(!hasCommitted(transaction)));
    CompletableFuture<Void> counted =
        term.onLoop(
                scheduler.offload(() -> {
                  try (snapshot) {
                    return shadows.allowsEachSlice(
                            new StagedRows(staged, snapshot),
                            MOST_NANOS,
                            () -> !aborted.get() && account.results.isOpen())
                        ? shadows.nanosOf(changes, MOST_NANOS)
                        : MOST_NANOS + 1;
                  }
                }))
            .thenAccept(nanos -> {
              account.pay(nanos);
              if (account.overdrawn
                  && account.paid.contains(transaction)
                  && account.results.isOpen()) {
                var _ = giveUp(key);
              }
            });
    return counted.acceptEither(term.after(FOR_STAGED_ROWS), _ -> {});
  }

  private boolean hasCommitted(ShardTransaction large) {
    StagedWrites logged = term.state().staged().get(large.id());
    return logged != null && logged.committed();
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
