package io.anabranch.catalog.drive;

import io.anabranch.catalog.state.Act;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Edit;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Task;
import io.anabranch.protocol.BranchRequests.BranchReport;
import io.anabranch.protocol.BranchRequests.Inspect;
import io.anabranch.protocol.BranchRequests.Rename;
import io.anabranch.protocol.BranchRequests.ShardReport;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests.CatalogMarks;
import io.anabranch.protocol.ShardRequests.ReadCatalogMarks;
import io.anabranch.protocol.control.HistoryId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Lets the catalog go on when it, or the branch cluster, was put back from older copies alone. That
 * cluster must not be able to stop production, so the catalog refuses nothing else for it.
 */
final class BranchClusterCheck {
  /** Stands for the creator of a branch that only its shards knew. */
  static final String FINDER = "(restore)";

  /** No real catalog has counted further, and the branch cluster must not use up the counter. */
  private static final long HIGHEST_COUNT = 1L << 30;

  private final Leader leader;
  private final CatalogTerm term;

  BranchClusterCheck(Leader leader) {
    this.leader = leader;
    this.term = leader.term();
  }

  /**
   * Moves the counters past those that the shards have seen, since they ignore lower ones, and
   * lists the branches that only they know, so that those can be dropped.
   *
   * @return whether every branch shard answered, and the catalog was allowed to follow them
   */
  boolean lookAtOrders(Duration patience, BooleanSupplier allowed) {
    CatalogState before = term.state();
    List<CatalogMarks> shards = leader.branches().askWhoever(new ReadCatalogMarks(), patience);
    if (!allowed.getAsBoolean()) {
      return false;
    }
    term.confirm();
    correctNames(before, shards, patience);
    term.update(draft -> {
      CatalogState after = draft.state();
      for (CatalogMarks marks : shards) {
        skipPast(draft, marks.highestNumber());
        if (marks.noticeVersion() > draft.state().usersVersion()
            && skipPast(draft, marks.noticeVersion())) {
          draft.add(new Edit.RenumberUsers(draft.nextOrder()));
        }
        marks
            .branches()
            .forEach((id, name) -> {
              if (isStray(before, after, id)) {
                listAsForgotten(draft, id, name);
              }
            });
        marks
            .lastSwaps()
            .forEach((id, order) -> {
              if (!after.gave(order)) {
                markForgotten(draft, id);
              }
            });
        if (marks.unlocked() != null && before.lastNumber() == after.lastNumber()) {
          marks.unlocked().forEach(id -> lockAgain(before, draft, id));
        }
      }
    });
    return shards.size() == leader.branches().count();
  }

  /**
   * Gateways ask the shards for a name, so those learn a stray's before it is listed. A shard that
   * misses this still reports the wrong name at the next look.
   */
  private void correctNames(CatalogState before, List<CatalogMarks> shards, Duration patience) {
    CatalogState state = term.state();
    Map<DatabaseId, String> names = new HashMap<>();
    for (CatalogMarks marks : shards) {
      marks
          .branches()
          .forEach((id, name) -> {
            Branch listed = state.branches().get(id);
            String wanted =
                listed != null
                    ? listed.name()
                    : isStray(before, state, id) ? strayName(state, id, name) : name;
            // A catalog that gets its later folders back knows the branch by its first name again.
            if (!wanted.equals(name) && List.of(wanted, name).contains(Rename.forgottenName(id))) {
              names.put(id, wanted);
            }
          });
    }
    if (!names.isEmpty()) {
      term.confirm();
      leader.branches().askWhoever(new Rename(names), patience);
    }
  }

  /** A shard that was put back to before a lock has forgotten it. */
  private static void lockAgain(CatalogState before, Draft draft, DatabaseId id) {
    Branch branch = draft.state().branches().get(id);
    if (branch != null
        && branch.isLocked()
        && !branch.isForgotten()
        && before.queue(id).isEmpty()
        && draft.state().queue(id).isEmpty()) {
      draft.put(new Task("lock-" + draft.nextNumber(), branch, FINDER, new Task.SetLock(true)));
      draft.audit(FINDER, "branch.lock", branch.name(), "the branch cluster had lost the lock");
    }
  }

