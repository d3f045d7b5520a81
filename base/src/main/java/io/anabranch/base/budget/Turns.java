package io.anabranch.base.budget;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.anabranch.base.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Spreads out the steps that all of a node's shards are asked to take at the same moment, such as
 * beginning a schema switch. Each is short, but together they would fill the machine for seconds.
 * So beside production's writes only a few run at a time, in the order of asking, with longer rests
 * between them the less of the machine is idle. Any thread of normal priority.
 */
public final class Turns {
  /** A step that waits for a lost peer or a slow disk keeps the others waiting no longer. */
  static final Duration LONGEST_TURN = Duration.ofMillis(200);

  /** Each shard has only a few steps waiting. With more than this, they go on without a turn. */
  static final int MOST_WAITING = 4096;

  /** For a step whose caller has no timeout. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** A step of a leader is repeated by each of its replicas, which may share the machine. */
  private static final int PROCESSORS_OF_A_TURN = 8;

  /**
   * On a full machine, a rest is as long as the turn before it for each shard that a processor has,
   * up to so many. Most of what a step costs comes after it: on the other replicas, in the mirror
   * and in the compiler.
   */
  private static final double MOST_SHARDS_WEIGHED = 8;

  /** The rests begin when the idle share is this far above the reserve, and are longest at it. */
  private static final double IDLE_MARGIN = 0.2;

  /** What the budget knows of the machine, and wants to hear. */
  interface Machine {
    boolean hasWrites();

    double idleShare();

    void worked(Priority priority, long nanos);
  }

  private record Waiter(
      Supplier<Priority> priority, long dueNanos, CompletableFuture<Runnable> admitted) {}

  private final Scheduler scheduler;
  private final int processors;
  private final Machine machine;
  private final Set<Waiter> waiting = new LinkedHashSet<>();
  private final Multiset<Priority> taken = EnumMultiset.create(Priority.class);
  private volatile int shards;

  Turns(Scheduler scheduler, int processors, Machine machine) {
    this.scheduler = scheduler;
    this.processors = processors;
    this.machine = machine;
  }

  /** Hears how many shards have a replica on this node. */
  public void shareAmong(int nodeShards) {
    shards = nodeShards;
  }

  /**
   * Starts a step in its turn, and gives its result. Each priority has turns of its own, and a
   * step's priority may change while it waits.
   *
   * @param patience the rests before the step are cut to fit in this time, and if that is not
   *     enough it then starts beside the others
   * @param step may be called on a timer's thread, so it must only hand the work on
   */
  public <T> CompletableFuture<T> take(
      Supplier<Priority> priority, Duration patience, Supplier<CompletableFuture<T>> step) {
    var waiter =
        new Waiter(priority, scheduler.nanos() + patience.toNanos(), new CompletableFuture<>());
    CompletableFuture<T> result =
        waiter
            .admitted()
            .thenCompose(_ -> step.get())
            .whenComplete((_, _) -> waiter.admitted().resultNow().run());
    if (machine.hasWrites() && enqueue(waiter)) {
      admit();
    } else {
      waiter.admitted().complete(() -> {});
    }
    return result;
  }

  /** Like {@link #take}, for a step that blocks. It runs on the calling thread. */
  public <T> T run(Supplier<Priority> priority, Supplier<T> step) {
    var admitted = new CompletableFuture<Void>();
    var done = new CompletableFuture<Void>();
    take(
        priority,
        PATIENCE,
        () -> {
          admitted.complete(null);
          return done;
        });
    try {
      scheduler.await(admitted);
      return step.get();
    } finally {
      done.complete(null);
    }
  }

  private synchronized boolean enqueue(Waiter waiter) {
    return waiting.size() < MOST_WAITING && waiting.add(waiter);
  }

  /** The steps start outside the lock. */
  private void admit() {
    due().forEach(Runnable::run);
  }

  private synchronized List<Runnable> due() {
    var starts = new ArrayList<Runnable>();
    int most = machine.hasWrites() ? Math.max(1, processors / PROCESSORS_OF_A_TURN) : MOST_WAITING;
    for (var waiters = waiting.iterator(); waiters.hasNext(); ) {
      Waiter waiter = waiters.next();
      Priority priority = waiter.priority().get();
      if (taken.count(priority) < most || scheduler.nanos() - waiter.dueNanos() >= 0) {
        taken.add(priority);
        waiters.remove();
        starts.add(() -> start(waiter, priority));
      }
    }
    return starts;
  }

  private void start(Waiter waiter, Priority priority) {
    long since = scheduler.nanos();
    CompletableFuture<Void> over = scheduler.after(LONGEST_TURN);
    over.whenComplete((_, _) -> {
      long took = Math.min(scheduler.nanos() - since, LONGEST_TURN.toNanos());
      machine.worked(priority, took);
      // Even no rest takes a timer, or a line of steps that end at once would nest without bound.
      scheduler.after(restAfter(priority, took)).thenRun(() -> free(priority));
    });
    waiter.admitted().complete(() -> over.cancel(false));
  }

  private synchronized Duration restAfter(Priority priority, long tookNanos) {
    double room = machine.idleShare() - Room.reserve(priority == Priority.AWAITED);
    double fullness = Math.clamp(1 - room / IDLE_MARGIN, 0, 1);
    double crowding = Math.min((double) shards / processors, MOST_SHARDS_WEIGHED);
    long rest = (long) (tookNanos * fullness * crowding);
    long now = scheduler.nanos();
    int place = 0;
    for (Waiter next : waiting) {
      if (next.priority().get() == priority) {
        rest = Math.min(rest, (next.dueNanos() - now) / ++place - tookNanos);
      }
    }
    return Duration.ofNanos(Math.max(0, rest));
  }

  private void free(Priority priority) {
    synchronized (this) {
      taken.remove(priority);
    }
    admit();
  }
}
