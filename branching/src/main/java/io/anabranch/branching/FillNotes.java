package io.anabranch.branching;

import io.anabranch.base.version.VersionGate;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.feed.MirrorHost;
import io.anabranch.branching.mirror.BranchEntry;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.protocol.KeylessUpdate;
import java.time.Duration;
import java.util.List;

/**
 * While the cluster may go back to 0.4.0, logs every written table's new columns as filled. That
 * release found fills as it applied them, and would let a request pass over those that this one
 * applied. It is for one term of a leader, on the loop.
 */
final class FillNotes {
  private static final Duration DELAY = Duration.ofMillis(100);

  private final MirrorHost host;
  private boolean due;
  private boolean stopped;

  FillNotes(MirrorHost host) {
    this.host = host;
  }

  void rowsWritten() {
    if (!due) {
      due = true;
      host.shard().loop().schedule(DELAY, this::note);
    }
  }

  void stop() {
    stopped = true;
  }

  private void note() {
    // It then stays due, so that no commit schedules it again.
    if (stopped || VersionGate.allows(6)) {
      return;
    }
    due = false;
    for (BranchEntry entry : List.copyOf(host.data().entries())) {
      Branch branch = entry.branch();
      List<KeylessUpdate> fills =
          branch == null ? List.of() : host.data().written().unnotedFills(entry.id(), branch);
      if (!fills.isEmpty()) {
        var _ = host.shard().propose(new MirrorCommand.NoteKeyless(entry.id(), fills).encode());
      }
    }
  }
}
