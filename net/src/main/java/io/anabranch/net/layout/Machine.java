package io.anabranch.net.layout;

import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.tcp.AddressBook;

/**
 * A shard node that the cluster has taken in.
 *
 * @param address as it was then; a later generation announces its own
 * @param draining it is forgotten once its replicas have moved
 */
public record Machine(
    NodeId id, NodeKind kind, String zone, AddressBook.Entry address, boolean draining) {
  public Machine drained() {
    return new Machine(id, kind, zone, address, true);
  }
}
