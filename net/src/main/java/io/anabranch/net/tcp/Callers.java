package io.anabranch.net.tcp;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.anabranch.net.NodeId;
import io.netty.channel.Channel;
import java.util.List;

/** The connections that other nodes have open to this one. Any thread may use it. */
final class Callers {
  private final SetMultimap<NodeId, Channel> channels = HashMultimap.create();

  synchronized void add(NodeId caller, Channel channel) {
    channels.put(caller, channel);
  }

  synchronized void remove(NodeId caller, Channel channel) {
    channels.remove(caller, channel);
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
