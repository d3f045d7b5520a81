package io.anabranch.shard.txn;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import io.anabranch.base.Futures;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.shard.term.PeerRequests.Waits;
import io.anabranch.shard.term.PeerRequests.WaitsFor;
import io.anabranch.shard.term.ShardTerm;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Finds cycles of waits that span shards, or the several transactions of a connection with advisory
 * locks. A shard with a long wait asks every shard twice, and trusts only the waits that both
 * answers hold, since those stood at one instant. Each cycle's greatest transaction is failed, by
 * the shard on which it waits, so a cycle has one victim.
 */
public final class Deadlocks {
  private static final int SURVEY_TICKS = 2;
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final ShardTerm term;
  private final Transactions transactions;
  private Set<WaitsFor> lastSeen = Set.of();
  private boolean surveying;
  private long ticks;

  public Deadlocks(ShardTerm term, Transactions transactions) {
    this.term = term;
    this.transactions = transactions;
  }

  public Waits waits() {
    return new Waits(transactions.locks().waits());
  }

  public void tick() {
    if (++ticks % SURVEY_TICKS != 0 || surveying || !anyLongWait()) {
      return;
    }
    surveying = true;
    survey()
        .thenCompose(first ->
            victims(first).isEmpty()
                ? CompletableFuture.completedFuture(Set.<WaitsFor>of())
                : survey().thenApply(second -> Sets.intersection(first, second)))
        .thenAccept(lasting -> {
          surveying = false;
          victims(lasting)
              .forEach(victim -> transactions.stopStatement(victim, LockTable.deadlock()));
        });
  }

  private boolean anyLongWait() {
    Set<WaitsFor> earlier = lastSeen;
    lastSeen = new HashSet<>(transactions.locks().waits());
    return !Collections.disjoint(earlier, lastSeen);
  }

  /** A shard that does not answer has no leader, and so no waits. */
  private CompletableFuture<Set<WaitsFor>> survey() {
    return Futures.successes(
            IntStream.range(0, term.shard().router().shardCount())
                .mapToObj(shard -> term.call(shard, new PeerRequests.ListWaits(), PATIENCE))
                .toList())
        .thenApply(answers ->
            answers.stream()
                .flatMap(waits -> waits.edges().stream())
                .collect(ImmutableSet.toImmutableSet()));
  }

  private List<ShardTransaction> victims(Set<WaitsFor> edges) {
    ListMultimap<TransactionId, TransactionId> holders = ArrayListMultimap.create();
    var waitingSibling = new HashMap<TransactionId, TransactionId>();
    edges.forEach(edge -> edge.siblings().forEach(idle -> waitingSibling.put(idle, edge.waiter())));
    // Whoever waits for an idle transaction waits for the statement that keeps its connection busy.
    UnaryOperator<TransactionId> busy = holder -> waitingSibling.getOrDefault(holder, holder);
    edges.forEach(edge -> holders.put(edge.waiter(), busy.apply(edge.holder())));
    return transactions.locks().waits().stream()
        .filter(edge ->
            edges.contains(edge) && closesCycle(edge.waiter(), busy.apply(edge.holder()), holders))
        .map(edge -> Objects.requireNonNull(transactions.find(edge.waiter())))
        .toList();
  }

  /** Returns whether the wait leads back to its waiter through lesser transactions only. */
  private static boolean closesCycle(
      TransactionId waiter,
      TransactionId holder,
      ListMultimap<TransactionId, TransactionId> holders) {
    var seen = new HashSet<TransactionId>();
    var frontier = new ArrayDeque<>(List.of(holder));
    while (!frontier.isEmpty()) {
      TransactionId reached = frontier.remove();
      if (reached.equals(waiter)) {
        return true;
      }
      if (reached.compareTo(waiter) < 0 && seen.add(reached)) {
        frontier.addAll(holders.get(reached));
      }
    }
    return false;
  }
}
