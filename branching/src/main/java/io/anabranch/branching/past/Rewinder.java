package io.anabranch.branching.past;

import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.Hold;
import io.anabranch.branching.feed.MirrorHost;
import io.anabranch.branching.feed.ProductionLink;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.BranchRequests.Rewinding;
import io.anabranch.protocol.BranchRequests.Rewinding.State;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.store.FreezeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes branches back in time, one after another, for one term. It belongs to the loop. */
public final class Rewinder {
  private static final Logger LOG = LoggerFactory.getLogger(Rewinder.class);

  private record Started(DatabaseId branch, Journey journey, CompletableFuture<Done> end) {}

  private final MirrorHost host;
  private final ProductionLink production;
  private final Map<FreezeId, Started> started = new HashMap<>();
  private boolean stopped;

  public Rewinder(MirrorHost host, ProductionLink production) {
    this.host = host;
    this.production = production;
  }

  public CompletableFuture<Rewinding> serve(BranchRequests.Rewind order) {
    started
        .entrySet()
        .removeIf(entry ->
            entry.getValue().end().isDone()
                && !host.data().isPausedIn(entry.getValue().branch(), entry.getKey()));
    holdOf(order)
        .filter(hold -> hold.past() == null && !started.containsKey(hold.freeze()) && isIdle())
        .ifPresent(hold -> start(order, hold));
    return host.waiters()
        .until(this::isIdle, Duration.ofMillis(order.waitMillis()))
        .thenApply(
            _ -> holdOf(order).map(this::report).orElse(new Rewinding(State.INTERRUPTED, 0, 0)));
  }

  private Optional<Hold> holdOf(BranchRequests.Rewind order) {
    return Optional.ofNullable(host.data().branch(order.branch()))
        .filter(branch -> branch.paused() && branch.cutId() == order.cutId())
        .map(Branch::hold);
  }

  private boolean isIdle() {
    return started.values().stream().allMatch(other -> other.end().isDone());
  }

  private void start(BranchRequests.Rewind order, Hold hold) {
    var journey = new Journey(host, production, order, hold, () -> !stopped);
    CompletableFuture<Done> end = host.scheduler().spawn("rewind", journey::run);
    started.put(hold.freeze(), new Started(order.branch(), journey, end));
    var _ = end.whenCompleteAsync((_, _) -> host.waiters().check(), host.shard().loop());
  }

  private Rewinding report(Hold hold) {
    Started own = started.get(hold.freeze());
    State state;
    if (hold.past() != null && hold.past().reached()) {
      state = State.ARRIVED;
    } else if (own == null) {
      state = hold.past() == null ? State.UNDER_WAY : State.INTERRUPTED;
    } else {
      state = own.end().isDone() ? failureOf(own) : State.UNDER_WAY;
    }
    return own == null ? new Rewinding(state, 0, 0) : own.journey().report(state);
  }

  private State failureOf(Started ended) {
    try {
      Futures.join(ended.end());
    } catch (CallException | CancellationException _) {
      // The catalog starts it again.
    } catch (SqlException e) {
      throw e;
    } catch (RuntimeException e) {
      LOG.error("Shard {} could not take a branch back", host.shard().shard(), e);
      throw new SqlException(SqlState.INTERNAL_ERROR, "a branch shard had an internal error");
    }
    return State.INTERRUPTED;
  }

  public void stop() {
    stopped = true;
  }
}
