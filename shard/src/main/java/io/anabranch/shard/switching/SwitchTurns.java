package io.anabranch.shard.switching;

import io.anabranch.base.budget.Priority;
import io.anabranch.base.budget.Turns;
import io.anabranch.net.Request;
import io.anabranch.protocol.SwitchRequests.Progress;
import io.anabranch.shard.term.Term;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Has the catalog's costly requests wait for the node's {@link Turns}, as all shards get them. */
final class SwitchTurns {
  /** The catalog waits a little longer than this before it takes the shard for lost. */
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  private final Term term;
  private final Map<Request<Progress>, CompletableFuture<Progress>> waiting = new HashMap<>();

  SwitchTurns(Term term) {
    this.term = term;
  }

  /** A request that is repeated while it waits gets the same answer, and no second turn. */
  CompletableFuture<Progress> take(
      Request<Progress> request, Supplier<CompletableFuture<Progress>> step) {
    CompletableFuture<Progress> answer = waiting.get(request);
    if (answer == null) {
      Turns turns = term.shard().scheduler().budget().turns();
      answer =
          term.onLoop(turns.take(() -> Priority.AWAITED, PATIENCE, () -> start(request, step)));
      waiting.put(request, answer);
    }
    return answer;
  }

  private CompletableFuture<Progress> start(
      Request<Progress> request, Supplier<CompletableFuture<Progress>> step) {
    return term.onLoop(CompletableFuture.completedFuture(request))
        .thenCompose(_ -> {
          waiting.remove(request);
          return step.get();
        });
  }
}
