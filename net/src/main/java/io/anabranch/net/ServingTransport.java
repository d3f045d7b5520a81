package io.anabranch.net;

import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** The serving half of a transport, which is the same whatever carries the bytes. */
public abstract class ServingTransport implements Transport {
  protected final Services services = new Services();
  protected final Peer peer;

  protected ServingTransport(Peer peer) {
    this.peer = peer;
  }

  @Override
  public final NodeId self() {
    return peer.id();
  }

  @Override
  public final NodeKind kind() {
    return peer.kind();
  }

  @Override
  public final <R, Q extends Request<R>> Registration serve(
      int group, Class<Q> type, Set<NodeKind> callers, Handler<Q, R> handler) {
    return services.serve(group, type, callers, handler);
  }

  @Override
  public final Registration vouch(int group, History history) {
    return services.vouch(group, history);
  }

  @Override
  public final Registration relay(int group, Predicate<NodeId> members, Set<NodeKind> callers) {
    return Relay.serve(this, services, group, members, callers);
  }

  @Override
  public final <M extends Message> Registration receive(
      int group, Class<M> type, Set<NodeKind> senders, BiConsumer<Peer, M> receiver) {
    return services.receive(group, type, senders, receiver);
  }
}
