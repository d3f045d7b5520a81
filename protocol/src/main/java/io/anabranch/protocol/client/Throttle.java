package io.anabranch.protocol.client;

import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.net.CallException;
import io.anabranch.net.Request;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.sql.Sheddable;
import io.anabranch.protocol.sql.Sheddable.Stake;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a gateway's statements to one shard, and keeps that shard's trouble from spreading. Any
 * thread may use it.
 *
 * <p>A refusal costs a shard time too. So while it refuses, this sends it only a little more than
 * it takes, and refuses the rest itself. And a silent shard may tie up only a share of the memory
 * for large statements. The calls beyond it are given up early if that memory runs short.
 */
final class Throttle {
  private static final long REFUSAL_NANOS = Duration.ofMillis(500).toNanos();

  /** About one statement in so many is sent to find out whether the shard still refuses. */
  private static final double ANSWERS_PER_PROBE = 16;

  private static final int LARGE_BYTES = 64 << 10;

  /** A statement takes up to six times its size of the fifth of the heap that large ones share. */
  static final long SHARE_BYTES = Runtime.getRuntime().maxMemory() / 100;

  /** Longer than a failover, and half as long as a message waits for memory. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(5).toNanos();

  private static final Duration LOOK = Duration.ofMillis(200);

  /** Makes the request of one try. */
  interface Try<R> {
    Request<R> request(Stake stake, boolean repeated);
  }

  private final Router router;
  private final Scheduler scheduler;
  private final int shard;
  private final long shareBytes;
  private final BooleanSupplier shortOfMemory;
  private int inFlight;
  private long largeBytes;
  private double window;
  private long refusedAt;
  private long silentSince;
  private long endedAt;

  Throttle(
      Router router,
      Scheduler scheduler,
      int shard,
      long shareBytes,
      BooleanSupplier shortOfMemory) {
    this.shortOfMemory = shortOfMemory;
    this.shareBytes = shareBytes;
    this.router = router;
    this.scheduler = scheduler;
    this.shard = shard;
    refusedAt = scheduler.nanos() - REFUSAL_NANOS;
    endedAt = scheduler.nanos() - SILENCE_NANOS;
  }

  /** Calls as {@link Router#callWith} does. Only production's first tries can be refused. */
  <R> CompletableFuture<R> send(
      Statement statement, Stake offered, Try<R> each, BooleanSupplier withdrawn) {
    Stake stake = statement.database().equals(DatabaseId.PRODUCTION) ? offered : Stake.HERE;
    if (!enter(stake)) {
      return CompletableFuture.failedFuture(Sheddable.saturated(shard));
    }
    long size = statement.arguments().bytes();
    long bytes = size > LARGE_BYTES && router.shardCount() > 1 ? size : 0;
    boolean beyondShare = bytes > 0 && !fitsShare(bytes);
    var givenUp = new AtomicBoolean();
    CompletableFuture<R> call =
        router.callWith(
            shard,
            repeated -> each.request(repeated ? Stake.HERE : stake, repeated),
            Router.PATIENCE,
            () -> givenUp.get() || withdrawn.getAsBoolean());
    call.whenComplete((_, failure) -> leave(bytes, failure));
    if (beyondShare) {
      watch(call, givenUp);
    }
    return call;
  }

  private synchronized boolean enter(Stake stake) {
    long now = scheduler.nanos();
    if (stake == Stake.NONE && now - refusedAt < REFUSAL_NANOS && inFlight >= window) {
      return false;
    }
    if (inFlight++ == 0 && now - endedAt > LOOK.toNanos()) {
      silentSince = now;
    }
    return true;
  }

  private synchronized boolean fitsShare(long bytes) {
    largeBytes += bytes;
    return largeBytes == bytes || largeBytes <= shareBytes;
  }

  private synchronized void leave(long bytes, @Nullable Throwable failure) {
    inFlight--;
    largeBytes -= bytes;
    endedAt = scheduler.nanos();
    if (failure == null) {
      silentSince = endedAt;
      window += 1 / ANSWERS_PER_PROBE;
    } else if (Sheddable.isSaturated(Futures.cause(failure))) {
      refusedAt = endedAt;
      window = Math.max(1, inFlight);
    }
  }

  private synchronized boolean isSilent() {
    return scheduler.nanos() - silentSince > SILENCE_NANOS;
  }

  /** The router itself ends a withdrawn call that cannot have arrived, with the plainer error. */
  private void watch(CompletableFuture<?> call, AtomicBoolean givenUp) {
    CompletableFuture<Void> timer = scheduler.after(LOOK);
    call.whenComplete((_, _) -> timer.cancel(false));
    timer.thenRun(() -> {
      if (givenUp.getAndSet(isSilent() && shortOfMemory.getAsBoolean())) {
        call.completeExceptionally(
            new CallException.OutcomeUnknown(
                "shard " + shard + " does not answer, and others need the statement's memory"));
      } else {
        watch(call, givenUp);
      }
    });
  }
}
