package io.anabranch.catalog.service;

import io.anabranch.api.MergeStatus;
import io.anabranch.api.MigrationTables;
import io.anabranch.api.Waiver;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.Rewrites;
import io.anabranch.catalog.drive.Shards;
import io.anabranch.catalog.drive.Stopped;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Review;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableWork;
import io.anabranch.net.CallException;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.OwnWriteRequests.Backfill;
import io.anabranch.protocol.OwnWriteRequests.Summarize;
import io.anabranch.protocol.OwnWriteRequests.Summary;
import io.anabranch.protocol.ShardRequests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Looks for what a clean diff does not show: a backfill that a merge would leave behind, a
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
  Review review(CatalogState state, Branch branch, MergeResult diff, Set<Waiver> waived) {
    SchemaChange change = diff.forProduction();
    if (readsRows(change)) {
      catchUp(branch);
    }
    var review = new Review(waived, Rewrites.repeated(state, diff), null, null);
    review =
        waived.contains(Waiver.WITHOUT_ROWS)
            ? refresh(branch, change, review)
            : review.with(rows(leader.branches(), branch, change));
    Set<Waiver> needed = EnumSet.noneOf(Waiver.class);
    List<String> lines = new ArrayList<>();
    Review.Rows rows = review.rows();
    if (rows != null && !rows.backfills().isEmpty() && !waived.contains(Waiver.WITHOUT_ROWS)) {
      needed.add(Waiver.WITHOUT_ROWS);
      lines.add("branch " + branch.name() + " ran a backfill, and a merge carries no rows");
      lines.addAll(rows.backfills());
      // A reset would discard the record of the migration together with its backfill.
      boolean hasHistory =
          rows.own().stream().map(MergeStatus.OwnRows::table).anyMatch(MigrationTables::isKnown);
      lines.add(
          "Put the USING in the UPDATE's place, and run the migration on a new branch"
              + (hasHistory
                  ? ""
                  : "; or discard the branch's rows with: anabranch branch reset " + branch.name())
              + "; or merge without those values: anabranch merge request "
              + branch.name()
              + " --without-rows");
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

  /** Returns the review with the branch's rows as they are now, if its shards answer promptly. */
  Review refresh(CatalogState state, Branch branch, Review review) {
    return refresh(branch, state.diff(branch).forProduction(), review);
  }

  private Review refresh(Branch branch, SchemaChange change, Review review) {
    try {
      return review.with(rows(leader.branches().withPatience(BRIEF), branch, change));
    } catch (CallException _) {
      return review;
    } catch (SqlException e) {
      // The shards have lost the branch, and its merge needs only what the catalog holds.
      if (e.state() == SqlState.INVALID_CATALOG_NAME) {
        return review;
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

  private static Review.Rows rows(Shards shards, Branch branch, SchemaChange change) {
    List<Summary> summaries = shards.askAll(new Summarize(branch.id()));
    List<Misfit.Listing> misfits =
        readsRows(change)
            ? shards.askAll(new BranchRequests.ListMisfits(branch.id(), NAMED_MISFITS, change))
            : List.of();
    Map<String, Long> own = Summary.rowsByTable(summaries);
    List<String> lostHistory = new ArrayList<>(branch.definition().historyThatWasReset());
    lostHistory.removeAll(own.keySet());
    return new Review.Rows(
        own.entrySet().stream()
            .map(table -> new MergeStatus.OwnRows(table.getKey(), table.getValue()))
            .toList(),
        summaries.stream()
            .flatMap(summary -> summary.backfills().stream())
            .map(Reviewer::describe)
            .distinct()
            .limit(NAMED_BACKFILLS)
            .toList(),
        misfits.stream().mapToLong(Misfit.Listing::count).sum(),
        Failure.ShardMisfit.first(misfits, NAMED_MISFITS),
        lostHistory.isEmpty() ? null : lostHistory);
  }

  private static String describe(Backfill backfill) {
    if (backfill.copiedFrom() != null) {
      return "An INSERT on the branch copied rows from %1$s to %2$s; production will not get them, and the merge destroys values of %1$s. Copy the rows on production, and drop their source in a later merge."
          .formatted(backfill.copiedFrom(), backfill.table());
    }
    return backfill.columns().stream()
            .map(column -> backfill.table() + "." + column)
            .collect(
                Collectors.joining(
                    ", ",
                    backfill.byKey()
                        ? "Updates of single rows on the branch filled "
                        : "An UPDATE on the branch filled ",
                    "; production will not get those values."))
        + " "
        + advice(backfill);
  }

  private static String advice(Backfill backfill) {
    if (backfill.byKey()) {
      return "The merge destroys values that they may have come from. If that was a data migration, write it as a USING, or run it on production before its sources are dropped.";
    }
    return backfill.asUsing() == null
        ? "No USING gives the same fill, so run it on production after the merge, before its sources are dropped."
        : "The same fill as a USING: " + backfill.asUsing() + ";";
  }
}
