package io.anabranch.shard.term;

import io.anabranch.protocol.sql.Sheddable.Stake;
import io.anabranch.raft.StateMachine.Backlog;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts a leader's backlog, and refuses new work while it is {@linkplain Saturation saturated}.
 * The backlog is what waits for the loop, the log or a majority. Waits for locks and scans are no
 * part of it, since refusing others would not end them. Any thread.
 *
 * <p>On a busy loop new work waits in a line of its own, so that commits and the later statements
 * of transactions, which hold locks, can pass it.
 */
public final class Intake {
  /** A new leader meets all that waited for it, and may run cold code. */
  private static final Duration AFTER_ELECTION = Duration.ofSeconds(10);

  private static final Duration AFTER_SWAP = Duration.ofSeconds(3);
  private static final int NEWCOMERS_A_TURN = 32;
  private static final Logger LOG = LoggerFactory.getLogger(Intake.class);
  private static final Counter REFUSED = Metrics.counter("anabranch.shard.refused");

  private final ShardTerm term;
  private final AtomicLong entered = new AtomicLong();
  private final AtomicInteger backlog = new AtomicInteger();
  private final AtomicInteger queued = new AtomicInteger();
  private final Queue<Runnable> newcomers = new ConcurrentLinkedQueue<>();
  private final AtomicInteger inLine = new AtomicInteger();
  private final AtomicInteger begun = new AtomicInteger();
  private final AtomicLong done = new AtomicLong();
  private final UsualLoad usual;
  private final AtomicBoolean refused = new AtomicBoolean();
  private final AtomicBoolean watched = new AtomicBoolean();
  private volatile int limit = Saturation.NO_LIMIT;
  private volatile long excusedUntil;

  Intake(ShardTerm term) {
    this.term = term;
    usual = new UsualLoad(term.nanos());
    excusedUntil = term.nanos() + AFTER_ELECTION.toNanos();
  }

  /**
   * Has the loop run a request's task, or returns false if the request is refused.
   *
   * @param resent whether it is a lone write or read that was sent before. Its stake forbids a
   *     refusal, but it waits with the new work: a new leader gets hundreds at once, and would
   *     otherwise start them all before it answered one.
   */
  public boolean offer(Stake stake, boolean resent, Executor loop, Runnable task) {
    long most = stake == Stake.NONE ? limit : 2L * limit;
    if (stake != Stake.HERE && backlog.get() >= most) {
      refused.set(true);
      REFUSED.increment();
      return false;
    }
    if (stake != Stake.HERE) {
      begun.incrementAndGet();
    }
    waits();
    Runnable counted =
        () -> {
          queued.decrementAndGet();
          backlog.decrementAndGet();
          task.run();
        };
    if (queued.incrementAndGet() > NEWCOMERS_A_TURN && (stake == Stake.NONE || resent)) {
      newcomers.add(counted);
      if (inLine.getAndIncrement() == 0) {
        term.shard().loop().execute(this::letSomeIn);
      }
    } else {
      loop.execute(counted);
    }
    return true;
  }

  private void letSomeIn() {
    term.shard().scheduler().budget().requestsQueue();
    int count = Math.min(inLine.get(), NEWCOMERS_A_TURN);
    for (int i = 0; i < count; i++) {
      newcomers.remove().run();
    }
    if (inLine.addAndGet(-count) > 0) {
      term.shard().loop().execute(this::letSomeIn);
    }
  }

  public Backlog backlog() {
    return new Backlog(entered.get(), backlog.get());
  }

  /** Hears that a swap has just held a write. */
  public void swapping() {
    long until = term.nanos() + AFTER_SWAP.toNanos();
    if (until - excusedUntil > 0) {
      excusedUntil = until;
    }
  }

  public void tick() {
    if (!watched.get()) {
      usual.calm(done.get(), term.nanos());
    }
  }

  boolean isQueueing() {
    return queued.get() > NEWCOMERS_A_TURN;
  }

  void waits() {
    entered.incrementAndGet();
    if (backlog.incrementAndGet() > Saturation.LEAST_BACKLOG
        && watched.compareAndSet(false, true)) {
      begun.set(0);
      Supplier<Saturation> start =
          term.shard().leadersLimit().at(term.nanos()) == Saturation.NO_LIMIT
              ? Saturation::new
              : Saturation::inherited;
      lookSoon(new Watch(start.get(), start.get()), done.get());
    }
  }

  void answered() {
    backlog.decrementAndGet();
    done.incrementAndGet();
  }

  /**
   * The followers hear of the saturation that no excuse hides. A backlog that stood before an
   * election is not caused by it, and elections that kept coming would otherwise excuse it for
   * good.
   */
  private record Watch(Saturation own, Saturation unexcused) {}

  /** A timer of the loop would wait behind the backlog. */
  private void lookSoon(Watch watch, long doneBefore) {
    long start = term.nanos();
    term.shard().scheduler().after(ShardTerm.TICK).thenRun(() -> look(watch, start, doneBefore));
  }

  private void look(Watch watch, long lastNanos, long doneBefore) {
    if (term.hasEnded()) {
      return;
    }
    LocalShard shard = term.shard();
    long now = term.nanos();
    long doneNow = done.get();
    var look =
        new Saturation.Look(
            Duration.ofNanos(now - lastNanos),
            backlog.get(),
            (int) (doneNow - doneBefore),
            refused.getAndSet(false),
            shard.raft().delay(),
            now - excusedUntil < 0,
            usual.explains(doneNow, now));
    int newWork = begun.getAndSet(0);
    watch.own().began(newWork);
    watch.unexcused().began(newWork);
    int before = limit;
    limit = watch.own().limitAfter(look);
    int successorsLimit = watch.unexcused().limitAfter(look.unexcused());
    if (before == Saturation.NO_LIMIT && limit != before) {
      LOG.warn("Shard {} refuses new work: {} requests wait", shard.shard(), look.backlog());
    } else if (limit == Saturation.NO_LIMIT && limit != before) {
      LOG.info("Shard {} takes all work again", shard.shard());
    }
    if (watch.unexcused().isNear() || limit != before) {
      shard.scheduler().budget().giveWay();
      shard
          .peers()
          .forEach(peer ->
              shard
                  .transport()
                  .send(peer, shard.shard(), new PeerRequests.NearSaturation(successorsLimit)));
    }
    if (watch.own().isCalm()) {
      watched.set(false);
    } else {
      lookSoon(watch, doneNow);
    }
  }
}
