package io.anabranch.base.budget;

import io.anabranch.base.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * The processor and disk that a node grants to all of its background work, counted in processors.
 * Work pays as it goes, in pieces of at most about a megabyte, and waits as long as it is told.
 * Beside production's writes the grant follows the harm that they feel. Without them it is the
 * whole machine. Any thread.
 */
public final class Budget {
  /** How often the grants change. */
  public static final Duration STEP = Duration.ofMillis(100);

  /**
   * While there are writes, the budget wakes about this often to see how late it wakes. Naps of one
   * length would fall into step with a quota's period, and miss its stalls.
   */
  private static final long NAP_NANOS = Duration.ofMillis(10).toNanos();

  /** A timer alone can be nearly this late. */
  private static final long LEAST_STALL_NANOS = Duration.ofMillis(3).toNanos();

  /**
   * A client's p99 may grow by a quarter, and a commit, which is all that a shard can time, is at
   * most about half of it.
   */
  private static final double SLACK_OF_A_COMMIT = 0.5;

  /** For a node that hears only of its neighbors' writes. */
  private static final long LEAST_SLACK_NANOS = Duration.ofMillis(1).toNanos();

  /** The kernel counts idle time in hundredths of a second, so one step's share is rough. */
  private static final double WEIGHT_OF_AN_IDLE_SHARE = 0.4;

  /** Only a host that takes much for seconds should count. */
  private static final double WEIGHT_OF_A_STOLEN_SHARE = 0.05;

  private static final int MOST_WRITES_OF_A_STALL = 1000;
  private static final long WRITES_REMEMBERED_NANOS = Duration.ofSeconds(3).toNanos();

  /** How long the effects of background work outlast it, with the reports of them. */
  private static final long CALM_NANOS = Duration.ofSeconds(1).toNanos();

  /** How long {@link #giveWay} and {@link #workerRuns} hold. */
  private static final long NOTICE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int STEPS_A_SECOND = 10;

  /** A timer costs more than so short a wait would save. The time is still owed. */
  private static final long SHORTEST_WAIT_NANOS = Duration.ofMillis(1).toNanos();

  /**
   * Hears of the writes of each step that had any, how many this machine made slow, and whether
   * awaited work ran beside them.
   */
  public interface WriteListener {
    void wrote(int all, int slow, boolean besideAwaited);
  }

  private final class Readings implements Turns.Machine {
    @Override
    public boolean hasWrites() {
      return Budget.this.hasWrites(scheduler.nanos());
    }

    @Override
    public double idleShare() {
      return spareShare();
    }

    @Override
    public void worked(Priority priority, long nanos) {
      shares.count(priority, nanos);
    }
  }

  private final Scheduler scheduler;
  private final int processors;
  private final Supplier<Unused> unused;
  private final Shares shares;
  private final Allowance allowance;
  private final Turns turns;
  private final Tail writes = new Tail();
  private final Tail syncs = new Tail();
  private final Tail wakeUps = new Tail();
  private final AtomicReference<Tail.Count> neighborWrites = new AtomicReference<>(Tail.Count.NONE);
  private final AtomicBoolean neighborAwaited = new AtomicBoolean();
  private volatile WriteListener listener = (_, _, _) -> {};
  private volatile long writtenAt;
  private volatile Tail.Beside beside = Tail.Beside.NOTHING;
  private volatile double granted;
  private volatile double idleShare = 1;
  private volatile double yieldingShare;
  private volatile long askedToGiveWayAt;
  private volatile long workerRanAt;
  private volatile long workerAwaitedAt;

  // The rest belongs to the chain of timers.
  private long steppedAt;
  private long workedAt;
  private long aboveFloorAt;
  private double writesPerSecond;
  private double stolenShare;
  private int writesImputed;
  private long stepsWithoutWork;

  private Budget(Scheduler scheduler, int processors, Supplier<Unused> unused) {
    this.scheduler = scheduler;
    this.processors = processors;
    this.unused = unused;
    granted = processors;
    steppedAt = scheduler.nanos();
    writtenAt = steppedAt - WRITES_REMEMBERED_NANOS;
    workedAt = steppedAt - CALM_NANOS;
    aboveFloorAt = steppedAt;
    askedToGiveWayAt = steppedAt - NOTICE_NANOS;
    workerRanAt = askedToGiveWayAt;
    workerAwaitedAt = askedToGiveWayAt;
    shares = new Shares(processors, steppedAt);
    allowance = new Allowance(processors);
    turns = new Turns(scheduler, processors, new Readings());
  }

