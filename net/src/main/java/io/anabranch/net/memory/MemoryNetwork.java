package io.anabranch.net.memory;

import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.net.Call;
import io.anabranch.net.CallException;
import io.anabranch.net.Envelope;
import io.anabranch.net.Message;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Peer;
import io.anabranch.net.Request;
import io.anabranch.net.ServingTransport;
import io.anabranch.net.Transport;
import io.anabranch.net.Witness;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A network inside one process, for tests. It encodes and checks credentials as the real one does.
 */
public final class MemoryNetwork implements AutoCloseable {
  private final Loop loop;
  private final Map<NodeId, Endpoint> endpoints = new ConcurrentHashMap<>();
  private final Set<NodeId> joined = ConcurrentHashMap.newKeySet();
  private volatile BiPredicate<NodeId, NodeId> lost = (_, _) -> false;

  public MemoryNetwork(Scheduler scheduler) {
    loop = scheduler.loop("network");
  }

  /** Adds a node, in place of any earlier one with the same id. */
  public Transport join(NodeId id, NodeKind kind) {
    var endpoint = new Endpoint(new Peer(id, kind));
    endpoints.put(id, endpoint);
    joined.add(id);
    return endpoint;
  }

  /** Removes a node, as if its process had died. */
  public void leave(NodeId id) {
    endpoints.remove(id);
  }

  /** Silently loses whatever travels from one node to another while the test holds for them. */
  public void lose(BiPredicate<NodeId, NodeId> fromTo) {
    lost = fromTo;
  }

  @Override
  public void close() {
    loop.close();
  }

  private final class Endpoint extends ServingTransport {

    Endpoint(Peer peer) {
      super(peer);
    }

    @Override
    public Set<NodeId> knownNodes() {
      return Set.copyOf(joined);
    }

    @Override
    public <R> CompletableFuture<R> call(
        NodeId to, int group, Request<R> request, Duration timeout, @Nullable Witness witness) {
      return Call.start(
          group,
          request,
          witness,
          (envelope, call) -> loop.execute(() -> carry(to, envelope, call, timeout)));
    }

    @Override
    public void send(NodeId to, int group, Message message) {
      var envelope = Envelope.of(group, message);
      loop.execute(() -> {
        Endpoint target = endpoints.get(to);
        if (target != null && reaches(to)) {
          target.services.deliver(peer, envelope);
        }
      });
    }

    private void carry(NodeId to, Envelope envelope, Call<?> call, Duration timeout) {
      Endpoint target = endpoints.get(to);
      if (target == null) {
        call.fail(new CallException.NotDelivered(to + " is unreachable", true));
        return;
      }
      var timer =
          loop.schedule(
              timeout,
              () -> call.fail(new CallException.OutcomeUnknown(to + " did not answer in time")));
      if (reaches(to)) {
        target.services.answer(
            peer,
            envelope,
            reply ->
                loop.execute(() -> {
                  if (target.reaches(self())) {
                    timer.cancel();
                    call.complete(reply);
                  }
                }));
      }
    }

    private boolean reaches(NodeId to) {
      return equals(endpoints.get(self())) && !lost.test(self(), to);
    }
  }
}
