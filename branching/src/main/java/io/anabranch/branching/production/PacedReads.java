package io.anabranch.branching.production;

import io.anabranch.base.Scheduler;
import io.anabranch.base.budget.Cost;
import io.anabranch.base.budget.Priority;
import io.anabranch.net.CallException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Runs the reads that a branch node asks for one at a time, and only as fast as the machine's own
 * writes leave room for. Any thread.
 */
final class PacedReads {
  private static final int MOST_WAITING = 64;

  /** A read that finds little has still paid for its seeks. */
  private static final int LEAST_BYTES_CHARGED = 64 << 10;

  private final Scheduler scheduler;
  private final Semaphore places = new Semaphore(MOST_WAITING);
  private CompletableFuture<?> last = CompletableFuture.completedFuture(null);

  PacedReads(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Queues a read that blocks, or refuses it at once if too many are waiting. */
  synchronized <R> CompletableFuture<R> run(Supplier<R> read, ToLongFunction<R> bytesRead) {
    if (!places.tryAcquire()) {
      throw new CallException.NotDelivered("too many reads by the branch cluster are waiting");
    }
    CompletableFuture<R> result = last.thenCompose(_ -> scheduler.offload(read));
    last =
        result
            .handle((value, _) -> value == null ? 0 : bytesRead.applyAsLong(value))
            .thenCompose(this::rest)
            .thenRun(places::release);
    return result;
  }

  private CompletableFuture<?> rest(long bytes) {
    return scheduler
        .budget()
        .admit(Priority.AWAITED, Cost.COPY, Math.max(bytes, LEAST_BYTES_CHARGED));
  }
}
