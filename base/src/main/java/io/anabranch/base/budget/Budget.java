package io.anabranch.base.budget;

import io.anabranch.base.QuietDisk;
import io.anabranch.base.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * The processor and disk that a node grants to all of its background work, counted in processors.
 * Work pays as it goes, in pieces of at most about a megabyte, and waits as long as it is told.
 * Beside production's writes the grant is what the machine can spare, and less while they are slow.
 * Without them it is the whole machine. Any thread.
 */
public final class Budget {
  /** How often the grants change. */
  public static final Duration STEP = Duration.ofMillis(100);

  /** A busy shard's leader needs about so many processors more than its follower. */
  private static final double PROCESSORS_TO_LEAD = 0.7;

  private static final long WRITES_REMEMBERED_NANOS = Duration.ofSeconds(3).toNanos();

  /** How long the effects of background work outlast it, with the reports of them. */
  private static final long CALM_NANOS = Duration.ofSeconds(1).toNanos();

  /** How long {@link #giveWay} and {@link #workerRuns} hold. */
  private static final long NOTICE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long STARVED_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int STEPS_A_SECOND = 10;

  /** A timer costs more than so short a wait would save. The time is still owed. */
  private static final long SHORTEST_WAIT_NANOS = Duration.ofMillis(1).toNanos();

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
  private final LongUnaryOperator countedBytes;
  private final Shares shares;
  private final Room room;
  private final Ceiling ceiling;
  private final Brake brake = new Brake();
  private final Turns turns;
  private final Buffers buffers;
  private final Copies copies = new Copies();
  private final AtomicReference<Commits> commits = new AtomicReference<>(Commits.NONE);
  private volatile Consumer<Commits> listener = _ -> {};
  private volatile long writtenAt;
  private volatile long coldAt;
  private volatile long workedAt;
  private volatile long starvedAt;
  private volatile double granted;
  private volatile long askedToGiveWayAt;
  private volatile long workerRanAt;
  private volatile long workerAwaitedAt;
  private volatile long awaitedAt;
  private volatile long queuedAt;

  // The rest belongs to the chain of timers.
  private long steppedAt;
  private long stepsWithoutWork;
  private boolean sharesDisk;

  private Budget(
      Scheduler scheduler,
      int processors,
      Supplier<Unused> unused,
      LongUnaryOperator countedBytes) {
    this.countedBytes = countedBytes;
    this.scheduler = scheduler;
    this.processors = processors;
    this.unused = unused;
    granted = processors;
    steppedAt = scheduler.nanos();
    writtenAt = steppedAt - WRITES_REMEMBERED_NANOS;
    coldAt = writtenAt;
    workedAt = steppedAt - CALM_NANOS;
    starvedAt = steppedAt - STARVED_NANOS;
    askedToGiveWayAt = steppedAt - NOTICE_NANOS;
    workerRanAt = askedToGiveWayAt;
    workerAwaitedAt = askedToGiveWayAt;
    awaitedAt = askedToGiveWayAt;
    queuedAt = askedToGiveWayAt;
    shares = new Shares(processors, steppedAt);
    ceiling = new Ceiling(processors);
    room = new Room(processors);
    turns = new Turns(scheduler, processors, new Readings());
    buffers = new Buffers(scheduler, Runtime.getRuntime().maxMemory());
  }

  public Copies copies() {
    return copies;
  }

  public Buffers buffers() {
    return buffers;
  }

  /**
   * Starts a budget that lasts as long as the scheduler's timers. Only for schedulers.
   *
   * @param unused gives their unused shares since it was last asked
   */
  public static Budget start(Scheduler scheduler, int processors, Supplier<Unused> unused) {
    return start(scheduler, processors, unused, LongUnaryOperator.identity());
  }

  /** For a simulation, whose clock must not depend on how RocksDB happened to lay out its files. */
  public static Budget start(
      Scheduler scheduler,
      int processors,
      Supplier<Unused> unused,
      LongUnaryOperator countedBytes) {
    var budget = new Budget(scheduler, processors, unused, countedBytes);
    budget.stepLater();
    return budget;
  }

  /**
   * Hears how many nodes on this machine, this one included, are given the same work at the same
   * moment. They divide what work starts with, and what it gets in any case.
   */
  public void shareMachineAmong(int nodes) {
    room.shareAmong(nodes);
  }

  /** Hears how many shards have a replica on this node. */
  public void shareAmongShards(int shards) {
    turns.shareAmong(shards);
    shares.shareAmong(shards);
  }

