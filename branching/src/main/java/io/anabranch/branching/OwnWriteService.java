package io.anabranch.branching;

import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.HiddenKeys;
import io.anabranch.branching.feed.MirrorHost;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.branching.support.Handlers;
import io.anabranch.branching.written.OwnHistories;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.TablePurpose;
import io.anabranch.net.Done;
import io.anabranch.net.NodeKind;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.OwnWriteRequests.NoteHistory;
import io.anabranch.protocol.OwnWriteRequests.NoteUpdates;
import io.anabranch.protocol.OwnWriteRequests.OwnKeys;
import io.anabranch.protocol.OwnWriteRequests.ReadOwnKeys;
import io.anabranch.protocol.OwnWriteRequests.Summarize;
import io.anabranch.protocol.OwnWriteRequests.Summary;
import io.anabranch.protocol.OwnWriteRequests.TableWrites;
import io.anabranch.store.Snapshot;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Keeps and reports what a merge would leave behind on a branch. */
final class OwnWriteService {
  private final MirrorHost host;

  OwnWriteService(MirrorHost host) {
    this.host = host;
  }

  void register(Handlers handlers) {
    handlers.serveAsLeader(NoteUpdates.class, Set.of(NodeKind.BRANCH_GATEWAY), this::note);
    handlers.serveAsLeader(
        NoteHistory.class,
        Set.of(NodeKind.BRANCH_GATEWAY),
        note -> log(new MirrorCommand.NoteHistory(note.branch(), note.write())));
    handlers.serveAsLeader(Summarize.class, Set.of(NodeKind.CATALOG), this::summarize);
    handlers.serveAsLeader(ReadOwnKeys.class, Set.of(NodeKind.CATALOG), this::readKeys);
  }

  private CompletableFuture<OwnKeys> readKeys(ReadOwnKeys request) {
    Branch branch = host.data().started(request.branch());
    Snapshot snapshot = host.data().store().snapshot();
    return host.scheduler()
        .offload(() -> OwnHistories.keys(branch, request.tables(), snapshot))
        .whenComplete((_, _) -> snapshot.close());
  }

  private CompletableFuture<Done> note(NoteUpdates note) {
    Branch branch = host.data().started(note.branch());
    return host.data().written().knows(note.branch(), branch, note.updates())
        ? CompletableFuture.completedFuture(Done.DONE)
        : log(new MirrorCommand.NoteKeyless(note.branch(), note.updates()));
  }

  private CompletableFuture<Done> log(MirrorCommand command) {
    return host.shard().propose(command.encode()).thenApply(_ -> Done.DONE);
  }

  private CompletableFuture<Summary> summarize(Summarize request) {
    DatabaseId id = request.branch();
    Branch branch = host.data().started(id);
    Predicate<TableId> committing = table -> host.shard().isCommitting(id, table);
    Set<String> histories = request.histories();
    List<TableWrites> writes =
        histories == null
            ? host.data().written().reportAsFills(id, branch, committing)
            : host.data().written().report(id, branch, committing);
    Snapshot snapshot = host.data().store().snapshot();
    return host.scheduler()
        .offload(() ->
            new Summary(
                branch.ownRowsByTable(snapshot),
                writes.stream()
                    .filter(table -> !wasOnlyRefilled(branch, table.table(), snapshot))
                    .toList(),
                Set.of(),
                histories == null ? null : OwnHistories.read(branch, histories, snapshot)))
        .whenComplete((_, _) -> snapshot.close());
  }

  private static boolean wasOnlyRefilled(Branch branch, TableId id, Snapshot snapshot) {
    Table table = branch.schema().table(id);
    return TablePurpose.of(table) == TablePurpose.REFILLED
        && HiddenKeys.areInserts(branch.overlay(), table, snapshot);
  }
}
