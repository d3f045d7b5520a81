package io.anabranch.branching;

import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.HiddenKeys;
import io.anabranch.branching.feed.MirrorHost;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.branching.support.Handlers;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.TablePurpose;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.NodeKind;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests.Found;
import io.anabranch.protocol.HistoryRequests.ReadHistory;
import io.anabranch.protocol.OwnWriteRequests.NoteHistory;
import io.anabranch.protocol.OwnWriteRequests.NoteUpdates;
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
    handlers.serveAsLeader(ReadHistory.class, Set.of(NodeKind.CATALOG), this::readHistory);
  }

  private CompletableFuture<Found> readHistory(ReadHistory request) {
    Branch branch = host.data().started(request.database());
    List<Table> tables =
        branch.schema().tables().stream()
            .filter(table -> request.tables().contains(table.name()))
            .toList();
    if (tables.stream()
        .anyMatch(table -> host.shard().isCommitting(request.database(), table.id()))) {
      throw new CallException.NotDelivered("a row of the branch's history is being committed");
    }
    Snapshot snapshot = host.data().store().snapshot();
    return host.scheduler()
        .offload(() ->
            new Found(
                branch.schema().version(),
                tables.stream().map(table -> branch.history(table, snapshot)).toList()))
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
    List<TableWrites> writes = host.data().written().report(id, branch, committing);
    Snapshot snapshot = host.data().store().snapshot();
    return host.scheduler()
        .offload(() ->
            new Summary(
                branch.ownRowsByTable(snapshot),
                writes.stream()
                    .filter(table -> !wasOnlyRefilled(branch, table.table(), snapshot))
                    .toList(),
                Set.of(),
                null))
        .whenComplete((_, _) -> snapshot.close());
  }

  private static boolean wasOnlyRefilled(Branch branch, TableId id, Snapshot snapshot) {
    Table table = branch.schema().table(id);
    return TablePurpose.of(table) == TablePurpose.REFILLED
        && HiddenKeys.areInserts(branch.overlay(), table, snapshot);
  }
}
