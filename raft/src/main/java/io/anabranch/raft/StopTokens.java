package io.anabranch.raft;

import io.anabranch.net.NodeId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets a replica that stopped cleanly skip the restart gate, once. It leaves a random token on its
 * disk and with one peer, who forgets it at the replica's next start. An image of the disk that is
 * restored later therefore holds a token that nobody honours.
 *
 * <p>Either peer may be lost meanwhile, yet two peers cannot each vouch alone: one would miss a
 * start that the other allowed. So if both hold the token, it also lies with some {@linkplain
 * Notary notaries}, and takes the word of both peers, or of one and most notaries. Any two such
 * sets meet, and a start without a token has asked both peers.
 */
final class StopTokens {
  /**
   * With more members a replica can pass the gate unseen by the holder, whose token then lives on.
   */
  static final int GROUP_SIZE = 3;

  private final Map<NodeId, Long> held = new HashMap<>();

  void hold(NodeId peer, long token) {
    held.put(peer, token);
  }

  boolean redeem(NodeId peer, @Nullable Long token) {
    Long expected = held.remove(peer);
    return expected != null && expected.equals(token);
  }

  void forgetAll() {
    held.clear();
  }
}