  /** Pays for some bytes, and returns how long to wait before the next. */
  public Duration spend(Priority priority, Cost cost, long bytes) {
    return spendTime(priority, cost.nanos(countedBytes.applyAsLong(bytes)));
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

  /** Brings all background work to rest for the next second, since writes need the machine. */
  public void giveWay() {
    askedToGiveWayAt = scheduler.nanos();
  }

  public boolean givesWay() {
    return isRecent(askedToGiveWayAt);
  }

  /**
   * Hears that many requests wait for a leader's loop. The brake cannot tell, since commits pass
   * them.
   */
  public void requestsQueue() {
    queuedAt = scheduler.nanos();
  }

  /** Returns whether that was so within the last second. */
  public boolean hasQueue() {
    return isRecent(queuedAt);
  }

  /** Hears that the worker process has a task. It pays nothing, but lesser work makes way. */
  public void workerRuns(Priority priority) {
    workerRanAt = scheduler.nanos();
    if (priority == Priority.AWAITED) {
      workerAwaitedAt = workerRanAt;
    }
  }

  /** Hears of awaited work that is not paid for as it goes, to which lesser work gives way. */
  public void awaitedWorkRuns() {
    awaitedAt = scheduler.nanos();
  }

  /** Returns whether the worker may start on a task that nobody waits for. */
  public boolean hasRoom() {
    return !hasWrites(scheduler.nanos()) || !machineIsFull();
  }

  /** It is known only beside writes or a worker's task. */
  public boolean machineIsFull() {
    return room.idleShare() < Room.reserve(true);
  }

  /** Returns the share of its speed that background work may keep just now, the worker's too. */
  public double pace() {
    return brake.pace();
  }

  /** Returns whether background work runs, which would rest if commits turned slow. */
  public boolean hasWorkToShed() {
    return isWorking(scheduler.nanos()) && !brake.isResting();
  }

  /** Returns whether this machine, beside production's writes, has no room for one more leader. */
  public boolean isStarved() {
    return scheduler.nanos() - starvedAt < STARVED_NANOS;
  }

  private boolean isRecent(long nanos) {
    return scheduler.nanos() - nanos < NOTICE_NANOS;
  }

  /** A worker takes all that is idle, which must not slow the steps that its build has here. */
  private double spareShare() {
    return isRecent(workerAwaitedAt) ? room.availableShare() : room.idleShare();
  }

  /** Returns where steps wait that cost much the same for each shard, however small it is. */
  public Turns turns() {
    return turns;
  }

  /** Returns whether work of a priority should put off all that it can, for work above it. */
  public boolean isDeferred(Priority priority) {
    return shares.isDeferred(priority);
  }

  /** Hears of commits on a shard that has a replica on this machine. */
  public void wrote(Commits latest) {
    writtenAt = scheduler.nanos();
    commits.accumulateAndGet(latest, Commits::plus);
  }

  /** Hears that a replica of such a shard reads its rows from this node's disk. */
  public void readsFromDisk() {
    coldAt = scheduler.nanos();
  }

  /** Sets who hears of the commits of each step that had any. */
  public void onWrites(Consumer<Commits> listener) {
    this.listener = listener;
  }

  /** Returns how many processors have been idle lately. It is known only beside writes. */
  public double idleProcessors() {
    return processors * room.idleShare();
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

  private boolean isWorking(long now) {
    return now - workedAt < CALM_NANOS;
  }

  private void stepLater() {
    scheduler.after(STEP).thenRun(this::step);
  }

  private void step() {
    long now = scheduler.nanos();
    double used = shares.measure(now - steppedAt);
    steppedAt = now;
    boolean guarding = hasWrites(now);
    if (sharesDisk != (now - coldAt < WRITES_REMEMBERED_NANOS)) {
      sharesDisk = !sharesDisk;
      QuietDisk.setShared(sharesDisk);
    }
    boolean workerRuns = isRecent(workerRanAt);
    if (workerRuns || used > brake.pace() * Shares.floor(Priority.HOUSEKEEPING) / 2) {
      workedAt = now;
    }
    if (workerRuns || (guarding && (isWorking(now) || ++stepsWithoutWork % STEPS_A_SECOND == 0))) {
      room.look(unused.get(), used);
    }
    if (guarding && room.availableShare() * Math.max(2, processors) < PROCESSORS_TO_LEAD) {
      starvedAt = now;
    }
    Commits seen = commits.getAndSet(Commits.NONE);
    brake.step(seen, isWorking(now), givesWay());
    if (seen.count() > 0) {
      listener.accept(seen);
    }
    if (givesWay() || isRecent(workerAwaitedAt) || isRecent(awaitedAt)) {
      shares.reserveForAwaited();
    }
    granted = givesWay() ? 0 : guarding ? grantBesideWrites(seen, workerRuns) : processors;
    shares.divide(granted, brake.pace(), !guarding && !givesWay());
    stepLater();
  }

  private double grantBesideWrites(Commits seen, boolean workerRuns) {
    boolean awaited = shares.isUsed(Priority.AWAITED);
    double spare = awaited && workerRuns ? room.availableShare() : room.idleShare();
    double floor = room.floor(awaited);
    // Work that the worker does, or that stays under its floor, is not for the ceiling to answer
    // for.
    double used = room.used() > floor / 2 ? room.used() : 0;
    double free = Math.min(room.grant(spare, awaited), ceiling.step(seen, used, floor));
    // A large machine grants more than work takes, so the brake takes the room away first.
    double pace = brake.pace();
    return pace * Math.max(floor, pace * free);
  }
}
