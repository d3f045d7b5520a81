package io.anabranch.base;

import com.google.common.base.Preconditions;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets only a few threads at a time work on large values. Such work takes many times a value's size
 * in heap, so without turns a node's need would grow with its shards, clients and processors.
 *
 * <p>Work starts without a turn, and waits for one when it first meets or makes something large. It
 * keeps the turn to its end, so it must not wait for other work of the same kind.
 */
public final class LargeWork {
  /** Nothing smaller needs a turn. */
  private static final int LEAST_BYTES = 256 << 10;

  private static final ThreadLocal<Turn> TURNS = ThreadLocal.withInitial(Turn::new);

  private static final class Turn {
    @Nullable LargeWork work;
    boolean taken;
    boolean onlySmall;
  }

  private static final class TooLarge extends RuntimeException {
    TooLarge() {
      super(null, null, false, false);
    }
  }

  private final int largeBytes;
  private final Semaphore turns;

  /** Makes one turn for each so many bytes of the heap, and at least one. */
  public LargeWork(int largeBytes, long heapPerTurn) {
    Preconditions.checkArgument(largeBytes >= LEAST_BYTES);
    this.largeBytes = largeBytes;
    this.turns =
        new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() / heapPerTurn, 1, 1024), true);
  }

  /** Runs work on this thread. Inside other work it is a part of that. */
  public <T> T run(Supplier<T> work) {
    Turn turn = TURNS.get();
    if (turn.work != null) {
      return work.get();
    }
    turn.work = this;
    try {
      return work.get();
    } finally {
      turn.work = null;
      if (turn.taken) {
        turn.taken = false;
        turns.release();
      }
    }
  }

  /** Runs work that changes nothing, or gives it up and returns null where it would need a turn. */
  public <T> @Nullable T runIfSmall(Supplier<T> work) {
    Turn turn = TURNS.get();
    turn.onlySmall = true;
    try {
      return run(work);
    } catch (TooLarge _) {
      return null;
    } finally {
      turn.onlySmall = false;
    }
  }

  /** Waits for a turn, if this thread is in {@link #run} and is about to handle something large. */
  public static void expect(long bytes) {
    if (bytes < LEAST_BYTES) {
      return;
    }
    Turn turn = TURNS.get();
    if (turn.work != null && !turn.taken && bytes >= turn.work.largeBytes) {
      if (turn.onlySmall) {
        throw new TooLarge();
      }
      turn.work.turns.acquireUninterruptibly();
      turn.taken = true;
    }
  }
}
