package io.anabranch.net;

import com.google.common.base.Preconditions;
import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one node serves, and to whom. Every kind of transport delivers through here, so a credential
 * is checked in one place, before any of the request is decoded.
 */
public final class Services {
  private static final Logger LOG = LoggerFactory.getLogger(Services.class);

  private record Key(int group, long tag) {}

  private record Route<T>(Class<?> type, Set<NodeKind> allowed, T target) {}

  private final Map<Key, Route<BiFunction<Peer, Bytes, CompletableFuture<?>>>> handlers =
      new ConcurrentHashMap<>();
  private final Map<Key, Route<BiConsumer<Peer, Bytes>>> receivers = new ConcurrentHashMap<>();
  private final Map<Integer, History> histories = new ConcurrentHashMap<>();

  public <R, Q extends Request<R>> Transport.Registration serve(
      int group, Class<Q> type, Set<NodeKind> callers, Transport.Handler<Q, R> handler) {
    Wire.prepare(Call.answerType(type));
    return add(
        handlers,
        group,
        new Route<>(
            type,
            Set.copyOf(callers),
            (peer, body) -> handler.handle(peer, Wire.decode(type, body))));
  }

  public <M extends Message> Transport.Registration receive(
      int group, Class<? extends M> type, Set<NodeKind> senders, BiConsumer<Peer, M> receiver) {
    if (!type.isSealed()) {
      return add(
          receivers,
          group,
          new Route<>(
              type,
              Set.copyOf(senders),
              (peer, body) -> receiver.accept(peer, Wire.decode(type, body))));
    }
    var all =
        Stream.of(type.getPermittedSubclasses())
            .map(subtype -> receive(group, subtype.asSubclass(type), senders, receiver))
            .toList();
    return () -> all.forEach(Transport.Registration::close);
  }

  Transport.Registration vouch(int group, History history) {
    histories.put(group, history);
    return () -> histories.remove(group, history);
  }

  /** Returns false for a request that is served and {@link OpenToRetired}. */
  public boolean isForMembers(Envelope request) {
    var route = handlers.get(new Key(request.group(), request.tag()));
    return route == null || !OpenToRetired.class.isAssignableFrom(route.type);
  }

  /** Runs a request's handler, and passes on exactly one reply. */
  public void answer(Peer caller, Envelope request, Consumer<Reply> replies) {
    var route = handlers.get(new Key(request.group(), request.tag()));
    History history = histories.get(request.group());
    if (route == null) {
      replies.accept(
          Reply.of(
              new CallException.NotDelivered(
                  "group " + request.group() + " does not serve this request now")));
    } else if (!route.allowed.contains(caller.kind())) {
      LOG.warn("Refused {} from {}, a {}", route.type.getSimpleName(), caller.id(), caller.kind());
      replies.accept(
          Reply.of(
              new CallException.Refused(
                  "a " + caller.kind() + " may not send " + route.type.getSimpleName())));
    } else if (request.seen() == null || history == null) {
      handle(route, caller, request, replies);
    } else {
      history
          .objection(request.seen())
          .ifPresentOrElse(
              objection -> objection.thenApply(Reply::of).thenAccept(replies),
              () ->
                  handle(
                      route, caller, request, reply -> replies.accept(reply.at(history.latest()))));
    }
  }

  private static void handle(
      Route<BiFunction<Peer, Bytes, CompletableFuture<?>>> route,
      Peer caller,
      Envelope request,
      Consumer<Reply> replies) {
    run(() -> route.target.apply(caller, request.body()))
        .whenComplete((answer, failure) ->
            replies.accept(failure == null ? encode(route.type, answer) : Reply.of(failure)));
  }

  public void deliver(Peer sender, Envelope message) {
    var route = receivers.get(new Key(message.group(), message.tag()));
    if (route == null) {
      return;
    }
    if (!route.allowed.contains(sender.kind())) {
      LOG.warn("Dropped {} from {}, a {}", route.type.getSimpleName(), sender.id(), sender.kind());
      return;
    }
    try {
      route.target.accept(sender, message.body());
    } catch (RuntimeException e) {
      LOG.error("Could not receive {} from {}", route.type.getSimpleName(), sender.id(), e);
    }
  }

  private static CompletableFuture<?> run(Supplier<CompletableFuture<?>> handler) {
    try {
      return handler.get();
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static Reply encode(Class<?> request, Object answer) {
    try {
      return new Reply(false, Envelope.encode(Call.answerType(request), answer), null);
    } catch (RuntimeException e) {
      return Reply.of(e);
    }
  }

  private static <T> Transport.Registration add(
      Map<Key, Route<T>> routes, int group, Route<T> route) {
    Wire.prepare(route.type);
    var key = new Key(group, Envelope.tagOf(route.type));
    Preconditions.checkState(
        routes.putIfAbsent(key, route) == null, "group %s already serves %s", group, route.type);
    return () -> routes.remove(key, route);
  }
}
