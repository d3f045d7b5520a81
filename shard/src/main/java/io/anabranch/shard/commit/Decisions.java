package io.anabranch.shard.commit;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Futures;
import io.anabranch.net.Mark;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.ShardState.Decision;
import io.anabranch.shard.term.PeerRequests.ListPrepared;
import io.anabranch.shard.term.PeerRequests.PreparedIds;
import io.anabranch.shard.term.ShardTerm;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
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

  private final ShardTerm term;
  private boolean sweeping;
  private long ticks;

  public Decisions(ShardTerm term) {
    this.term = term;
  }

  public CompletableFuture<PreparedIds> listPrepared(ListPrepared request) {
    term.agreement().requireCompared(request.from());
    return term.confirm()
        .thenApply(_ ->
            new PreparedIds(
                ImmutableSet.copyOf(term.state().prepared().all().keySet()),
                term.state().shared().marksOf(term.shard().shard()),
                term.agreement().refusals().keySet()));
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
    var answers = new HashMap<Integer, PreparedIds>();
    List<CompletableFuture<Void>> calls =
        decisions.values().stream()
            .flatMap(decision -> decision.others().stream())
            .distinct()
            .map(shard ->
                term.call(shard, new ListPrepared(term.shard().shard()), PATIENCE)
                    .thenAccept(ids -> answers.put(shard, ids)))
            .toList();
    return Futures.successes(calls)
        .thenCompose(_ -> {
          decisions
              .entrySet()
              .removeIf(entry ->
                  entry.getValue().others().stream()
                      .map(answers::get)
                      .anyMatch(answer ->
                          answer == null
                              || answer.transactions().contains(entry.getKey())
                              || answer.refused().contains(databaseOf(entry.getValue()))));
          Failpoints.reach("commit.forgetting");
          witnessConclusions(decisions.values(), answers);
          for (List<TransactionId> ids : Iterables.partition(decisions.keySet(), MOST_PER_ENTRY)) {
            term.propose(new ShardCommand.Forget(ids, 0));
          }
          return term.settled();
        });
  }

  /** A shard that came back prepared for one of these would take it for aborted. */
  private void witnessConclusions(
      Collection<Decision> decisions, Map<Integer, PreparedIds> answers) {
    var concluded = new LinkedHashMap<DatabaseId, Map<Integer, Mark>>();
    for (Decision decision : decisions) {
      DatabaseId database = databaseOf(decision);
      Map<Integer, Mark> marks = concluded.computeIfAbsent(database, _ -> new TreeMap<>());
      for (int shard : decision.others()) {
        marks.put(
            shard,
            Objects.requireNonNull(answers.get(shard))
                .concluded()
                .getOrDefault(database, Mark.START));
      }
    }
    concluded.forEach(term.agreement()::witness);
  }

  private static DatabaseId databaseOf(Decision decision) {
    return Objects.requireNonNullElse(decision.database(), DatabaseId.PRODUCTION);
  }
}
