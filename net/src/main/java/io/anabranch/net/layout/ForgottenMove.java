package io.anabranch.net.layout;

import io.anabranch.net.Peer;

/** A running node has a replica by a move that the rest of the cluster does not remember. */
public record ForgottenMove(Peer to, int shard) {
  public String describe() {
    return "shard %d was moved to %s, and the cluster has forgotten that, as if it were put back from older copies. Give it its latest data folders back or, to go on from the copies, stop %s and set its folder aside"
        .formatted(shard, to.id(), to.id());
  }
}
