package io.anabranch.branching.seed;

import io.anabranch.base.Futures;
import io.anabranch.net.NodeId;
import io.anabranch.net.Request;
import io.anabranch.net.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The other replicas of a branch shard. Any thread. */
final class SeedPeers {
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  /** A witness reads its whole log. */
  private static final Duration TESTIMONY_TIMEOUT = Duration.ofMinutes(2);

  private final Transport transport;
  private final int shard;
  private final Supplier<List<NodeId>> voters;

  SeedPeers(Transport transport, int shard, Supplier<List<NodeId>> voters) {
    this.transport = transport;
    this.shard = shard;
    this.voters = voters;
  }

  List<NodeId> all() {
    return voters.get().stream().filter(this::isOther).toList();
  }

  /** Returns those whose turn to copy comes before this replica's. A learner's comes last. */
  List<NodeId> before() {
    return voters.get().stream().takeWhile(this::isOther).toList();
  }

  /** Returns whether this replica and so many others are a majority. */
  boolean isMajorityWith(long count) {
    return 2 * (count + 1) > all().size() + 1;
  }

  private boolean isOther(NodeId replica) {
    return !replica.equals(transport.self());
  }

  /** Counts those of some peers whose logs prove that a seed was not secured. */
  CompletableFuture<Long> countWitnesses(Collection<NodeId> asked, long generation) {
    var request = new SeedRequests.Testify(generation);
    return Futures.successes(
            asked.stream()
                .map(peer -> transport.call(peer, shard, request, TESTIMONY_TIMEOUT))
                .toList())
        .thenApply(answers -> answers.stream().filter(Boolean::booleanValue).count());
  }

  /** Returns the answers that come in time. */
  CompletableFuture<Map<NodeId, SeedRequests.Answer>> ask(Request<SeedRequests.Answer> request) {
    return Futures.successes(
            all().stream()
                .map(peer ->
                    transport
                        .call(peer, shard, request, TIMEOUT)
                        .thenApply(answer -> Map.entry(peer, answer)))
                .toList())
        .thenApply(entries -> {
          Map<NodeId, SeedRequests.Answer> answers = new LinkedHashMap<>();
          entries.forEach(entry -> answers.put(entry.getKey(), entry.getValue()));
          return answers;
        });
  }
}
