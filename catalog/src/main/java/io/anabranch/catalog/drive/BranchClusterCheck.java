package io.anabranch.catalog.drive;

import io.anabranch.catalog.state.Act;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Edit;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Term;
import io.anabranch.protocol.BranchRequests.BranchReport;
import io.anabranch.protocol.BranchRequests.Inspect;
import io.anabranch.protocol.BranchRequests.Rename;
import io.anabranch.protocol.BranchRequests.ShardReport;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests.CatalogMarks;
import io.anabranch.protocol.ShardRequests.Notice;
import io.anabranch.protocol.ShardRequests.ReadCatalogMarks;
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

  /** No real catalog is further behind, and the branch cluster must not use up a counter. */
  private static final long LONGEST_LEAP = 1L << 32;

  private final Leader leader;
  private final Term term;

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
      long lastNumber = draft.state().lastNumber();
      Notice users = UserPublisher.forBranches(leader).notice(draft.state());
      for (CatalogMarks marks : shards) {
        skipNumbers(draft, marks.highestNumber());
        replaceUsers(draft, users, marks);
        listStrays(draft, before, lastNumber, marks);
      }
    });
    return shards.size() == leader.branches().count();
  }

  /** Lists the dropped branches that have come back with older copies of their shards. */
  void lookForStrays(Duration patience) {
    CatalogState before = term.state();
    List<CatalogMarks> shards = leader.branches().askWhoever(new ReadCatalogMarks(), patience);
    correctNames(before, shards, patience);
    term.update(draft ->
        shards.forEach(marks -> listStrays(draft, before, draft.state().lastNumber(), marks)));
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
                    : isStray(before, state.lastNumber(), id) ? strayName(state, id, name) : name;
            // A catalog that gets its later folders back knows the branch by its first name again.
            if (!wanted.equals(name) && List.of(wanted, name).contains(forgottenName(id))) {
              names.put(id, wanted);
            }
          });
    }
    if (!names.isEmpty()) {
      term.confirm();
      leader.branches().askWhoever(new Rename(names), patience);
    }
  }

  /** A branch that was made or dropped while the shards were asked is no stray. */
  private static boolean isStray(CatalogState before, long lastNumberAfter, DatabaseId id) {
    boolean isNew = id.value() > before.lastNumber() && id.value() <= lastNumberAfter;
    return !isNew && !before.branches().containsKey(id);
  }

  private static String strayName(CatalogState state, DatabaseId id, String name) {
    boolean free =
        CatalogState.NAME.matcher(name).matches()
            && !name.equalsIgnoreCase(CatalogState.PRODUCTION_NAME)
            && state.findBranch(name).isEmpty();
    return free ? name : forgottenName(id);
  }

  private static String forgottenName(DatabaseId id) {
    return "forgotten-" + id.value();
  }

  private static void listStrays(
      Draft draft, CatalogState before, long lastNumberAfter, CatalogMarks marks) {
    marks
        .branches()
        .forEach((id, name) -> {
          if (isStray(before, lastNumberAfter, id)) {
            listAsForgotten(draft, id, name);
          }
        });
  }

  private void skipNumbers(Draft draft, long used) {
    long last = draft.state().lastNumber();
    if (used > last && used - last < LONGEST_LEAP) {
      term.skipNumbersThrough(used);
      draft.nextNumber();
    }
  }

  private static void replaceUsers(Draft draft, Notice ours, CatalogMarks marks) {
    long held = marks.noticeVersion();
    long version = draft.state().usersVersion();
    boolean same = held == ours.version() && marks.noticeHash() == ours.content().hashCode();
    if (held > 0 && held >= version && held - version < LONGEST_LEAP && !same) {
      draft.add(new Edit.RenumberUsers(held + 1));
    }
  }

  private static void listAsForgotten(Draft draft, DatabaseId id, String name) {
    CatalogState state = draft.state();
    if (id.value() <= DatabaseId.PRODUCTION.value()
        || id.value() > state.lastNumber()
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
            true);
    draft.put(branch);
    draft.audit(FINDER, "branch.found", branch.name(), "only the branch cluster knew of it");
  }

  /** Returns whether every branch shard answered. */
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
              markIfForgotten(draft, report);
              recallResume(before, draft, report);
            }));
    return shards.size() == leader.branches().count();
  }

  private static void markIfForgotten(Draft draft, BranchReport report) {
    Branch branch = draft.state().branches().get(report.branch());
    if (branch != null
        && !branch.isForgotten()
        && report.schemaVersion()
            > StalenessCheck.highestVersion(
                draft.state(), branch.id(), branch.definition().version())) {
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
