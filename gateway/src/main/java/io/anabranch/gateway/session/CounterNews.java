package io.anabranch.gateway.session;

import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.protocol.control.SessionRequests.CounterSet;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Carries word of a setval between the gateways of a cluster. Any thread. */
public final class CounterNews {
  private final Transport transport;
  private volatile Consumer<CounterSet> listener = _ -> {};

  public CounterNews(Transport transport) {
    this.transport = transport;
  }

  /** Starts to hear the other gateways. */
  public Transport.Registration serve() {
    return transport.serve(
        Topology.NODE_GROUP, CounterSet.class, Set.of(transport.kind()), (_, news) -> hear(news));
  }

  void deliverTo(Consumer<CounterSet> newListener) {
    listener = newListener;
  }

  /**
   * Completes once these gateways and this one have heard, or fails if one has not within the
   * patience.
   */
  CompletableFuture<Void> tell(List<NodeId> gateways, CounterSet news, Duration patience) {
    listener.accept(news);
    return CompletableFuture.allOf(
        gateways.stream()
            .filter(gateway -> !gateway.equals(transport.self()))
            .map(gateway -> transport.call(gateway, Topology.NODE_GROUP, news, patience))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Done> hear(CounterSet news) {
    listener.accept(news);
    return CompletableFuture.completedFuture(Done.DONE);
  }
}
