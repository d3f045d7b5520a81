package io.anabranch.catalog.service;

import io.anabranch.api.ApiException;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Messages;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Recordings;
import io.anabranch.api.Role;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.RankDriver;
import io.anabranch.catalog.drive.SharedMigrations;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.MigrationHistory;
import io.anabranch.protocol.OwnWriteRequests.OwnKeys;
import io.anabranch.protocol.OwnWriteRequests.ReadOwnKeys;
import io.anabranch.protocol.OwnWriteRequests.Summarize;
import io.anabranch.protocol.OwnWriteRequests.Summary;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The catalog's part of {@code record-migrations}, which does the rest as an SQL client. */
final class RecordingCommands {
  private final Leader leader;
  private final CatalogTerm term;

  RecordingCommands(Leader leader) {
    this.leader = leader;
    this.term = leader.term();
  }

  Recordings show(String name) {
    CatalogState state = term.state();
    Branch branch = Guards.startedBranch(state, name);
    Summarize summarize = MigrationHistory.summarize(state, branch);
    List<Summary> shards = leader.branches().askAll(summarize);
    SharedMigrations.requireRecordable(
        state,
        branch,
        Summary.histories(shards),
        other ->
            Summary.histories(leader.branches().askAll(MigrationHistory.summarize(state, other))));
    var guard = new RowGuard(state, branch, shards);
    return MigrationHistory.of(
        state,
        branch,
        guard.leftByRecording(),
        guard.unordered(),
        Summary.histories(shards),
        ownKeys(state, summarize));
  }

  /** These stand in for the feed, if a branch has lost that at its own merge. */
  private @Nullable Map<String, List<Map<String, String>>> ownKeys(
      CatalogState state, Summarize of) {
    Set<String> histories = of.histories();
    if (histories == null
        || state
            .latestMerge(of.branch())
            .filter(merge -> merge.state() == State.MERGED)
            .isEmpty()) {
      return null;
    }
    List<OwnKeys> shards = leader.branches().askAll(new ReadOwnKeys(of.branch(), histories));
    return histories.stream()
        .filter(table -> shards.stream().allMatch(shard -> shard.byTable().containsKey(table)))
        .collect(
            Collectors.toMap(
                table -> table,
                table ->
                    shards.stream()
                        .flatMap(shard -> shard.byTable().getOrDefault(table, List.of()).stream())
                        .toList()));
  }

  Messages.Empty recorded(Caller caller, String name, Recordings.Done done) {
    // The note says that production's history was written, so it takes a user who may write that.
    Routes.requireRole(caller, Set.of(Role.APPLICATION));
    List<Recordings.Mark> marks = Objects.requireNonNullElse(done.marks(), List.of());
    if (marks.stream().anyMatch(Objects::isNull)) {
      throw new ApiException(Kind.BAD_REQUEST, "a mark cannot be null");
    }
    caller.once(
        term,
        draft -> {
          Branch branch = Guards.branch(draft.state(), name);
          Merge merge = draft.state().merges().get(done.id());
          if (merge == null || !merge.branch().equals(branch.id())) {
            throw new ApiException(
                Kind.NOT_FOUND, "branch %s has no merge %d".formatted(name, done.id()));
          }
          if (Boolean.TRUE.equals(done.begins())) {
            begin(draft, merge, marks);
            return merge.id();
          }
          MigrationHistory.noteApart(draft);
          MigrationHistory.recorded(draft, merge, marks);
          draft.audit(caller.name(), "merge.recorded", name, "merge " + merge.id());
          long version = draft.state().production().current().version();
          for (Branch other : List.copyOf(draft.state().branches().values())) {
            if (!other.id().equals(branch.id()) && other.definition().baseVersion() == version) {
              RankDriver.enqueue(draft, other);
            }
          }
          return merge.id();
        });
    return Messages.Empty.EMPTY;
  }

  private static void begin(Draft draft, Merge merge, List<Recordings.Mark> marks) {
    List<Recordings.Mark> kept = Recordings.Done.of(merge.id(), marks, true).marks();
    draft.put(merge.with(merge.migrations().withBegun(marks.isEmpty() ? null : kept)));
  }
}