  /** A branch that was made or dropped while the shards were asked is no stray. */
  private static boolean isStray(CatalogState before, CatalogState after, DatabaseId id) {
    boolean isNew = !before.gave(id.value()) && after.gave(id.value());
    return !isNew && !before.branches().containsKey(id);
  }

  private static String strayName(CatalogState state, DatabaseId id, String name) {
    boolean free =
        CatalogState.NAME.matcher(name).matches()
            && !name.equalsIgnoreCase(CatalogState.PRODUCTION_NAME)
            && state.findBranch(name).isEmpty();
    return free ? name : Rename.forgottenName(id);
  }

  /** Returns whether the next order will be above this one. */
  private boolean skipPast(Draft draft, long order) {
    long count = HistoryId.countOf(order);
    if (count > draft.state().lastNumber() && count < HIGHEST_COUNT) {
      term.skipNumbersThrough(count);
      draft.nextNumber();
    }
    return count <= draft.state().lastNumber();
  }

  private static void listAsForgotten(Draft draft, DatabaseId id, String name) {
    CatalogState state = draft.state();
    if (id.value() <= DatabaseId.PRODUCTION.value()
        || state.branches().containsKey(id)
        || state.branches().size() >= 2 * CatalogState.MAX_BRANCHES) {
      return;
    }
    var branch =
        new Branch(
            id,
            strayName(state, id, name),
            new Act(FINDER, draft.now()),
            null,
            Branch.Phase.LIVE,
            Branch.Definition.unedited(state.production().current().version()),
            0,
            null,
            null,
            true,
            null,
            null,
            null,
            null,
            null);
    draft.put(branch);
    draft.audit(FINDER, "branch.found", branch.name(), "only the branch cluster knew of it");
  }

  /** Returns whether every branch shard answered, and every branch could be judged. */
  boolean lookAtBranches(Duration patience) {
    CatalogState before = term.state();
    if (before.branches().isEmpty()) {
      return true;
    }
    List<ShardReport> shards = leader.branches().askWhoever(new Inspect(), patience);
    term.confirm();
    term.update(draft ->
        shards.stream()
            .flatMap(shard -> shard.branches().stream())
            .forEach(report -> {
              if (hadStarted(before, report.branch())) {
                markIfAhead(draft, report);
              }
              recallResume(before, draft, report);
            }));
    // Moving the counters past the shards' takes a number too, which leaves a pause unjudged.
    boolean judged =
        before.lastNumber() == term.state().lastNumber()
            || before.branches().values().stream()
                .noneMatch(branch -> branch.phase() == Branch.Phase.PAUSED);
    return judged && shards.size() == leader.branches().count();
  }

  /**
   * Until then, a shard may hold it as of a cut that was given up, or that is yet to be rewound.
   */
  private static boolean hadStarted(CatalogState state, DatabaseId id) {
    Branch branch = state.branches().get(id);
    return branch != null && branch.phase() != Branch.Phase.SEEDING;
  }

  private static void markIfAhead(Draft draft, BranchReport report) {
    Branch branch = draft.state().branches().get(report.branch());
    if (branch != null
        && report.schemaVersion()
            > StalenessCheck.highestVersion(
                draft.state(), branch.id(), branch.definition().version())) {
      markForgotten(draft, branch.id());
    }
  }

  private static void markForgotten(Draft draft, DatabaseId id) {
    Branch branch = draft.state().branches().get(id);
    if (branch != null && !branch.isForgotten()) {
      draft.put(branch.asForgotten());
      Failure forgotten = Failure.refused(Refusals.forgottenBranch(branch));
      draft
          .state()
          .latestMerge(branch.id())
          .filter(merge -> merge.isOpen() && !merge.isUnderWay())
          .ifPresent(merge -> draft.put(merge.stopped(forgotten, draft.now())));
    }
  }

  /** A resume takes a number first, so if none was taken meanwhile, this one was forgotten. */
  private static void recallResume(CatalogState before, Draft draft, BranchReport report) {
    Branch branch = draft.state().branches().get(report.branch());
    if (branch != null
        && branch.phase() == Branch.Phase.PAUSED
        && report.feeding().knowsNoPause()
        && before.queue(branch.id()).isEmpty()
        && before.lastNumber() == draft.state().lastNumber()) {
      draft.put(branch.with(Branch.Phase.LIVE));
    }
  }
}
