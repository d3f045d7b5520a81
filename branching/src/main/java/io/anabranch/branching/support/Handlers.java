package io.anabranch.branching.support;

import io.anabranch.net.NodeKind;
import io.anabranch.net.Request;
import io.anabranch.net.Transport;
import io.anabranch.shard.role.ShardHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A role's request handlers, each of which starts on the shard's loop. */
public final class Handlers implements AutoCloseable {
  private final ShardHost host;
  private final Transport transport;
  private final List<Transport.Registration> registrations = new ArrayList<>();

  public Handlers(ShardHost host, Transport transport) {
    this.host = host;
    this.transport = transport;
  }

  /** Serves a request on any replica. */
  public <R, Q extends Request<R>> void serve(
      Class<Q> type, Set<NodeKind> callers, Function<Q, CompletableFuture<R>> handler) {
    registrations.add(
        transport.serve(
            host.shard(),
            type,
            callers,
            (_, request) ->
                CompletableFuture.completedFuture(request).thenComposeAsync(handler, host.loop())));
  }

  /** Serves a request on the leader, once it has applied all that was committed before. */
  public <R, Q extends Request<R>> void serveAsLeader(
      Class<Q> type, Set<NodeKind> callers, Function<Q, CompletableFuture<R>> handler) {
    serve(
        type,
        callers,
        request -> host.confirmLeadership().thenCompose(_ -> handler.apply(request)));
  }

  @Override
  public void close() {
    registrations.forEach(Transport.Registration::close);
  }
}
