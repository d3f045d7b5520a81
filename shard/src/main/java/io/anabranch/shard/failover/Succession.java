package io.anabranch.shard.failover;

import static java.util.stream.Collectors.partitioningBy;

import io.anabranch.raft.StateMachine.HandoverCause;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.EarlyReleases;
import io.anabranch.shard.txn.Saves;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Decides when open transactions are saved for the next leader: all of them before a handover, and
 * those that sit idle at any time, in case this leader is lost. A short one costs nothing.
 */
public final class Succession {
  private static final int IDLE_TICKS = 2;

  /** Weights are heap. A megabyte is some 1,300 rows of 100 bytes. */
  private static final long IDLE_WEIGHT_PER_TICK = 1 << 20;

  /** Of light copies, and as much again of heavier ones, which so cannot crowd those out. */
  private static final long IDLE_WEIGHT_IN_ALL = 16 << 20;

  /**
   * Saving a heavy one takes as long as its commit, so the next waits until this has paid for it.
   */
  private static final long HEAVY_WEIGHT_PER_TICK = 256 << 10;

  /** Saving more than this at once makes a pause that other writes notice. */
  private static final long QUICK_WEIGHT = 4 << 20;

  /** How long a requested handover waits for heavy transactions to end, before it saves them. */
  private static final Duration HEAVY_PATIENCE = Duration.ofSeconds(10);

  private static final Duration LOOK_AGAIN = Duration.ofMillis(10);

  /** A handover that has timed out may still depose this leader a little later. */
  private static final int LEAVING_TICKS = 20;

  private final ShardTerm term;
  private final Transactions transactions;
  private final Saves saves;
  private int leavingTicks;
  private long heavyDebt;

  public Succession(ShardTerm term, Transactions transactions) {
    this.term = term;
    this.transactions = transactions;
    this.saves = transactions.saves();
  }

  /**
   * Completes once a step's result may be told. A leader that is leaving saves it first, and every
   * leader saves a session's lock, whose loss would end the connection.
   */
  public CompletableFuture<Void> stepFinished(ShardTransaction transaction) {
    transaction.saveState().stepFinished();
    if (leavingTicks == 0 && !transaction.saveState().isOfSessionLock()) {
      return CompletableFuture.completedFuture(null);
    }
    if (saves.isBehind(transaction)) {
      saves.save(transaction);
    }
    return saves.settled();
  }

  /** Saves what is open, or returns false if the handover is not worth the pause. */
  public CompletableFuture<Boolean> prepare(HandoverCause cause) {
    return prepare(cause, term.nanos() + HEAVY_PATIENCE.toNanos());
  }

  public void tick() {
    leavingTicks = Math.max(0, leavingTicks - 1);
    heavyDebt = Math.max(0, heavyDebt - HEAVY_WEIGHT_PER_TICK);
    Map<Boolean, List<ShardTransaction>> byLightness =
        transactions.all().stream()
            .collect(partitioningBy(one -> one.memory().used() <= IDLE_WEIGHT_PER_TICK));
    saveIdle(
        byLightness.getOrDefault(true, List.of()),
        (saved, next) -> saved + next <= IDLE_WEIGHT_PER_TICK);
    heavyDebt +=
        saveIdle(byLightness.getOrDefault(false, List.of()), (saved, _) -> heavyDebt + saved == 0);
  }

  /** Whether a tick that has saved so much may save a further weight. */
  private interface Allowance {
    boolean covers(long saved, long next);
  }

  /** Returns the weight that it saved. */
  private long saveIdle(List<ShardTransaction> candidates, Allowance allowance) {
    long held = candidates.stream().mapToLong(Succession::savedWeight).sum();
    long saved = 0;
    for (ShardTransaction transaction : candidates) {
      long weight = transaction.memory().used();
      long growth = weight - savedWeight(transaction);
      if (transaction.saveState().countUnchangedTick() >= IDLE_TICKS
          && allowance.covers(saved, weight)
          && held + growth <= IDLE_WEIGHT_IN_ALL
          && saves.isBehind(transaction)) {
        saves.save(transaction);
        saved += weight;
        held += growth;
      }
    }
    return saved;
  }

  private CompletableFuture<Boolean> prepare(HandoverCause cause, long deadlineNanos) {
    List<ShardTransaction> behind = behind();
    boolean heavy = isHeavy(behind);
    boolean replaying = replaying();
    if ((heavy || replaying) && cause.canWait()) {
      return CompletableFuture.completedFuture(false);
    }
    if ((heavy || replaying || cascading())
        && cause == HandoverCause.REQUEST
        && term.nanos() - deadlineNanos < 0) {
      return term.after(LOOK_AGAIN).thenCompose(_ -> prepare(cause, deadlineNanos));
    }
    EarlyReleases earlyReleases = transactions.earlyReleases();
    earlyReleases.pause(LEAVING_TICKS);
    if (!earlyReleases.isEmpty()
        && cause != HandoverCause.TROUBLE
        && term.nanos() - deadlineNanos < 0) {
      // No copy can hold the line of a hot row's writers, so the lines end first.
      return earlyReleases
          .settled()
          .acceptEither(term.after(ShardTerm.TICK), _ -> {})
          .thenCompose(_ -> prepare(cause, deadlineNanos));
    }
    leavingTicks = LEAVING_TICKS;
    behind.forEach(saves::save);
    if (!heavy) {
      return CompletableFuture.completedFuture(true);
    }
    // The handover has no time to wait for so much to be replicated.
    return saves
        .settled()
        .thenApply(_ -> {
          leavingTicks = LEAVING_TICKS;
          earlyReleases.pause(LEAVING_TICKS);
          behind().forEach(saves::save);
          return true;
        });
  }

  /** No copy can hold a statement whose foreign keys have yet to act. */
  private boolean cascading() {
    return transactions.all().stream().anyMatch(transaction -> transaction.duties().holdActions());
  }

  private List<ShardTransaction> behind() {
    return transactions.all().stream().filter(saves::isBehind).toList();
  }

  private static boolean isHeavy(List<ShardTransaction> unsaved) {
    return unsaved.stream().mapToLong(transaction -> transaction.memory().used()).sum()
        > QUICK_WEIGHT;
  }

  private boolean replaying() {
    return transactions.all().stream().anyMatch(Succession::wouldStartOver);
  }

  /** No copy holds a translation or a statement that is under way, and a large one is long. */
  private static boolean wouldStartOver(ShardTransaction transaction) {
    return transaction.translating() != null
        || (transaction.staging().writes() != null && transaction.isRunningStatement());
  }

  private static long savedWeight(ShardTransaction transaction) {
    return transaction.saveState().savedWeight();
  }
}
