package io.anabranch.net;

import io.anabranch.base.Bytes;
import io.anabranch.base.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes requests round a cut link: one member of a group passes them on to another. The receiver
 * judges each by the credential of the node that first sent it, so a relay adds no rights.
 */
public final class Relay {
  /** Asks a member for a sign of life, which its network thread gives at once. */
  public record Knock(Lane lane) implements Request<Done> {}

  private record Forward(
      NodeId to, Lane lane, long tag, Bytes body, @Nullable Mark seen, Duration timeout)
      implements Request<Reply> {}

  private record Forwarded(Peer origin, Lane lane, long tag, Bytes body, @Nullable Mark seen)
      implements Request<Reply> {}

  private Relay() {}

  /** Like {@link Transport#call}, by way of another member of the receiver's group. */
  public static <R> CompletableFuture<R> call(
      Transport transport, NodeId via, NodeId to, int group, Request<R> request, Duration timeout) {
    return call(transport, via, to, group, request, timeout, null);
  }

  /** Like that, for a caller that keeps what it learns. */
  public static <R> CompletableFuture<R> call(
      Transport transport,
      NodeId via,
      NodeId to,
      int group,
      Request<R> request,
      Duration timeout,
      @Nullable Witness witness) {
    return Call.start(
        group,
        request,
        witness,
        (envelope, call) ->
            transport
                .call(
                    via,
                    group,
                    new Forward(
                        to,
                        request.lane(),
                        envelope.tag(),
                        envelope.body(),
                        envelope.seen(),
                        timeout),
                    timeout)
                .whenComplete((reply, failure) -> {
                  if (failure == null) {
                    call.complete(reply);
                  } else {
                    call.fail((RuntimeException) Futures.cause(failure));
                  }
                }));
  }

  static Transport.Registration serve(
      Transport transport,
      Services services,
      int group,
      Predicate<NodeId> members,
      Set<NodeKind> callers) {
    var registrations =
        List.of(
            transport.serve(
                group,
                Knock.class,
                callers,
                (_, _) -> CompletableFuture.completedFuture(Done.DONE)),
            transport.serve(
                group,
                Forward.class,
                callers,
                (origin, request) -> {
                  requireMember(members, request.to());
                  var forwarded =
                      new Forwarded(
                          origin, request.lane(), request.tag(), request.body(), request.seen());
                  return transport.call(request.to(), group, forwarded, request.timeout());
                }),
            transport.serve(
                group,
                Forwarded.class,
                Set.of(transport.kind()),
                (relay, request) -> {
                  requireMember(members, relay.id());
                  var reply = new CompletableFuture<Reply>();
                  services.answer(
                      request.origin(),
                      new Envelope(group, request.tag(), request.body(), request.seen()),
                      reply::complete);
                  return reply;
                }));
    return () -> registrations.forEach(Transport.Registration::close);
  }

  private static void requireMember(Predicate<NodeId> members, NodeId node) {
    if (!members.test(node)) {
      throw new CallException.Refused(node + " is not a member of the group");
    }
  }
}
