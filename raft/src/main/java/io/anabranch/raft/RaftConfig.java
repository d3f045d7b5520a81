package io.anabranch.raft;

import com.google.common.base.Preconditions;
import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a replica lives and who its peers are.
 *
 * @param folder for the log and snapshots, on the state machine's file system
 * @param group unique among the groups that share a transport
 * @param membership the founders, or any that {@link RaftGroup#reconfigure} has returned. A later
 *     one on the disk or from a peer replaces it. A replica that is to join is not yet in it.
 * @param preference names, on any thread, who takes over whenever it has been healthy for a while
 * @param founded says, on any thread, whether the group is known to have had a leader. Replicas
 *     that are all empty then wait for its data.
 * @param notaries names, on any thread, a few nodes outside the group that serve a {@link Notary}
 */
public record RaftConfig(
    Path folder,
    int group,
    NodeId self,
    Membership membership,
    Supplier<Optional<NodeId>> preference,
    BooleanSupplier founded,
    Supplier<List<NodeId>> notaries,
    RaftTuning tuning) {
  /** Describes one of the founders, which are in the same order on each. */
  public RaftConfig(
      Path folder,
      int group,
      NodeId self,
      List<NodeId> founders,
      @Nullable NodeId preferredLeader,
      RaftTuning tuning) {
    this(
        folder,
        group,
        self,
        Membership.founding(founders),
        () -> Optional.ofNullable(preferredLeader),
        () -> false,
        List::of,
        tuning);
    Preconditions.checkArgument(
        founders.contains(self), "the members %s must include %s", founders, self);
  }

  public RaftConfig(
      Path folder,
      int group,
      NodeId self,
      List<NodeId> founders,
      @Nullable NodeId preferredLeader) {
    this(folder, group, self, founders, preferredLeader, RaftTuning.DEFAULT);
  }

  public @Nullable NodeId preferredLeader() {
    return preference.get().orElse(null);
  }
}
