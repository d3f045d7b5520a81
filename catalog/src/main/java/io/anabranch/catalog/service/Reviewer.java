package io.anabranch.catalog.service;

import io.anabranch.api.MergeStatus;
import io.anabranch.api.Waiver;
import io.anabranch.base.MigrationTables;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.Rewrites;
import io.anabranch.catalog.drive.Shards;
import io.anabranch.catalog.drive.SharedMigrations;
import io.anabranch.catalog.drive.Stopped;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.LeftRows;
import io.anabranch.catalog.state.MigrationHistory;
import io.anabranch.catalog.state.Review;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableWork;
import io.anabranch.net.CallException;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.OwnWriteRequests.OwnHistory;
import io.anabranch.protocol.OwnWriteRequests.Summarize;
import io.anabranch.protocol.OwnWriteRequests.Summary;
import io.anabranch.protocol.ShardRequests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Looks for what a clean diff does not show: rows of a migration that a merge would leave behind, a
 * migration that has run before, and the rows that would block the merge.
 */
final class Reviewer {
  private static final int NAMED_MISFITS = 20;
  private static final int NAMED_BACKFILLS = 20;

  /** For what can be done without, when a shard is down. */
  private static final Duration BRIEF = Duration.ofSeconds(1);

  private final Leader leader;

  Reviewer(Leader leader) {
    this.leader = leader;
  }

  /** Returns the review, or throws {@link Stopped} with every cause that has not been waived. */
  Review review(
      CatalogState state,
      Branch branch,
      MergeResult diff,
      Set<Waiver> waived,
      Set<String> historyTables) {
    SchemaChange change = diff.forProduction();
    if (readsRows(change)) {
      catchUp(branch);
    }
    var unanswered =
        new Review(
            waived,
            Rewrites.repeated(state, diff),
            null,
            null,
            historyTables.isEmpty() ? null : historyTables,
            null);
    Function<Shards, Review> asking = shards -> requested(state, branch, diff, unanswered, shards);
    Review review =
        waived.contains(Waiver.WITHOUT_ROWS)
            ? ifAnswered(asking).orElse(unanswered)
            : asking.apply(leader.branches());
    Set<Waiver> needed = EnumSet.noneOf(Waiver.class);
    List<String> lines = new ArrayList<>();
    if (!review.left().isEmpty() && !waived.contains(Waiver.WITHOUT_ROWS)) {
      needed.add(Waiver.WITHOUT_ROWS);
      lines.add(
          "branch " + branch.name() + " ran a backfill or wrote rows, and a merge carries no rows");
      lines.addAll(reasons(review.left()));
      lines.add(waysOut(branch, review));
    }
    if (!review.repeats().isEmpty() && !waived.contains(Waiver.REPEAT)) {
      needed.add(Waiver.REPEAT);
      lines.add("branch " + branch.name() + " seems to run a migration a second time");
      lines.addAll(review.repeats());
      lines.add(
          "If a migration tool ran it again, production lacks its history: see anabranch"
              + " record-migrations --help. To rewrite the values again: anabranch merge request "
              + branch.name()
              + " --repeat");
    }
    if (!needed.isEmpty()) {
      throw new Stopped(Failure.refusedUnless(needed, String.join("\n", lines)));
    }
    return review;
  }

  private static String waysOut(Branch branch, Review review) {
    // A reset would discard the record of the migration together with its rows.
    boolean hasHistory =
        review.left().stream().anyMatch(rows -> !rows.marks().isEmpty())
            || !review.historyTables().isEmpty()
            || Objects.requireNonNull(review.rows()).own().stream()
                .map(MergeStatus.OwnRows::table)
                .anyMatch(MigrationTables::isKnown);
    return "On a new branch, run the migration through anabranch url BRANCH --migration, where an UPDATE of each row from its own columns merges."
        + " Make other changes of rows on production, with anabranch backfill"
        + (hasHistory
            ? ""
            : "; or, if tests wrote the rows, discard them: anabranch branch reset "
                + branch.name())
        + "; or merge without them: anabranch merge request "
        + branch.name()
        + " --without-rows";
  }

  private static Review requested(
      CatalogState state, Branch branch, MergeResult diff, Review review, Shards shards) {
    Summarize request = MigrationHistory.summarize(state, branch, review);
    List<Summary> summaries = shards.askAll(request);
    Map<String, OwnHistory> histories = Summary.histories(summaries);
    SharedMigrations.requireMergeable(state, branch, diff, histories);
    return judged(
        state,
        branch,
        request.histories() == null ? review : review.withHistories(histories),
        summaries,
        misfits(shards, branch, diff.forProduction()));
  }

