package io.anabranch.simulation;

import com.google.common.base.Suppliers;
import io.anabranch.net.Call;
import io.anabranch.net.CallException;
import io.anabranch.net.Envelope;
import io.anabranch.net.Lane;
import io.anabranch.net.Message;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Packets;
import io.anabranch.net.Peer;
import io.anabranch.net.Request;
import io.anabranch.net.ServingTransport;
import io.anabranch.net.Transport;
import io.anabranch.net.Witness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries encoded traffic between processes, through the real routing and credential checks. Like a
 * connection, a lane keeps its order, and ends with the process at its far end.
 */
public final class SimulatedNetwork {
  private static final Duration FASTEST = Duration.ofNanos(20_000);
  private static final Duration SLOWEST = Duration.ofMillis(3);

  private static final Duration SLOWEST_RESEND = Duration.ofMillis(30);

  /** A killed process closes its sockets one after another. */
  private static final Duration SLOWEST_REFUSAL = Duration.ofMillis(60);

  private record Link(NodeId from, NodeId to, Lane lane) {}

  /** A cut either loses what crosses it, or delivers it all when it heals, as TCP would. */
  private record Cut(BiPredicate<NodeId, NodeId> fromTo, long healsAt, boolean loses) {}

  /** Says how long after its time a message arrives. */
  public interface Lateness {
    Duration of(NodeId from, NodeId to, Message message);
  }

  /** Hears of each answer that reaches its caller. */
  public interface Listener {
    void answered(NodeId caller, NodeId server, int group, Object answer);
  }

  private final World world;
  private final Map<NodeId, Endpoint> endpoints = new HashMap<>();
  private final Map<Link, Long> busyUntil = new HashMap<>();
  private final List<Cut> cuts = new ArrayList<>();
  private final Map<NodeId, Long> portBlockedUntil = new HashMap<>();
  private final Map<NodeId, Double> resendChances = new HashMap<>();
  private double lossChance;
  private double resetChance = 0.8;
  private Lateness lateness = (_, _, _) -> Duration.ZERO;
  private Listener listener = (_, _, _, _) -> {};

  public SimulatedNetwork(World world) {
    this.world = world;
  }

  public Transport join(SimulatedProcess process, NodeId id, NodeKind kind) {
    var endpoint = new Endpoint(process, new Peer(id, kind));
    endpoints.put(id, endpoint);
    return endpoint;
  }

  public void cut(BiPredicate<NodeId, NodeId> fromTo, Duration length) {
    block(fromTo, length, world.chance(0.5));
  }

  /** Drops what others send to a node, except on the connections that it opened itself. */
  public void blockPort(NodeId node, Duration length) {
    portBlockedUntil.put(node, world.nanos() + length.toNanos());
  }

  private boolean isPortBlocked(NodeId node) {
    return world.nanos() < portBlockedUntil.getOrDefault(node, 0L);
  }

  public void delay(BiPredicate<NodeId, NodeId> fromTo, Duration length) {
    block(fromTo, length, false);
  }

  private void block(BiPredicate<NodeId, NodeId> fromTo, Duration length, boolean loses) {
    var cut = new Cut(fromTo, world.nanos() + length.toNanos(), loses);
    cuts.add(cut);
    world.after(length, () -> cuts.remove(cut));
  }

  /** Lets later messages pass some, which may then also reach the next life of their receiver. */
  public void makeLate(Lateness newLateness) {
    lateness = newLateness;
  }

  public void listen(Listener newListener) {
    listener = newListener;
  }

  public void loseWithChance(double chance) {
    lossChance = chance;
  }

  /** Loses some of what a node sends, and sends it again as TCP does on a busy connection. */
  public void resendWithChance(NodeId from, double chance) {
    resendChances.put(from, chance);
  }

  /** For runs in which processes end, and no machine loses power. */
  public void alwaysResetConnections() {
    resetChance = 1;
  }

  private boolean isCut(NodeId from, NodeId to) {
    return cuts.stream().anyMatch(cut -> cut.fromTo().test(from, to));
  }

