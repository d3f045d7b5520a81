package io.anabranch.shard.switching;

import io.anabranch.base.Failpoints;
import io.anabranch.base.SqlState;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.protocol.SwitchRequests.Progress;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.state.Trees;
import io.anabranch.shard.term.Term;
import io.anabranch.store.BuildProgress;
import io.anabranch.store.Snapshot;
import io.anabranch.store.Store;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * How far a switch's shadows are from being ready: built here, built on a majority, and found the
 * same. Each leader finds that out for itself, which takes one log entry.
 */
final class Readiness {
  private static final int MISFITS_LISTED = 100;

  /** The check of one set of trees. The role may replace a switch's trees until it is armed. */
  private static final class Verification {
    final Set<TreeId> trees;
    final CompletableFuture<Void> quorum;
    Phase phase = Phase.VERIFYING;

    Verification(Set<TreeId> trees, CompletableFuture<Void> quorum) {
      this.trees = trees;
      this.quorum = quorum;
    }
  }

  private final Term term;
  private final ReplicaSurvey survey;
  private final Runnable onChange;
  private final Map<DatabaseId, Verification> verifications = new HashMap<>();

  Readiness(Term term, ReplicaSurvey survey, Runnable onChange) {
    this.term = term;
    this.survey = survey;
    this.onChange = onChange;
  }

  /** Returns the phase of an active switch that is not armed, and starts what is due. */
  Phase phase(DatabaseId id) {
    Database database = term.database(id);
    Store store = term.shard().store();
    if (!database.switchPlanned()) {
      return Phase.BUILDING;
    }
    Set<TreeId> trees = database.switchTrees();
    if (Trees.failure(store, trees).isPresent()) {
      return Phase.FAILED;
    }
    if (!Trees.complete(store, trees)) {
      return trees.stream()
              .anyMatch(tree -> store.progress(tree).phase() == BuildProgress.Phase.BUILDING)
          ? Phase.BUILDING
          : Phase.VERIFYING;
    }
    Verification verification = verifications.get(id);
    return (verification != null && verification.trees.equals(trees)
            ? verification
            : verify(id, trees))
        .phase;
  }

  /**
   * Reports on an active switch. A row counts as copied in step with all the trees it goes into.
   */
  Progress progress(DatabaseId id, Phase phase, Misfit.Listing misfits, long longestBlockMicros) {
    Database database = term.database(id);
    Store store = term.shard().store();
    Set<TreeId> trees = database.switchPlanned() ? database.switchTrees() : Set.of();
    long done = 0;
    long total = 0;
    long tableRows = 0;
    long largest = 0;
    long bytes = 0;
    for (TreeId tree : trees) {
      BuildProgress build = store.progress(tree);
      done += build.rowsDone();
      total += build.rowsTotal();
      bytes += build.bytesDone();
      largest = Math.max(largest, build.rowsTotal());
      tableRows += store.forest().trees().get(tree) instanceof TreeDef.Rows ? build.rowsTotal() : 0;
    }
    long rows = Math.max(tableRows, largest);
    long copied = done >= total ? rows : (long) ((double) rows * done / total);
    String failure =
        phase == Phase.FAILED
            ? Trees.failure(store, trees)
                .orElse("the replicas of shard " + term.shard().shard() + " built different tables")
            : null;
    return new Progress(phase, copied, rows, bytes, misfits, 0, longestBlockMicros, failure);
  }

  /** Lists the misfits as of now. On a branch that may take a scan, so it runs off the loop. */
  CompletableFuture<Misfit.Listing> misfits(DatabaseId id) {
    Database database = term.database(id);
    SwitchPlan plan = term.state().switchOf(id).activePlan();
    Snapshot snapshot = term.shard().store().snapshot();
    return term.onLoop(
        term.shard()
            .scheduler()
            .offload(() -> {
              try (snapshot) {
                return unwantedRow(plan, database, snapshot)
                    .orElseGet(() -> database.switchMisfits(snapshot, MISFITS_LISTED));
              }
            }));
  }

  /** Any row is a misfit in a table that must be empty. */
  private static Optional<Misfit.Listing> unwantedRow(
      SwitchPlan plan, Database database, Snapshot snapshot) {
    for (Table table : database.schema().tables()) {
      if (plan.requiresEmpty(table.id())) {
        try (RowCursor rows = database.table(table.id(), snapshot).scan(KeyRange.ALL, false)) {
          if (rows.next()) {
            var misfit =
                new Misfit(
                    table.name(),
                    List.of(),
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "the table holds rows");
            return Optional.of(new Misfit.Listing(1, List.of(misfit)));
          }
        }
      }
    }
    return Optional.empty();
  }

  void forget(DatabaseId id) {
    Verification dropped = verifications.remove(id);
    if (dropped != null) {
      dropped.quorum.cancel(false);
    }
  }

  private Verification verify(DatabaseId id, Set<TreeId> trees) {
    forget(id);
    Failpoints.reach("switch.built");
    var verification = new Verification(trees, survey.awaitTrees(trees));
    verifications.put(id, verification);
    verification
        .quorum
        .thenCompose(_ -> survey.compare(trees))
        .thenAccept(agreement -> {
          switch (agreement) {
            case AGREED -> {
              verification.phase = Phase.READY;
              Failpoints.reach("switch.ready");
            }
            case DISAGREED -> verification.phase = Phase.FAILED;
            case TOO_FEW -> verifications.remove(id, verification);
          }
          term.later(onChange);
        });
    return verification;
  }
}
