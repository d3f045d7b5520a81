package io.anabranch.net.layout;

import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.tcp.AddressBook;

/**
 * A shard node that the cluster has taken in.
 *
 * @param address that of its latest generation of which the catalog has heard
 * @param draining it is forgotten once its replicas have moved
 */
public record Machine(
    NodeId id, NodeKind kind, String zone, AddressBook.Entry address, boolean draining) {
  public Machine drained() {
    return new Machine(id, kind, zone, address, true);
  }

  /** Returns this node at another address, if that is of a later generation. */
  public Machine orLater(AddressBook.Entry other) {
    return other.generation() > address.generation()
        ? new Machine(id, kind, zone, other, draining)
        : this;
  }
}
