package io.anabranch.shard.commit;

import com.google.common.collect.Iterables;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Futures;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.ShardState.Decision;
import io.anabranch.shard.term.PeerRequests.ListPrepared;
import io.anabranch.shard.term.PeerRequests.PreparedIds;
import io.anabranch.shard.term.Term;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Forgets that a transaction committed, once none of its other shards is still prepared for it. One
 * that asked any later would take the missing record for an abort. A single question to each shard
 * covers all the commits since the last.
 */
public final class Decisions {
  private static final int SWEEP_TICKS = 20;
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** Keeps the entries small, should a long silence have let many gather. */
  private static final int MOST_PER_ENTRY = 1000;

  private final Term term;
  private boolean sweeping;
  private long ticks;

  public Decisions(Term term) {
    this.term = term;
  }

  public CompletableFuture<PreparedIds> listPrepared() {
    return term.confirm()
        .thenApply(_ -> new PreparedIds(List.copyOf(term.state().prepared().all().keySet())));
  }

  public void tick() {
    if (++ticks % SWEEP_TICKS == 0 && !sweeping && !term.state().decisions().all().isEmpty()) {
      sweeping = true;
      sweep().whenComplete((_, _) -> sweeping = false);
    }
  }

  private CompletableFuture<Void> sweep() {
    // Only these are known to have had all their votes before the shards are asked.
    Map<TransactionId, Decision> decisions = new LinkedHashMap<>(term.state().decisions().all());
    var preparedOn = new HashMap<Integer, Set<TransactionId>>();
    List<CompletableFuture<Void>> calls =
        decisions.values().stream()
            .flatMap(decision -> decision.others().stream())
            .distinct()
            .map(shard ->
                term.call(shard, new ListPrepared(), PATIENCE)
                    .thenAccept(ids -> preparedOn.put(shard, Set.copyOf(ids.transactions()))))
            .toList();
    return Futures.successes(calls)
        .thenCompose(_ -> {
          decisions
              .entrySet()
              .removeIf(entry ->
                  entry.getValue().others().stream()
                      .map(preparedOn::get)
                      .anyMatch(prepared -> prepared == null || prepared.contains(entry.getKey())));
          Failpoints.reach("commit.forgetting");
          for (List<TransactionId> ids : Iterables.partition(decisions.keySet(), MOST_PER_ENTRY)) {
            term.propose(new ShardCommand.Forget(ids, 0));
          }
          return term.settled();
        });
  }
}