  /**
   * Starts a budget that lasts as long as the scheduler's timers. Only for schedulers.
   *
   * @param unused gives their unused shares since it was last asked
   */
  public static Budget start(Scheduler scheduler, int processors, Supplier<Unused> unused) {
    var budget = new Budget(scheduler, processors, unused);
    budget.nap();
    return budget;
  }

  /**
   * Hears how many nodes on this machine, this one included, are given the same work at the same
   * moment. They divide what work starts with, and what it gets in any case.
   */
  public void shareMachineAmong(int nodes) {
    allowance.shareMachineAmong(nodes);
  }

  /** Pays for some bytes, and returns how long to wait before the next. */
  public Duration spend(Priority priority, Cost cost, long bytes) {
    return spendTime(priority, cost.nanos(bytes));
  }

  /** Pays for processor time that was used, and returns how long to rest. It takes no lock. */
  public Duration spendTime(Priority priority, long processorNanos) {
    long wait = shares.spend(priority, processorNanos, scheduler.nanos());
    return wait < SHORTEST_WAIT_NANOS ? Duration.ZERO : Duration.ofNanos(wait);
  }

  /** Pays for some bytes. The future completes on any thread, when the work may go on. */
  public CompletableFuture<Void> admit(Priority priority, Cost cost, long bytes) {
    Duration wait = spend(priority, cost, bytes);
    return wait.isZero() ? CompletableFuture.completedFuture(null) : scheduler.after(wait);
  }

  /**
   * For work that keeps to a rate by itself, once in each {@link #STEP}: counts the bytes since the
   * last call, and returns the bytes a second until the next.
   */
  public long meter(Priority priority, Cost cost, long bytes) {
    shares.count(priority, cost.nanos(bytes));
    return cost.bytesPerSecond(shares.granted(priority));
  }

  /** Holds all background work at its floor for the next second, since writes need the machine. */
  public void giveWay() {
    askedToGiveWayAt = scheduler.nanos();
  }

  public boolean givesWay() {
    return isRecent(askedToGiveWayAt);
  }

  /** Hears that the worker process has a task. It pays nothing, but lesser work makes way. */
  public void workerRuns(Priority priority) {
    workerRanAt = scheduler.nanos();
    if (priority == Priority.AWAITED) {
      workerAwaitedAt = workerRanAt;
    }
  }

  /** Returns whether the worker may start on a task that nobody waits for. */
  public boolean hasRoom() {
    return !hasWrites(scheduler.nanos()) || !machineIsFull();
  }

  /** It is known only beside writes or a worker's task. */
  public boolean machineIsFull() {
    return idleShare < Allowance.reserve(true);
  }

  private boolean isRecent(long nanos) {
    return scheduler.nanos() - nanos < NOTICE_NANOS;
  }

  /** A worker takes all that is idle, which must not slow the steps that its build has here. */
  private double spareShare() {
    return isRecent(workerAwaitedAt) ? idleShare + yieldingShare : idleShare;
  }

  /** Returns where steps wait that cost much the same for each shard, however small it is. */
  public Turns turns() {
    return turns;
  }

  /** Returns whether work of a priority should put off all that it can, for work above it. */
  public boolean isDeferred(Priority priority) {
    return shares.isDeferred(priority);
  }

  /**
   * Hears how long some of production's writes took, on a shard that has a replica here.
   *
   * @param undisturbed whether no other replica of that shard may have been building
   */
  public void wrote(List<Long> nanos, boolean undisturbed) {
    writtenAt = scheduler.nanos();
    Tail.Beside state = beside == Tail.Beside.NOTHING && !undisturbed ? Tail.Beside.WORK : beside;
    nanos.forEach(took -> writes.record(took, state));
  }

  public void onWrites(WriteListener listener) {
    this.listener = listener;
  }

  /** Hears what another node on this machine has told its {@link WriteListener}. */
  public void neighborWrote(int all, int slow, boolean besideAwaited) {
    if (besideAwaited) {
      neighborAwaited.set(true);
    }
    writtenAt = scheduler.nanos();
    neighborWrites.accumulateAndGet(new Tail.Count(all, slow), Tail.Count::plus);
  }

  /** Hears how long a small append to a log took, from asking for it until it was known synced. */
  public void synced(long nanos) {
    syncs.record(nanos, beside);
  }

