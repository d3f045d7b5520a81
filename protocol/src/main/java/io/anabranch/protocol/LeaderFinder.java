package io.anabranch.protocol;

import io.anabranch.net.Lane;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Relay;
import io.anabranch.net.Request;
import io.anabranch.net.Transport;
import io.anabranch.net.Witness;
import io.anabranch.protocol.ShardRequests.Locate;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds out for a {@link Route} which replica leads, and by which way that one can be reached. */
final class LeaderFinder {
  /** A leader, and the replica that passes requests on to it if the link to it is cut. */
  record Way(NodeId leader, @Nullable NodeId via) {}

  /** Hears of findings, on any thread. */
  interface Listener {
    void leads(NodeId replica, long term);

    /** The first way gave no answer, and the second did. */
    void detour(Way silent, Way open);
  }

  private static final Duration LOCATE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration KNOCK_TIMEOUT = Duration.ofMillis(250);

  /** The first use of another way waits for handshakes. */
  private static final Duration DETOUR_TIMEOUT = Duration.ofSeconds(1);

  private final Transport transport;
  private final int shard;
  private final Supplier<List<NodeId>> replicas;
  private final Listener listener;
  private final Relay.Knock knock;
  private final Set<NodeId> asked = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean knocking = new AtomicBoolean();

  LeaderFinder(Transport transport, int shard, Supplier<List<NodeId>> replicas, Listener listener) {
    this.transport = transport;
    this.shard = shard;
    this.replicas = replicas;
    this.listener = listener;
    // Shards send each other only small requests, and keep just that lane connected.
    knock =
        new Relay.Knock(
            transport.kind() == NodeKind.PRODUCTION_SHARD ? Lane.FOREGROUND : Lane.CONTROL);
  }

  <R> CompletableFuture<R> send(
      Way way, Request<R> request, Duration timeout, @Nullable Witness witness) {
    return way.via() == null
        ? transport.call(way.leader(), shard, request, timeout, witness)
        : Relay.call(transport, way.via(), way.leader(), shard, request, timeout, witness);
  }

  /** Has a question waiting at each replica but one, which it answers the moment that it leads. */
  void survey(@Nullable NodeId except) {
    for (NodeId replica : replicas.get()) {
      if (!replica.equals(except) && asked.add(replica)) {
        transport
            .call(replica, shard, new Locate(), LOCATE_TIMEOUT)
            .whenComplete((standing, failure) -> {
              asked.remove(replica);
              if (failure == null && standing.leading()) {
                listener.leads(replica, standing.term());
              }
            });
      }
    }
  }

  /** Tells a leader that is slow from one that cannot be reached, and then tries the other ways. */
  void check(Way way) {
    if (knocking.compareAndSet(false, true)) {
      send(way, knock, KNOCK_TIMEOUT, null)
          .whenComplete((_, failure) -> {
            knocking.set(false);
            if (failure != null) {
              tryOthers(way);
            }
          });
    }
  }

  /** Ends a detour if the link works again, on the lane that statements take. */
  void checkLink(Way detour) {
    var direct = new Way(detour.leader(), null);
    send(direct, new Relay.Knock(Lane.FOREGROUND), DETOUR_TIMEOUT, null)
        .thenRun(() -> listener.detour(detour, direct));
  }

  private void tryOthers(Way silent) {
    for (NodeId replica : replicas.get()) {
      var other = new Way(silent.leader(), replica.equals(silent.leader()) ? null : replica);
      if (!other.equals(silent)) {
        send(other, knock, DETOUR_TIMEOUT, null).thenRun(() -> listener.detour(silent, other));
      }
    }
  }
}
