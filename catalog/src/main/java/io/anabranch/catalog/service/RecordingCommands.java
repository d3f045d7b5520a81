package io.anabranch.catalog.service;

import io.anabranch.api.ApiException;
import io.anabranch.api.Messages;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Recordings;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.RankDriver;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.MigrationHistory;
import io.anabranch.protocol.OwnWriteRequests.Summary;
import java.util.List;
import java.util.Objects;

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
    List<Summary> shards = leader.branches().askAll(MigrationHistory.summarize(state, branch));
    var guard = new RowGuard(state, branch, shards);
    return MigrationHistory.of(
        state, branch, guard.leftByRecording(), guard.unordered(), Summary.histories(shards));
  }

  Messages.Empty recorded(Caller caller, String name, Recordings.Done done) {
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
}