  /** Returns the processors of the machine. */
  public int processors() {
    return processors;
  }

  /** Returns the processors that background work may use just now, floors aside. */
  public double processorsGranted() {
    return granted;
  }

  private boolean hasWrites(long now) {
    return now - writtenAt < WRITES_REMEMBERED_NANOS;
  }

  private void nap() {
    long start = scheduler.nanos();
    Duration length =
        hasWrites(start)
            ? Duration.ofNanos(NAP_NANOS / 2 + scheduler.random().nextLong(NAP_NANOS))
            : STEP;
    scheduler.after(length).thenRun(() -> woke(start + length.toNanos()));
  }

  private void woke(long due) {
    long now = scheduler.nanos();
    if (hasWrites(now)) {
      wakeUps.record(now - due, beside);
      imputeWrites(now - due);
    }
    if (now - steppedAt >= STEP.toNanos()) {
      step(now);
    }
    nap();
  }

  /**
   * While a process stands still, as when its quota is used up, writes wait in its sockets, where
   * nothing times them. A nap stands for the writes that came during it, and those that came later
   * waited less.
   */
  private void imputeWrites(long lateNanos) {
    if (lateNanos < LEAST_STALL_NANOS) {
      return;
    }
    long span = NAP_NANOS + lateNanos - LEAST_STALL_NANOS;
    int count = (int) Math.min(span * writesPerSecond / 1e9, MOST_WRITES_OF_A_STALL);
    for (int i = 0; i < count; i++) {
      writes.record(Math.min(lateNanos, LEAST_STALL_NANOS + span * i / count), beside);
    }
    writesImputed += count;
  }

  private void step(long now) {
    long length = now - steppedAt;
    steppedAt = now;
    double used = shares.measure(length);
    boolean guarding = hasWrites(now);
    if (isRecent(workerRanAt)
        || (guarding && (used > 0 || ++stepsWithoutWork % STEPS_A_SECOND == 0))) {
      Unused lately = unused.get();
      double before = idleShare;
      idleShare = before + WEIGHT_OF_AN_IDLE_SHARE * (lately.idle() - before);
      double yielded = yieldingShare;
      yieldingShare = yielded + WEIGHT_OF_AN_IDLE_SHARE * (lately.yielding() - yielded);
      stolenShare += WEIGHT_OF_A_STOLEN_SHARE * (lately.stolen() - stolenShare);
    }
    // A wait on this machine is slow if it alone would use up what a write may lose.
    long slack = Math.max(LEAST_SLACK_NANOS, (long) (writes.usualNanos() * SLACK_OF_A_COMMIT));
    Tail.Count written = endWrites(now, length, slack);
    allowance.step(
        new Allowance.Step(
            written,
            neighborWrites.getAndSet(Tail.Count.NONE),
            wakeUps.endStep(now, slack),
            syncs.endStep(now, slack),
            spareShare(),
            stolenShare,
            guarding ? used : 0,
            shares.isUsed(Priority.AWAITED),
            neighborAwaited.getAndSet(false)));
    if (written.all() > 0) {
      listener.wrote(
          written.all(), allowance.blamedHere(written).slow(), shares.isUsed(Priority.AWAITED));
    }
    double total = givesWay() ? 0 : guarding ? allowance.processors() : processors;
    if (givesWay() || isRecent(workerAwaitedAt)) {
      shares.reserveForAwaited();
    }
    shares.divide(total, !guarding && !givesWay());
    granted = total;
    noteWork(used, now);
  }

  private Tail.Count endWrites(long now, long stepNanos, long slackNanos) {
    Tail.Count own = writes.endStep(now, slackNanos);
    writesPerSecond +=
        ((own.all() - writesImputed) * 1e9 / stepNanos - writesPerSecond) / STEPS_A_SECOND;
    writesImputed = 0;
    return own;
  }

  private void noteWork(double used, long now) {
    if (used > Shares.floor(Priority.HOUSEKEEPING) / 2 || isRecent(workerRanAt)) {
      workedAt = now;
    }
    if (!allowance.heldBesideIdleProcessors(idleShare)) {
      aboveFloorAt = now;
    }
    if (now - workedAt >= CALM_NANOS) {
      beside = Tail.Beside.NOTHING;
    } else {
      beside = now - aboveFloorAt >= CALM_NANOS ? Tail.Beside.FLOOR : Tail.Beside.WORK;
    }
  }
}