  /**
   * Returns the review with the branch's rows as they are now, if its shards answer promptly. It
   * throws if the branch no longer has the history that goes with the merge.
   */
  Review refresh(CatalogState state, Branch branch, Review review) {
    SchemaChange change = state.diff(branch).forProduction();
    return ifAnswered(
            shards -> {
              List<Summary> summaries =
                  shards.askAll(MigrationHistory.summarize(state, branch, review));
              requireHistory(branch, review, Summary.histories(summaries));
              return judged(state, branch, review, summaries, misfits(shards, branch, change));
            })
        .orElse(review);
  }

  private static void requireHistory(Branch branch, Review review, Map<String, OwnHistory> now) {
    Set<String> erased = review.erasedHistories(now);
    // A reset is meant, and the merge warns of it.
    erased.removeIf(table ->
        !now.containsKey(table) && branch.definition().historyThatWasReset().contains(table));
    if (!erased.isEmpty() && !branch.definition().edits().isEmpty()) {
      throw Guards.refused(
          ("rows of %2$s were deleted or replaced on branch %1$s after its request, so production would get a wrong history of migrations."
                  + " If tests did that, keep them from that table, and run the migrations on a new branch."
                  + " If the migration tool did, run: anabranch merge request %1$s")
              .formatted(branch.name(), String.join(", ", erased)));
    }
  }

  /** Returns the review with the rows that are written by now, if the shards answer promptly. */
  Review withWrites(CatalogState state, Branch branch, Review review) {
    Summarize request = MigrationHistory.summarize(state, branch, review);
    return ifAnswered(shards -> judged(state, branch, review, shards.askAll(request), List.of()))
        .orElse(review);
  }

  private Optional<Review> ifAnswered(Function<Shards, Review> asking) {
    try {
      return Optional.of(asking.apply(leader.branches().withPatience(BRIEF)));
    } catch (CallException _) {
      return Optional.empty();
    } catch (SqlException e) {
      // The shards have lost the branch, and its merge needs only what the catalog holds.
      if (e.state() == SqlState.INVALID_CATALOG_NAME) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Gives the feed a moment, so that a misfit written just before the request is found. */
  private void catchUp(Branch branch) {
    if (branch.phase() != Branch.Phase.LIVE) {
      return;
    }
    try {
      List<ShardRequests.Position> positions =
          leader
              .production()
              .withPatience(BRIEF)
              .askAll(new ShardRequests.ReadPosition(DatabaseId.PRODUCTION));
      leader
          .branches()
          .withPatience(BRIEF)
          .askEach(shard ->
              new BranchRequests.Await(
                  branch.id(), positions.get(shard).value(), Shards.POLL_MILLIS));
    } catch (CallException _) {
      // Misfits are only a warning, and the merge itself finds every one.
    }
  }

  /** No row can block a merge that reads none. */
  private static boolean readsRows(SchemaChange change) {
    return change.tables().stream().anyMatch(table -> TableWork.of(table) != TableWork.NONE);
  }

  private static List<Misfit.Listing> misfits(Shards shards, Branch branch, SchemaChange change) {
    return readsRows(change)
        ? shards.askAll(new BranchRequests.ListMisfits(branch.id(), NAMED_MISFITS, change))
        : List.of();
  }

  private static Review judged(
      CatalogState state,
      Branch branch,
      Review review,
      List<Summary> summaries,
      List<Misfit.Listing> misfits) {
    Map<String, Long> own = Summary.rowsByTable(summaries);
    List<String> lostHistory = new ArrayList<>(branch.definition().historyThatWasReset());
    lostHistory.removeAll(own.keySet());
    List<LeftRows> left = new RowGuard(state, branch, summaries).leftByMerging(review);
    return review.with(
        new Review.Rows(
            own.entrySet().stream()
                .map(table -> new MergeStatus.OwnRows(table.getKey(), table.getValue()))
                .toList(),
            reasons(left),
            misfits.stream().mapToLong(Misfit.Listing::count).sum(),
            Failure.ShardMisfit.first(misfits, NAMED_MISFITS),
            lostHistory.isEmpty() ? null : lostHistory,
            left));
  }

  private static List<String> reasons(List<LeftRows> left) {
    return left.stream().map(LeftRows::reason).limit(NAMED_BACKFILLS).toList();
  }
}
