package io.anabranch.raft;

import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.raft.log.Ballot;
import io.anabranch.raft.log.RaftLog;
import java.util.List;

/**
 * The latest membership that a replica knows. It lies in the ballot and not in the log, so it needs
 * no undoing and no snapshot, and a replica may take a later one from any peer.
 */
final class Roster {
  private final NodeId self;
  private final RaftLog log;
  private volatile Membership members;
  private volatile List<NodeId> peers;
  private Membership.Stamp durable;

  Roster(RaftConfig config, RaftLog log) {
    this.log = log;
    self = config.self();
    members = log.ballot().membershipOr(config.membership());
    peers = members.votersBut(self);
    durable = members.stamp();
  }

  /** Any thread. */
  Membership members() {
    return members;
  }

  /** Returns the other voters. Any thread. */
  List<NodeId> peers() {
    return peers;
  }

  List<NodeId> voters() {
    return members.voters();
  }

  boolean isVoter() {
    return voters().contains(self);
  }

  int majority() {
    return members.majority();
  }

  /** Returns the stamp that a restart would find. */
  Membership.Stamp durable() {
    return durable;
  }

  /** A stop token holds only among the voters that it was left with. */
  void save(Membership next) {
    Ballot ballot = next.hasVotersOf(members) ? log.ballot() : log.ballot().withoutStopToken();
    members = next;
    peers = next.votersBut(self);
    log.save(ballot.withMembership(next));
    log.whenDurable(() -> durable = next.stamp());
  }
}
