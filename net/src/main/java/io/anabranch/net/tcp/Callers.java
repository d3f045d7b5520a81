package io.anabranch.net.tcp;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.anabranch.net.Lane;
import io.anabranch.net.NodeId;
import io.anabranch.net.Peer;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The connections that other nodes have open to this one. Any thread may use it. */
final class Callers {
  private final SetMultimap<NodeId, Channel> channels = HashMultimap.create();
  private final Map<NodeId, Peer> peers = new HashMap<>();
  private final Map<Route, Channel> newest = new ConcurrentHashMap<>();

  synchronized void add(Peer caller, Lane lane, Channel channel) {
    newest.put(new Route(caller.id(), lane), channel);
    channels.put(caller.id(), channel);
    peers.put(caller.id(), caller);
  }

  synchronized Set<Peer> all() {
    return Set.copyOf(peers.values());
  }

  synchronized boolean has(NodeId caller) {
    return peers.containsKey(caller);
  }

  synchronized void remove(NodeId caller, Channel channel) {
    channels.remove(caller, channel);
    if (!channels.containsKey(caller)) {
      peers.remove(caller);
    }
    for (Lane lane : Lane.values()) {
      newest.remove(new Route(caller, lane), channel);
    }
  }

  /** Returns the connection that a node uses for a lane. Any older one is dead, if not yet shut. */
  @Nullable Channel newest(NodeId caller, Lane lane) {
    return newest.get(new Route(caller, lane));
  }

  /**
   * Writes to each of a node's connections, and returns whether there are any. A machine that has
   * restarted resets those that it had before, which nothing else would show while they are idle.
   */
  boolean ping(NodeId caller) {
    List<Channel> open;
    synchronized (this) {
      open = List.copyOf(channels.get(caller));
    }
    open.forEach(Connections::ping);
    return !open.isEmpty();
  }
}
