package io.anabranch.catalog.service;

import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Waiver;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.drive.Feed;
import io.anabranch.catalog.drive.HistoryCourier;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.Rewrites;
import io.anabranch.catalog.drive.SeedCourier;
import io.anabranch.catalog.drive.Shards;
import io.anabranch.catalog.drive.Stopped;
import io.anabranch.catalog.history.BranchHistory;
import io.anabranch.catalog.history.BranchSeeds;
import io.anabranch.catalog.history.ToolTable;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.HistoryScript;
import io.anabranch.catalog.state.LeftRows;
import io.anabranch.catalog.state.Review;
import io.anabranch.merge.Effects;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableWork;
import io.anabranch.net.CallException;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.OwnWriteRequests.Summarize;
import io.anabranch.protocol.OwnWriteRequests.Summary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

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
      Set<String> historyTables,
      HistoryScript script) {
    SchemaChange change = diff.forProduction();
    if (readsRows(change)) {
      // So that a misfit written just before the request is found.
      Feed.catchUp(leader, branch);
    }
    var unanswered =
        new Review(
                waived,
                Rewrites.repeated(state, diff),
                null,
                null,
                historyTables.isEmpty() ? null : historyTables,
                null,
                null)
            .with(script);
    Function<Shards, Review> asking = shards -> judged(state, branch, unanswered, shards, change);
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
    List<String> lost = lostHistories(state, branch, review);
    if (!lost.isEmpty() && !waived.contains(Waiver.WITHOUT_ROWS)) {
      needed.add(Waiver.WITHOUT_ROWS);
      lines.add(
          "a reset discarded the history of migrations in %s, and kept the edits; run it on a new branch, or mark the migrations as run on this one"
              .formatted(String.join(", ", lost)));
    }
    if (!review.repeats().isEmpty() && !waived.contains(Waiver.REPEAT)) {
      needed.add(Waiver.REPEAT);
      lines.add("branch " + branch.name() + " seems to run a migration a second time");
      lines.addAll(review.repeats());
      lines.add(
          "To rewrite the values again: anabranch merge request " + branch.name() + " --repeat");
    }
    if (!needed.isEmpty()) {
      throw new Stopped(Failure.refusedUnless(needed, String.join("\n", lines)));
    }
    return review;
  }

  private static String waysOut(Branch branch, Review review) {
    // After a reset, the history would still list the migration of these rows.
    boolean hasHistory =
        review.left().stream().anyMatch(rows -> !rows.marks().isEmpty())
            || !review.historyTables().isEmpty()
            || !review.script().edits().isEmpty();
    return "On a new branch, run the migration through anabranch url BRANCH --migration, where INSERT ... VALUES and an UPDATE of each row from its own columns merge."
        + " Make other changes of rows on production, with anabranch backfill"
        + (hasHistory
            ? ""
            : "; or, if tests wrote the rows, discard them: anabranch branch reset "
                + branch.name())
        + "; or merge without them: anabranch merge request "
        + branch.name()
        + " --without-rows";
  }

  /**
   * Returns the history that a request is to carry, or throws {@link Stopped}. No waiver lets a
   * merge do without it, so a branch that has a tool's table must answer.
   */
  HistoryScript history(CatalogState state, Branch branch, Set<String> named) {
    BranchHistory history = historyNow(state, branch, named, leader.branches());
    if (!history.emptied().isEmpty() && dropsNothing(state, branch)) {
      throw new Stopped(
          Failure.refused(
              "branch %s has emptied the history in %s, and drops nothing, as a rollback would; keep tests from that table, and run the migrations on a new branch"
                  .formatted(branch.name(), String.join(", ", history.emptied()))));
    }
    HistoryScript script = HistoryCourier.scriptOf(history);
    new HistoryCourier(leader).requireMergeable(state, branch, script.edits());
    return script.withSeeds(SeedCourier.statements(state, branch, named));
  }

  private static boolean dropsNothing(CatalogState state, Branch branch) {
    Branch.Definition own = branch.definition();
    return Effects.of(state.production().at(own.baseVersion()), own.edits().withoutLineages())
        .stream()
        .noneMatch(Effects::isDrop);
  }

  private static BranchHistory historyNow(
      CatalogState state, Branch branch, Set<String> named, Shards shards) {
    Set<String> tables = HistoryCourier.tablesOf(state, branch, named);
    if (!HistoryCourier.isInUse()
        && !tables.isEmpty()
        && Summary.rowsByTable(shards.askAll(new Summarize(branch.id()))).keySet().stream()
            .anyMatch(table -> tables.contains(table) && !ToolTable.isRefilled(table))) {
      throw new Stopped(
          Failure.refused(
              "branch %s has a history of migrations, which no merge can carry yet; run: anabranch upgrade finish"
                  .formatted(branch.name())));
    }
    return HistoryCourier.ofBranch(shards, state, branch, tables);
  }

  /** Throws if the branch answers promptly, and lists other migrations than were reviewed. */
  void requireSameHistory(CatalogState state, Branch branch, Review review) {
    SeedCourier.requireReviewed(state, branch, review);
    HistoryScript now =
        ifAnswered(shards ->
                HistoryCourier.scriptOf(historyNow(state, branch, review.historyTables(), shards)))
            .orElse(review.script());
    if (!now.listsLike(review.script()) || review.leavesHistoryBehind()) {
      throw Guards.refused(
          ("the history of migrations on branch %1$s is not the one that its request showed."
                  + " If tests changed it, keep them from that table, and run the migrations on a new branch."
                  + " Otherwise run: anabranch merge request %1$s")
              .formatted(branch.name()));
    }
  }

  /**
   * Returns the review with the history that a request would show now, if the shards answer
   * promptly.
   */
  Review withHistory(CatalogState state, Branch branch, Review review) {
    boolean requested = review.hasVerdict() || !review.script().edits().isEmpty();
    HistoryScript script =
        ifAnswered(shards ->
                HistoryCourier.ofBranch(
                        shards, state, branch, HistoryCourier.tablesOf(state, branch))
                    .script())
            .filter(now -> !requested || !now.listsLike(review.script()))
            .orElse(review.script());
    return review.with(
        script.withSeeds(SeedCourier.statements(state, branch, review.historyTables())));
  }

  /** Returns the conflicts of a review's history, if production answers promptly. */
  List<Diff.Conflict> conflicts(CatalogState state, Branch branch, Review review) {
    try {
      return HistoryCourier.conflicts(
          leader.production().withPatience(BRIEF), state, branch, review.script().edits());
    } catch (CallException _) {
      return List.of();
    }
  }

  private static List<String> lostHistories(CatalogState state, Branch branch, Review review) {
    Set<String> tables = HistoryCourier.tablesOf(state, branch, review.historyTables());
    return Objects.requireNonNullElse(review.rows(), Review.Rows.NONE)
        .tablesWithLostHistory()
        .stream()
        .filter(table -> tables.contains(table) && !ToolTable.isRefilled(table))
        .toList();
  }

  /** Returns the review with the branch's rows as they are now, if its shards answer promptly. */
  Review refresh(CatalogState state, Branch branch, Review review) {
    SchemaChange change = state.diff(branch).forProduction();
    return ifAnswered(shards -> judged(state, branch, review, shards, change)).orElse(review);
  }

  /** Returns the review with the rows that are written by now, if the shards answer promptly. */
  Review withWrites(CatalogState state, Branch branch, Review review) {

    return ifAnswered(shards -> judged(state, branch, review, shards, SchemaChange.NONE))
        .orElse(review);
  }

  private <T> Optional<T> ifAnswered(Function<Shards, T> asking) {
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

  /** No row can block a merge that reads none. */
  private static boolean readsRows(SchemaChange change) {
    return change.tables().stream().anyMatch(table -> TableWork.of(table) != TableWork.NONE);
  }

  private static List<Misfit.Listing> misfits(
      CatalogState state, Shards shards, Branch branch, SchemaChange change) {
    return readsRows(change)
        ? shards.askAll(
            new BranchRequests.ListMisfits(branch.id(), NAMED_MISFITS, change)
                .with(BranchSeeds.of(state, branch).parents()))
        : List.of();
  }

  private static Review judged(
      CatalogState state, Branch branch, Review review, Shards shards, SchemaChange change) {
    Supplier<List<Summary>> summarizing = shards.beginAskingAll(new Summarize(branch.id()));
    List<Misfit.Listing> misfits = misfits(state, shards, branch, change);
    List<Summary> summaries = summarizing.get();
    Map<String, Long> own = Summary.rowsByTable(summaries);
    List<String> lostHistory = new ArrayList<>(branch.definition().historyThatWasReset());
    lostHistory.removeAll(own.keySet());
    review.script().tables().forEach(own::remove);
    BranchSeeds.of(state, branch)
        .unmerged()
        .rowsByTable()
        .forEach((table, seeds) ->
            own.computeIfPresent(table, (_, rows) -> rows > seeds ? rows - seeds : null));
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