  private void carry(Endpoint from, Endpoint to, Lane lane, Object content, Runnable arrival) {
    if (!from.process.alive() || world.chance(lossChance)) {
      return;
    }
    long leaves = world.nanos();
    from.sent++;
    Double resendChance = resendChances.get(from.self());
    if (resendChance != null && world.chance(resendChance)) {
      from.lost++;
      leaves += world.between(SLOWEST, SLOWEST_RESEND).toNanos();
    }
    for (Cut cut : cuts) {
      if (cut.fromTo().test(from.self(), to.self())) {
        if (cut.loses()) {
          return;
        }
        leaves = Math.max(leaves, cut.healsAt());
      }
    }
    long arrives =
        busyUntil.merge(
            new Link(from.self(), to.self(), lane),
            leaves + world.between(FASTEST, SLOWEST).toNanos(),
            Math::max);
    world.at(
        arrives,
        () ->
            to.process.run(() -> {
              world.trace(() -> "<- " + from.self() + " " + content);
              arrival.run();
            }));
  }

  private final class Endpoint extends ServingTransport {
    final SimulatedProcess process;
    final Supplier<Boolean> resetsConnections = Suppliers.memoize(() -> world.chance(resetChance));
    final Map<Endpoint, Long> turnedAwayAt = new HashMap<>();
    long sent;
    long lost;

    Endpoint(SimulatedProcess process, Peer peer) {
      super(peer);
      this.process = process;
    }

    @Override
    public boolean isDown(NodeId node, Lane lane) {
      Endpoint target = endpoints.get(node);
      return target != null
          && !target.process.alive()
          && target.resetsConnections.get()
          && !isCut(self(), node)
          && !isCut(node, self())
          && !isPortBlocked(node)
          && world.nanos()
              >= turnedAwayAt.computeIfAbsent(
                  target, _ -> world.nanos() + world.between(FASTEST, SLOWEST_REFUSAL).toNanos());
    }

    @Override
    public Packets packets() {
      return new Packets(sent, lost);
    }

    @Override
    public Set<NodeId> knownNodes() {
      return Set.copyOf(endpoints.keySet());
    }

    @Override
    public <R> CompletableFuture<R> call(
        NodeId to, int group, Request<R> request, Duration timeout, @Nullable Witness witness) {
      var future =
          Call.start(
              group,
              request,
              witness,
              (envelope, call) -> {
                Endpoint target = endpoints.get(to);
                if (target == null || !target.process.alive()) {
                  failAfter(
                      world.between(FASTEST, SLOWEST),
                      call,
                      new CallException.NotDelivered(
                          to + " is unreachable", !isCut(self(), to) && !isCut(to, self())));
                  return;
                }
                failAfter(
                    timeout,
                    call,
                    new CallException.OutcomeUnknown(to + " did not answer in time"));
                if (isPortBlocked(to)) {
                  return;
                }
                target.process.onCrash(() -> {
                  // A killed process resets its connections. A machine that lost power does not.
                  if (world.chance(resetChance)) {
                    failAfter(
                        SLOWEST,
                        call,
                        new CallException.OutcomeUnknown("the connection to " + to + " broke"));
                  }
                });
                carry(
                    this,
                    target,
                    request.lane(),
                    request,
                    () ->
                        target.services.answer(
                            peer,
                            envelope,
                            reply ->
                                carry(
                                    target,
                                    this,
                                    request.lane(),
                                    request.getClass(),
                                    () -> call.complete(reply))));
              });
      future.thenAccept(answer -> listener.answered(self(), to, group, answer));
      future.whenComplete((answer, failure) ->
          world.trace(() ->
              request.getClass().getSimpleName()
                  + " to "
                  + to
                  + " gave "
                  + (failure == null ? answer : failure)));
      return future;
    }

    private void failAfter(Duration delay, Call<?> call, CallException failure) {
      world.after(delay, () -> process.run(() -> call.fail(failure)));
    }

    @Override
    public void send(NodeId to, int group, Message message) {
      if (!isPortBlocked(to)) {
        sendBack(to, group, message);
      }
    }

    @Override
    public void sendBack(NodeId to, int group, Message message) {
      Endpoint target = endpoints.get(to);
      if (target == null || !process.alive()) {
        return;
      }
      var envelope = Envelope.of(group, message);
      Duration late = lateness.of(self(), to, message);
      if (late.isZero()) {
        carry(this, target, message.lane(), message, () -> target.services.deliver(peer, envelope));
      } else {
        world.after(
            late,
            () -> {
              Endpoint present = Objects.requireNonNull(endpoints.get(to));
              present.process.run(() -> present.services.deliver(peer, envelope));
            });
      }
    }
  }
}
