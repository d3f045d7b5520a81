package io.anabranch.protocol.client;

import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.base.version.VersionGate;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.protocol.sql.StampRequests.StampRose;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a cluster's other gateways of a commit's stamp before the commit is acknowledged, so that
 * no commit which begins afterwards gets a lower one. A query's fence reaches its shards at
 * different times, and the query could otherwise see the later commit alone. Only reads raise
 * stamps, so most commits have no news. Any thread.
 */
final class StampNews {
  /** A message is given up after so many times what a commit waits for it. */
  private static final int PATIENCE_IN_WAITS = 20;

  private static final Duration BEFORE_RETRY = Duration.ofSeconds(1);

  /** Another gateway. One message is under way at a time, and the next has the highest stamp. */
  private final class Peer {
    private final NodeId id;
    private long known;
    private long wanted;
    private long sent;
    private boolean silent;
    private @Nullable CompletableFuture<Done> underWay;
    private CompletableFuture<Done> next = new CompletableFuture<>();

    Peer(NodeId id) {
      this.id = id;
    }

    /** Returns what to wait for, or null if nothing. */
    synchronized @Nullable CompletableFuture<Done> tell(long stamp) {
      if (stamp <= known) {
        return null;
      }
      wanted = Math.max(wanted, stamp);
      if (underWay == null) {
        send();
      }
      return silent || underWay == null ? null : stamp <= sent ? underWay : next;
    }

    synchronized boolean knows(long stamp) {
      return stamp <= known;
    }

    synchronized void noteLate(long stamp) {
      silent |= known < stamp;
    }

    private void send() {
      CompletableFuture<Done> round = next;
      next = new CompletableFuture<>();
      underWay = round;
      sent = wanted;
      transport
          .call(
              id,
              Topology.NODE_GROUP,
              new StampRose(sent),
              gateways.longestWait().multipliedBy(PATIENCE_IN_WAITS))
          .whenComplete((_, failure) -> {
            if (failure == null) {
              answered();
            } else {
              failed();
            }
            round.complete(Done.DONE);
          });
    }

    private synchronized void answered() {
      known = sent;
      silent = false;
      underWay = null;
      if (wanted > known) {
        send();
      }
    }

    private synchronized void failed() {
      silent = true;
      next.complete(Done.DONE);
      next = new CompletableFuture<>();
      scheduler.after(BEFORE_RETRY).thenRun(this::rested);
    }

    /** The next commit tries again. */
    private synchronized void rested() {
      underWay = null;
    }
  }

  private final Transport transport;
  private final Scheduler scheduler;
  private final Gateways gateways;
  private final Map<NodeId, Peer> peers = new ConcurrentHashMap<>();

  /** Every gateway knows this stamp. */
  private volatile long spread;

  StampNews(Transport transport, Scheduler scheduler, Gateways gateways) {
    this.transport = transport;
    this.scheduler = scheduler;
    this.gateways = gateways;
  }

  Transport.Registration hear(LongConsumer listener) {
    return transport.serve(
        Topology.NODE_GROUP,
        StampRose.class,
        Set.of(transport.kind()),
        (_, news) -> {
          listener.accept(news.stamp());
          return CompletableFuture.completedFuture(Done.DONE);
        });
  }

  /** Returns once the gateways that answer know the stamp. */
  void tellAll(long stamp) {
    if (stamp <= spread || !VersionGate.allows(6)) {
      return;
    }
    List<Peer> others =
        gateways.all().get().stream()
            .filter(id -> !id.equals(transport.self()))
            .map(id -> peers.computeIfAbsent(id, Peer::new))
            .toList();
    List<CompletableFuture<Done>> answers =
        others.stream().flatMap(peer -> Stream.ofNullable(peer.tell(stamp))).toList();
    if (!answers.isEmpty()) {
      CompletableFuture<Void> timer = scheduler.after(gateways.longestWait());
      scheduler.await(CompletableFuture.anyOf(Futures.successes(answers), timer));
      timer.cancel(false);
      others.forEach(peer -> peer.noteLate(stamp));
    }
    if (others.stream().allMatch(peer -> peer.knows(stamp))) {
      spread = stamp;
    }
  }
}
