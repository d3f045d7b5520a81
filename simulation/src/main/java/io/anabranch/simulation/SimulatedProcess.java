package io.anabranch.simulation;

import io.anabranch.base.Futures;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.budget.Budget;
import io.anabranch.base.budget.Unused;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One life of a node: a scheduler in virtual time, which can be paused and crashed. */
public final class SimulatedProcess implements Scheduler {
  private static final long EPOCH_MILLIS = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();
  private static final Duration QUICK = Duration.ofNanos(2_000);
  private static final Duration SLOW = Duration.ofMillis(2);
  private static final Duration STALL = Duration.ofMillis(600);

  /** Unwinds code whose process has just crashed under it. */
  static final class Crashed extends Error {
    Crashed() {
      super(null, null, false, false);
    }
  }

  private final World world;
  private final String name;
  private final long clockSkewNanos;
  private final List<Runnable> heldByPause = new ArrayList<>();
  private final List<Runnable> onCrash = new ArrayList<>();
  private Consumer<String> failpoints = _ -> {};
  private @Nullable Fiber fiber;
  private int processors = 2;
  private @Nullable Budget budget;
  private double stallChance;
  private long diskDelayNanos;
  private long backlogNanos;
  private long shardTaskNanos;
  private long nextOffloadNanos;
  private Duration slowestRead = SLOW;
  private boolean alive = true;
  private int pauses;

  public SimulatedProcess(World world, String name) {
    this.world = world;
    this.name = name;
    clockSkewNanos = world.random().nextLong(Duration.ofSeconds(5).toNanos());
  }

  public boolean alive() {
    return alive;
  }

  /**
   * Nothing of the process runs again. Called from within it, the current task has no more effect.
   */
  public void crash() {
    if (alive) {
      alive = false;
      world.trace(() -> name + " ends");
      onCrash.forEach(Runnable::run);
    }
  }

  public void onCrash(Runnable action) {
    onCrash.add(action);
  }

  /** Sets what hears of each failpoint that this process reaches. */
  public void onFailpoint(Consumer<String> listener) {
    failpoints = listener;
  }

  void reach(String failpoint) {
    if (alive) {
      failpoints.accept(failpoint);
    }
  }

  public void pause(Duration length) {
    pauses++;
    world.after(
        length,
        () -> {
          pauses--;
          var held = List.copyOf(heldByPause);
          heldByPause.clear();
          held.forEach(this::run);
        });
  }

  /** Sets how often one loop or task stands still for long, as on a slow disk. */
  public void stallWithChance(double chance) {
    stallChance = chance;
  }

  /** Sets how much longer each task takes on the loop that writes a Raft log. */
  public void slowDisk(Duration delay) {
    diskDelayNanos = delay.toNanos();
  }

  /**
   * Sets how long each task but a timer waits on the loop named "machine", as behind a queue of
   * requests.
   */
  public void backlog(Duration wait) {
    backlogNanos = wait.toNanos();
  }

  /** Sets how long each task but a timer occupies a shard's loop, which bounds what it can do. */
  public void costShardTasks(Duration cost) {
    shardTaskNanos = cost.toNanos();
  }

