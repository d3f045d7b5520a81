package io.anabranch.net;

import io.anabranch.net.tcp.AddressBook;
import io.anabranch.net.tcp.Line;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How nodes talk. A group names one service on the receiving node, such as a shard's replica.
 *
 * <p>Every method is thread-safe and none blocks. Handlers, receivers and the completions of calls
 * run on a network thread, so they must hand anything slow to a loop or a virtual thread.
 */
public interface Transport {
  /** The largest encoded request, answer or message. A larger one fails with SQLSTATE 54000. */
  int MAX_MESSAGE_BYTES = 128 << 20;

  /** Answers one class of request. It may throw its failure or return it in the future. */
  interface Handler<Q, R> {
    CompletableFuture<R> handle(Peer caller, Q request);
  }

  /** Stops serving when closed. */
  interface Registration extends AutoCloseable {
    @Override
    void close();
  }

  NodeId self();

  NodeKind kind();

  /** Returns the nodes that this one has an address for, which include all that have called it. */
  Set<NodeId> knownNodes();

  /** Returns the nodes that have a connection open to this one, if there are connections. */
  default Set<Peer> callers() {
    return Set.of();
  }

  /**
   * Returns the latest generation of a node that this one has heard of, if nodes have addresses.
   */
  default Optional<AddressBook.Entry> addressOf(NodeId node) {
    return Optional.empty();
  }

  /** Lets in a shard node that joins the cluster, in place of any that once had its id. */
  default void admitAnew(Peer node, AddressBook.Entry address) {}

  /** Returns the latest generation of each certified node of which this one has ever heard. */
  default Map<NodeId, Integer> generations() {
    return Map.of();
  }

  /**
   * Sends a request, at most once. The future fails with a {@link CallException}, or with the
   * handler's {@code SqlException}. Requests that one thread sends on one lane arrive in order, but
   * an earlier one may be lost with its connection while a later one arrives.
   */
  default <R> CompletableFuture<R> call(
      NodeId to, int group, Request<R> request, Duration timeout) {
    return call(to, group, request, timeout, null);
  }

  /** Like that, and with a witness only a leader whose {@link History} agrees with it answers. */
  <R> CompletableFuture<R> call(
      NodeId to, int group, Request<R> request, Duration timeout, @Nullable Witness witness);

  /**
   * Sends a message, at most once. Messages on one lane keep their order while a connection lasts.
   * They are dropped when the node is unreachable or its queue is full.
   */
  void send(NodeId to, int group, Message message);

  /** Like {@link #send}, but the message may wait a few milliseconds to share a packet. */
  default void sendUnhurried(NodeId to, int group, Message message) {
    send(to, group, message);
  }

  /**
   * Like {@link #send}, but on the connection that the node has opened to this one, if there is
   * one. Each side's packets then acknowledge the other's, which would take packets of their own on
   * two connections. It keeps no order with messages that are sent the other way.
   */
  default void sendBack(NodeId to, int group, Message message) {
    send(to, group, message);
  }

  /**
   * Returns whether a node's process has ended: it has no connection open to this one, and its
   * machine turned the last try on a lane away. Asking makes the next try, if there is need.
   */
  default boolean isDown(NodeId node, Lane lane) {
    return false;
  }

  /** Returns what this node's machine has sent, as of a moment ago. */
  default Packets packets() {
    return Packets.NONE;
  }

  /** Returns nothing if the network has no sockets. */
  default Optional<Line.Opener> linesTo(NodeId to) {
    return Optional.empty();
  }

  /** Serves a record class to the given kinds of node. Any other kind is refused. */
  <R, Q extends Request<R>> Registration serve(
      int group, Class<Q> type, Set<NodeKind> callers, Handler<Q, R> handler);

  /** Holds the group's requests that have a {@link Witness} against its history. */
  Registration vouch(int group, History history);

  /**
   * Has this node pass the callers' requests on to the group's other members: see {@link Relay}.
   */
  Registration relay(int group, Predicate<NodeId> members, Set<NodeKind> callers);

  /**
   * Receives a record class, or every record of a sealed interface, from the given kinds of node.
   */
  <M extends Message> Registration receive(
      int group, Class<M> type, Set<NodeKind> senders, BiConsumer<Peer, M> receiver);
}
