package io.anabranch.branching;

import io.anabranch.branching.branch.Backfills;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.feed.MirrorHost;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.branching.support.Handlers;
import io.anabranch.net.Done;
import io.anabranch.net.NodeKind;
import io.anabranch.protocol.OwnWriteRequests.NoteUpdates;
import io.anabranch.protocol.OwnWriteRequests.Summarize;
import io.anabranch.protocol.OwnWriteRequests.Summary;
import io.anabranch.store.Snapshot;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Keeps and reports what a merge would leave behind on a branch. */
final class OwnWriteService {
  private final MirrorHost host;

  OwnWriteService(MirrorHost host) {
    this.host = host;
  }

  void register(Handlers handlers) {
    handlers.serveAsLeader(NoteUpdates.class, Set.of(NodeKind.BRANCH_GATEWAY), this::note);
    handlers.serveAsLeader(Summarize.class, Set.of(NodeKind.CATALOG), this::summarize);
  }

  private CompletableFuture<Done> note(NoteUpdates note) {
    Branch branch = host.data().started(note.branch());
    Backfills known = branch.overlay().backfills();
    if (known.with(note.updates(), branch.anchor().edits()).equals(known)) {
      return CompletableFuture.completedFuture(Done.DONE);
    }
    var command = new MirrorCommand.NoteUpdates(note.branch(), note.updates());
    return host.shard().propose(command.encode()).thenApply(_ -> Done.DONE);
  }

  private CompletableFuture<Summary> summarize(Summarize request) {
    Branch branch = host.data().started(request.branch());
    Snapshot snapshot = host.data().store().snapshot();
    return host.scheduler()
        .offload(() ->
            new Summary(
                branch.ownRowsByTable(snapshot),
                branch
                    .overlay()
                    .backfills()
                    .lostByMerging(branch.anchor().edits(), branch.overlay().rows().schema())))
        .whenComplete((_, _) -> snapshot.close());
  }
}
