package io.anabranch.catalog.drive;

import io.anabranch.api.Diff;
import io.anabranch.api.Problem;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.MisfitViews;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Violation;
import io.anabranch.protocol.Misfit;
import java.util.List;

/** The reasons for which a schema change is refused, in words that say what to do next. */
public final class Refusals {
  private static final int NAMED_MISFITS = 100;

  private Refusals() {}

  public static List<Diff.Conflict> conflictsOf(MergeResult diff) {
    return diff.obstacles().stream()
        .map(c ->
            new Diff.Conflict(
                c.object(), c.base(), c.production(), c.branch(), c.reason(), c.advice()))
        .toList();
  }

  public static Failure conflict(String branch, MergeResult diff) {
    return new Failure(
        Problem.Kind.REFUSED,
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "branch " + branch + " conflicts with production's schema",
        null,
        null,
        conflictsOf(diff),
        List.of());
  }

  /** Fails as PostgreSQL would on the first row that does not fit. */
  static Failure rowsDoNotFit(
      String branch, Schema schema, SchemaChange change, SwitchDriver.Built built) {
    List<Failure.ShardMisfit> named = name(built);
    Misfit first = named.getFirst().misfit();
    if (first.equals(Misfit.ofHiddenRows(first.table()))) {
      return new Failure(
          Problem.Kind.REFUSED,
          first.state(),
          first.reason(),
          "The branch knows the rows that it has updated or deleted by their present key.",
          "Discard the table's own writes first: anabranch branch reset %s --table %s"
              .formatted(branch, shellWord(first.table())),
          List.of(),
          List.of());
    }
    if (first.key().isEmpty()) {
      return Failure.of(new SqlException(first.state(), first.reason()));
    }
    boolean mayBeMore =
        built.misfits().stream().anyMatch(shard -> shard.count() == Misfit.Listing.OF_A_SWITCH);
    String detail =
        "Row %s of table \"%s\" does not fit; %s%s in all."
            .formatted(
                MisfitViews.text(first.key()),
                first.table(),
                mayBeMore ? "at least " : "",
                rows(built.misfitCount()));
    return new Failure(
            Problem.Kind.REFUSED, first.state(), first.reason(), detail, null, List.of(), named)
        .about(
            change
                .applyTo(schema)
                .findTable(first.table())
                .flatMap(table -> Violation.subjectOf(schema, table, first.state(), first.reason()))
                .orElse(null));
  }

  private static String shellWord(String text) {
    return text.matches("\\w+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }

  static Failure blocked(Merge merge, SwitchDriver.Built built) {
    String message =
        "the merge is blocked by "
            + rows(built.misfitCount())
            + " of production that the new schema does not allow";
    return new Failure(
        Problem.Kind.REFUSED,
        SqlState.CHECK_VIOLATION,
        message,
        null,
        "Fix or delete them, then run: anabranch merge apply "
            + merge.branchName()
            + (merge.standing().postponeSwap() ? " --postpone-swap" : ""),
        List.of(),
        name(built));
  }

  static Failure heldBy(Merge merge) {
    return Failure.of(
        new SqlException(
            SqlState.OBJECT_IN_USE,
            "a table or name that this statement needs is held by the merge of branch "
                + merge.branchName(),
            null,
            "Finish or cancel that merge first."));
  }

  static Failure notEmpty(String table) {
    return Failure.of(
        new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "changing table \""
                + table
                + "\" directly on production is not supported, because it holds rows",
            null,
            "Make the change on a branch (anabranch branch create NAME), and merge it. To load a dump, SET anabranch.loading = on."));
  }

  static List<Failure.ShardMisfit> name(SwitchDriver.Built built) {
    return Failure.ShardMisfit.first(built.misfits(), NAMED_MISFITS);
  }

  private static String rows(long count) {
    return count == 1 ? "1 row" : count + " rows";
  }

  /** Says that the catalog is from a copy that is older than a change of a branch's schema. */
  public static String forgottenBranch(Branch branch) {
    String name = branch.name();
    if (branch.created().user().equals(BranchClusterCheck.FINDER)) {
      return "only the branch cluster knew of branch %1$s, since it or the catalog was put back from older copies. The branch can only be queried, until you run: anabranch branch drop %1$s"
          .formatted(name);
    }
    return "the catalog is older than the schema of branch %1$s, so that cannot be compared, changed or merged. Give the catalog its latest data folders back, or run: anabranch branch drop %1$s"
        .formatted(name);
  }

  /** Says that a shard's replicas were all put back from copies that lack a branch's last edits. */
  public static String olderBranch(String name) {
    return "the branch cluster has lost changes of the schema of branch %1$s, and the own writes since. Give its shards their latest data folders back, or run: anabranch branch drop %1$s"
        .formatted(name);
  }

  /** Says that a shard's replicas were all put back from copies made before a branch's pause. */
  public static String lostPause(String name) {
    return "the branch cluster has lost the pause of branch %1$s, which no longer stands at its cut. Give its shards their latest data folders back, or pause it at a new cut: anabranch branch pause %1$s"
        .formatted(name);
  }

  /** Says that a shard has no trace of a branch, since all its replicas have lost their disks. */
  public static String lostBranch(String name) {
    return "the branch cluster has lost branch %1$s, with its own rows; an approved merge can still be applied, or run: anabranch branch drop %1$s"
        .formatted(name);
  }
}
