package io.anabranch.net.tcp;

import com.google.common.collect.Maps;
import io.anabranch.net.NodeId;
import io.anabranch.net.tls.Identity;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where each node listens. A node that replaced another announces its address, and from then on the
 * older generation is refused.
 */
public final class AddressBook {
  private static final Logger LOG = LoggerFactory.getLogger(AddressBook.class);

  /** One generation of a node, and its address. */
  public record Entry(String host, int port, int generation) {
    public Entry {
      Objects.checkIndex(port, 1 << 16);
    }

    InetSocketAddress resolve() {
      return new InetSocketAddress(host, port);
    }
  }

  private final Map<NodeId, Entry> entries;
  private final Map<NodeId, Integer> retired;
  private final Consumer<Map<NodeId, Entry>> changes;
  private volatile Map<NodeId, Integer> confined = Map.of();

  public AddressBook(Map<NodeId, Entry> entries, Consumer<Map<NodeId, Entry>> changes) {
    this(entries, Map.of(), changes);
  }

  /**
   * The listener hears the whole book after each change, on a network thread.
   *
   * @param retired the last generation of each node that has been taken out of the cluster
   */
  public AddressBook(
      Map<NodeId, Entry> entries,
      Map<NodeId, Integer> retired,
      Consumer<Map<NodeId, Entry>> changes) {
    this.retired = new ConcurrentHashMap<>(retired);
    this.entries = new ConcurrentHashMap<>(entries);
    this.changes = changes;
  }

  public Optional<Entry> find(NodeId id) {
    return Optional.ofNullable(entries.get(id));
  }

  Set<NodeId> nodes() {
    return Set.copyOf(
        Maps.filterEntries(
                entries,
                node -> node.getValue().generation > retired.getOrDefault(node.getKey(), -1))
            .keySet());
  }

  /** Returns those of the nodes that have replaced an earlier machine. */
  Map<NodeId, Entry> replacementsAmong(Set<NodeId> nodes) {
    return Map.copyOf(
        Maps.filterEntries(
            entries, node -> nodes.contains(node.getKey()) && node.getValue().generation > 1));
  }

  /** Returns whether a certificate no longer admits its holder. */
  public boolean isReplaced(Identity identity) {
    Entry known = entries.get(identity.peer().id());
    return isRetired(identity) || (known != null && known.generation > identity.generation());
  }

  boolean isRetired(Identity identity) {
    return identity.generation() <= retired.getOrDefault(identity.peer().id(), -1);
  }

  /**
   * Returns whether the layout has retired a certificate, which then admits only to its last
   * requests.
   */
  boolean isConfined(Identity identity) {
    return identity.generation() <= confined.getOrDefault(identity.peer().id(), -1);
  }

  void confine(Map<NodeId, Integer> lastGenerations) {
    confined = Map.copyOf(lastGenerations);
  }

  /** Returns the latest generation of each node of which this one has ever heard. */
  Map<NodeId, Integer> generations() {
    var all = new HashMap<>(retired);
    entries.forEach((id, entry) -> all.merge(id, entry.generation, Math::max));
    return all;
  }

  void admit(NodeId id, Entry address) {
    retired.remove(id);
    learn(id, address);
  }

  /**
   * Takes the address of a node that joins the cluster, whose id an earlier machine may have had.
   */
  synchronized void admitAnew(NodeId id, Entry address) {
    move(id, address);
    admit(id, address);
  }

  /**
   * Takes the address that a caller gives as its own. A gateway may restart at another one before
   * the other nodes have the new file, and their queries need its word.
   */
  synchronized void learnFrom(Identity caller, String host, int port) {
    var announced = new Entry(host, port, caller.generation());
    if (caller.peer().kind().isGateway()) {
      move(caller.peer().id(), announced);
    }
    learn(caller.peer().id(), announced);
  }

  private void move(NodeId id, Entry address) {
    Entry known = entries.get(id);
    if (known != null && known.generation == address.generation && !known.equals(address)) {
      put(id, address);
    }
  }

  synchronized void learn(NodeId id, Entry announced) {
    Entry known = entries.get(id);
    if (known == null || known.generation < announced.generation) {
      put(id, announced);
    }
  }

  private void put(NodeId id, Entry address) {
    LOG.info("{} is now at {}:{}", id, address.host, address.port);
    entries.put(id, address);
    save();
  }

  /** Gives the whole book to the listener. */
  public synchronized void save() {
    changes.accept(Map.copyOf(entries));
  }
}