  /** Runs a task as this process: now, when its pause ends, or never if it has crashed. */
  void run(Runnable task) {
    if (alive && pauses > 0) {
      heldByPause.add(task);
    } else if (alive) {
      world.running = this;
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        if (alive) {
          world.fail(e);
        }
      } finally {
        world.running = null;
      }
    }
  }

  private long soon() {
    return world.nanos() + world.between(QUICK, world.chance(stallChance) ? STALL : SLOW).toNanos();
  }

  private void runAt(long nanos, Runnable task) {
    if (alive) {
      world.at(nanos, () -> run(task));
    }
  }

  @Override
  public long nanos() {
    return world.nanos() + clockSkewNanos;
  }

  @Override
  public long epochMillis() {
    return EPOCH_MILLIS + Duration.ofNanos(nanos()).toMillis();
  }

  @Override
  public RandomGenerator random() {
    return world.random();
  }

  /** Sizes its machine, before anything asks for its budget. */
  public void processors(int count) {
    processors = count;
  }

  @Override
  public Budget budget() {
    if (budget == null) {
      budget =
          Budget.start(
              this,
              processors,
              () -> new Unused(world.random().nextDouble(), 0),
              world::countedBytes);
    }
    return budget;
  }

  @Override
  public Loop loop(String loopName) {
    return new SimulatedLoop(loopName);
  }

  @Override
  public <T> CompletableFuture<T> spawn(String taskName, Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, body -> resumeSoon(new Fiber(body)));
  }

  /** Spawns a task that nobody waits for, and whose failure fails the run. */
  public void launch(String taskName, Runnable task) {
    spawn(
            taskName,
            () -> {
              task.run();
              return true;
            })
        .exceptionally(failure -> {
          if (alive) {
            world.fail(Futures.cause(failure));
          }
          return false;
        });
  }

  private void resumeSoon(Fiber next) {
    runAt(
        soon(),
        () -> {
          fiber = next;
          try {
            next.resume();
          } finally {
            fiber = null;
          }
        });
  }

  @Override
  public <T> CompletableFuture<T> offload(Supplier<T> task) {
    long delay = nextOffloadNanos;
    nextOffloadNanos = 0;
    return CompletableFuture.supplyAsync(task, body -> runAt(soon() + delay, body));
  }

  @Override
  public <T> CompletableFuture<T> offloadRead(Supplier<T> task) {
    if (slowestRead.equals(SLOW)) {
      return offload(task);
    }
    // It may read at any point of its time, and so before a commit that its end follows.
    return after(halfARead())
        .thenCompose(_ -> offload(task))
        .thenCompose(result -> after(halfARead()).thenApply(_ -> result));
  }

  private Duration halfARead() {
    return world.between(slowestRead.dividedBy(100), slowestRead.dividedBy(2));
  }

  /**
   * Lets each read off a loop take from a fiftieth of this to all of it, so that they overtake each
   * other.
   */
  public void slowReads(Duration longest) {
    slowestRead = longest;
  }

  /** Makes the next task that is offloaded take this much longer. */
  public void delayNextOffload(Duration delay) {
    nextOffloadNanos = delay.toNanos();
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    if (!future.isDone()) {
      Fiber waiting = fiber;
      if (waiting == null) {
        var blocked = new AssertionError(name + " waits outside a spawned task");
        world.fail(blocked);
        throw blocked;
      }
      future.whenComplete((_, _) -> resumeSoon(waiting));
      Fiber.suspend();
    }
    return Futures.join(future);
  }

  @Override
  public CompletableFuture<Void> after(Duration delay) {
    var due = new CompletableFuture<Void>();
    runAt(soon() + Math.max(0, delay.toNanos()), () -> due.complete(null));
    return due;
  }

  @Override
  public String toString() {
    return name;
  }

  private final class SimulatedLoop implements Loop {
    private final boolean writesLog;
    private final boolean runsMachine;
    private final boolean runsShard;
    private long busyUntil;
    private int unfinished;
    private boolean current;
    private boolean closed;

    SimulatedLoop(String name) {
      writesLog = name.startsWith("raft-disk");
      runsShard = name.startsWith("shard-");
      runsMachine = name.equals("machine");
    }

    @Override
    public void execute(Runnable task) {
      if (runsMachine && backlogNanos > 0) {
        runAt(world.nanos() + backlogNanos, () -> enqueue(0, task));
      } else if (runsShard && shardTaskNanos > 0) {
        busyUntil = Math.max(busyUntil, world.nanos()) + shardTaskNanos;
        enqueue(0, task);
      } else {
        enqueue(writesLog ? diskDelayNanos : 0, task);
      }
    }

    private void enqueue(long waitNanos, Runnable task) {
      if (!closed) {
        busyUntil = Math.max(busyUntil, soon() + waitNanos);
        unfinished++;
        runAt(busyUntil, () -> finish(task));
      }
    }

    @Override
    public void executeBrief(Runnable task) {
      if (!closed
          && unfinished == 0
          && backlogNanos == 0
          && shardTaskNanos == 0
          && fiber == null
          && world.random().nextBoolean()) {
        unfinished++;
        finish(task);
      } else {
        execute(task);
      }
    }

    @Override
    public boolean blocked() {
      return !(runsShard && shardTaskNanos > 0) && busyUntil - world.nanos() > SLOW.toNanos();
    }

    @Override
    public boolean isCurrent() {
      return current;
    }

    private void finish(Runnable task) {
      current = true;
      task.run();
      current = false;
      unfinished--;
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      var cancelled = new AtomicBoolean();
      runAt(
          world.nanos() + Math.max(0, delay.toNanos()),
          () -> {
            if (!cancelled.get()) {
              enqueue(
                  writesLog ? diskDelayNanos : 0,
                  () -> {
                    if (!cancelled.get() && !closed) {
                      task.run();
                    }
                  });
            }
          });
      return () -> cancelled.set(true);
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
