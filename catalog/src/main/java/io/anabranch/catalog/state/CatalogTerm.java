package io.anabranch.catalog.state;

import io.anabranch.base.Scheduler;
import io.anabranch.base.Wire;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.protocol.control.HistoryId;
import io.anabranch.raft.RaftException;
import io.anabranch.raft.RaftGroup;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * One term as the catalog's leader. Once it has ended, every update and wait throws {@link
 * CallException.NotLeader}, which unwinds whatever was being driven.
 */
public final class CatalogTerm {
  private final long number;
  private final RaftGroup<Done> raft;
  private final Scheduler scheduler;
  private final Turnstile updates;
  private final AtomicLong lastNumber;
  private volatile Version version;
  private volatile boolean active = true;

  private record Version(CatalogState state, CompletableFuture<Done> superseded) {
    Version(CatalogState state) {
      this(state, new CompletableFuture<>());
    }
  }

  CatalogTerm(long number, RaftGroup<Done> raft, Scheduler scheduler, CatalogState state) {
    this.number = number;
    this.raft = raft;
    this.scheduler = scheduler;
    this.updates = new Turnstile(scheduler);
    this.lastNumber = new AtomicLong(state.lastNumber());
    this.version = new Version(state);
  }

  public boolean isActive() {
    return active;
  }

  /** Returns the committed state. Only after {@link #confirm} is it sure to be the newest. */
  public CatalogState state() {
    if (!active) {
      throw new CallException.NotLeader(null);
    }
    return version.state();
  }

  /**
   * Returns a new number without logging it. It may be stored or shown only in or after an update
   * that takes a {@linkplain Draft#nextNumber number} of its own, which is higher and is logged.
   */
  public long reserveNumber() {
    return lastNumber.incrementAndGet();
  }

  /** Gives no number up to this one. That lasts once an update has taken a number. */
  public void skipNumbersThrough(long used) {
    lastNumber.accumulateAndGet(used, Math::max);
  }

  /** Proves that no later leader exists. */
  public void confirm() {
    await(raft.readBarrier(number));
  }

  /**
   * Runs one update at a time, and returns once its edits are committed. If it throws, none is
   * made.
   */
  public <T> T decide(Function<Draft, T> decision) {
    return updates.hold(() -> {
      var draft = new Draft(state(), now(), this::reserveNumber, HistoryId.ofTerm(number));
      T result = decision.apply(draft);
      if (!draft.edits().isEmpty()) {
        await(raft.propose(number, Wire.encode(Edit.Batch.class, new Edit.Batch(draft.edits()))));
      }
      return result;
    });
  }

  public void update(Consumer<Draft> edits) {
    decide(draft -> {
      edits.accept(draft);
      return Done.DONE;
    });
  }

  /** Waits until the condition holds or the time is up, and returns the state then. */
  public CatalogState awaitUntil(Predicate<CatalogState> condition, Duration limit) {
    CompletableFuture<Void> timer = scheduler.after(limit);
    try {
      while (true) {
        CompletableFuture<Done> superseded = version.superseded();
        CatalogState state = state();
        if (timer.isDone() || condition.test(state)) {
          return state;
        }
        scheduler.await(CompletableFuture.anyOf(superseded, timer));
      }
    } finally {
      timer.cancel(false);
    }
  }

  public Instant now() {
    return Instant.ofEpochMilli(scheduler.epochMillis());
  }

  void advance(CatalogState next) {
    Version previous = version;
    version = new Version(next);
    previous.superseded().complete(Done.DONE);
  }

  void end() {
    active = false;
    version.superseded().complete(Done.DONE);
  }

  private void await(CompletableFuture<?> step) {
    try {
      scheduler.await(step);
    } catch (RaftException e) {
      throw new CallException.NotLeader(null);
    }
  }
}
