package io.anabranch.branching.feed;

import io.anabranch.base.Futures;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Transport;
import io.anabranch.shard.role.ShardHost;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells a leader that has a seed whether a majority can still get it. One damaged disk can spoil
 * the copies of all its followers, since they pass the files on to each other.
 */
final class SeedSurvey implements AutoCloseable {
  /** Asks whether a replica needs another seed than this one. */
  record AskStuck(String id) implements FeedRequests.Bulk<Boolean> {}

  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final ShardHost host;
  private final Transport transport;
  private final List<NodeId> peers;
  private final Transport.Registration answering;
  private CompletableFuture<?> round = CompletableFuture.completedFuture(null);
  private volatile @Nullable String hopelessId;

  SeedSurvey(ShardHost host, Transport transport, List<NodeId> peers, Predicate<String> stuck) {
    this.host = host;
    this.transport = transport;
    this.peers = peers;
    answering =
        transport.serve(
            host.shard(),
            AskStuck.class,
            Set.of(NodeKind.BRANCH_SHARD),
            (_, ask) -> CompletableFuture.completedFuture(stuck.test(ask.id())));
  }

  /**
   * Returns what the last round of asking found, and begins the next if it is due. For the loop.
   */
  boolean hopeless(String id) {
    if (round.isDone()) {
      round = ask(id).thenCompose(_ -> host.scheduler().after(INTERVAL));
    }
    return id.equals(hopelessId);
  }

  private CompletableFuture<?> ask(String id) {
    List<CompletableFuture<Boolean>> calls =
        peers.stream()
            .map(peer -> transport.call(peer, host.shard(), new AskStuck(id), TIMEOUT))
            .toList();
    return Futures.successes(calls)
        .thenAccept(stuck -> {
          int able = 1 + Collections.frequency(stuck, false);
          hopelessId = stuck.contains(true) && 2 * able <= peers.size() + 1 ? id : null;
        });
  }

  @Override
  public void close() {
    answering.close();
  }
}
