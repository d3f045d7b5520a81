package io.anabranch.raft;

import io.anabranch.net.NodeId;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where a replica lives and who its peers are.
 *
 * @param folder for the log and snapshots, on the state machine's file system
 * @param group unique among the groups that share a transport
 * @param members all replicas, this one included, in the same order on each
 * @param preferredLeader takes over whenever it has been healthy for a while
 */
public record RaftConfig(
    Path folder,
    int group,
    NodeId self,
    List<NodeId> members,
    @Nullable NodeId preferredLeader,
    RaftTuning tuning) {
  public RaftConfig {
    members = List.copyOf(members);
    if (!members.contains(self) || Set.copyOf(members).size() != members.size()) {
      throw new IllegalArgumentException(
          "the members " + members + " must be distinct and include " + self);
    }
  }

  public RaftConfig(
      Path folder, int group, NodeId self, List<NodeId> members, @Nullable NodeId preferredLeader) {
    this(folder, group, self, members, preferredLeader, RaftTuning.DEFAULT);
  }

  List<NodeId> peers() {
    return members.stream().filter(member -> !member.equals(self)).toList();
  }

  int majority() {
    return members.size() / 2 + 1;
  }
}
