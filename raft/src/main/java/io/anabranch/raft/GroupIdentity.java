package io.anabranch.raft;

import io.anabranch.net.NodeId;
import io.anabranch.raft.log.GroupId;
import io.anabranch.raft.log.RaftLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps replicas of different clusters apart, whose terms and indexes look alike. A leader that has
 * no id for its group draws one, and it is settled once that leader commits. Until then the next
 * leader may replace it.
 */
final class GroupIdentity {
  private final RaftLog log;
  private final Roster roster;
  private final Map<NodeId, Long> settledAtPeers = new HashMap<>();
  private boolean metUnsettledPeer;

  GroupIdentity(RaftLog log, Roster roster) {
    this.log = log;
    this.roster = roster;
  }

  @Nullable GroupId id() {
    return log.ballot().groupId();
  }

  /**
   * Notes a peer's id, and returns whether to listen to it. A replica that has no settled id cannot
   * tell which of two peers is right, and so listens to neither.
   */
  boolean hear(NodeId peer, @Nullable GroupId theirs) {
    if (!roster.peers().contains(peer)) {
      // It may be a member that this replica has yet to hear of. It has no say in the id.
      GroupId own = id();
      return own == null || !own.settled() || (theirs != null && theirs.value() == own.value());
    }
    if (theirs != null && theirs.settled()) {
      settledAtPeers.put(peer, theirs.value());
    } else {
      settledAtPeers.remove(peer);
      metUnsettledPeer = true;
    }

    return !disputed().contains(peer);
  }

  /** Returns whether a leader may be of this cluster. */
  boolean mayFollow(NodeId leader, GroupId theirs) {
    GroupId own = id();
    if (own != null && own.settled() && own.value() != theirs.value()) {
      settledAtPeers.put(leader, theirs.value());
      return false;
    }
    settledAtPeers.remove(leader);
    return true;
  }

  /** Takes the id of the leader of the present term. */
  void adopt(GroupId id) {
    if (!isSettled() && !id.equals(id())) {
      log.save(log.ballot().withGroupId(id));
    }
  }

  /**
   * Returns whether the group got its id without this replica. Its disk is then of an earlier
   * release or has lost its ballot, and nothing says which cluster it is of.
   */
  boolean isAnonymous() {
    return id() == null && !metUnsettledPeer && !settledAtPeers.isEmpty();
  }

  /** A disk that is old or empty may have forgotten the id, so the peers supply it. */
  void adoptFromPeers() {
    if (disputed().isEmpty()) {
      settledAtPeers.values().stream().findAny().ifPresent(id -> adopt(new GroupId(id, true)));
    }
  }

  void drawIfNone(RandomGenerator random) {
    if (id() == null) {
      adopt(new GroupId(random.nextLong(), false));
    }
  }

  void settle() {
    GroupId own = id();
    if (own != null && !own.settled()) {
      adopt(new GroupId(own.value(), true));
    }
  }

  /** Says in an operator's words which replicas are of different clusters, if any are. */
  Optional<String> problem() {
    List<NodeId> disputed = disputed();
    if (disputed.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        (isSettled()
                ? "its data folder is of another cluster than that of "
                : "the data folders of ")
            + disputed
            + (isSettled() ? "" : " are of different clusters")
            + "; stop the node that has the wrong one, and give it its own or an empty one");
  }

  private boolean isSettled() {
    GroupId own = id();
    return own != null && own.settled();
  }

  private List<NodeId> disputed() {
    GroupId own = id();
    var named = roster.peers().stream().filter(settledAtPeers::containsKey);
    if (own != null && own.settled()) {
      return named
          .filter(peer -> !Long.valueOf(own.value()).equals(settledAtPeers.get(peer)))
          .toList();
    }
    return settledAtPeers.values().stream().distinct().count() > 1 ? named.toList() : List.of();
  }
}
