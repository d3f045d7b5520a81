package io.anabranch.catalog.drive;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.merge.ChangeScript;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The feed lists another branch's migration on an older one, which keeps its schema. A tool skips
 * that migration there, so a statement that undoes it would change nothing, and never be merged.
 */
final class MissedMigrations {
  private MissedMigrations() {}

  /**
   * Throws if a migration's statements would do more after a rebase.
   *
   * @param change what they do to the branch
   * @param statements runs them on another schema
   */
  static void requireNoneNeeded(
      CatalogState state,
      Branch branch,
      SchemaChange change,
      Function<Schema, SchemaChange> statements) {
    // A merge may have been recorded by hand, of which the catalog hears nothing.
    if (SharedMigrations.missedBy(state, branch)
        .noneMatch(merge ->
            merge.migrations().recordedAt() != null || SharedMigrations.listsMigrations(merge))) {
      return;
    }
    Set<String> lost = lost(state, branch, change, statements);
    if (!lost.isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "this migration changes %s as production has it, but the branch is from before that; %srun: anabranch branch rebase %s"
              .formatted(lost.iterator().next(), recordingsFirst(state, branch), branch.name()),
          "The branch may list migrations that production has merged since, and lacks their edits.",
          "Run the migration again after the rebase.");
    }
  }

  /** A rebase before them brings the edits without the history, so a tool would run them again. */
  private static String recordingsFirst(CatalogState state, Branch branch) {
    return SharedMigrations.missedBy(state, branch)
        .filter(merge -> merge.migrations().recordedAt() == null)
        .filter(SharedMigrations::listsMigrations)
        .map(merge ->
            "first record merge %d (anabranch record-migrations %s, or by hand), and only then "
                .formatted(merge.id(), merge.branchName()))
        .collect(Collectors.joining());
  }

  private static Set<String> lost(
      CatalogState state,
      Branch branch,
      SchemaChange change,
      Function<Schema, SchemaChange> statements) {
    Schema own = state.schema(branch.id());
    try {
      MergeResult diff = state.diff(branch);
      if (!diff.isClean()) {
        return Set.of();
      }
      Schema rebased = diff.forBranch().applyTo(own);
      return Multisets.difference(objects(rebased, statements.apply(rebased)), objects(own, change))
          .elementSet();
    } catch (SqlException _) {
      // They were written for the branch's schema, as by names that production has changed.
      return Set.of();
    }
  }

  /** Returns the object of each statement of a change. */
  private static Multiset<String> objects(Schema schema, SchemaChange change) {
    return ChangeScript.of(schema, change).stream()
        .map(MergeResult.Change::object)
        .collect(ImmutableMultiset.toImmutableMultiset());
  }
}
