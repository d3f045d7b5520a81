package io.anabranch.catalog.service;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.anabranch.api.ApiException;
import io.anabranch.api.Diff;
import io.anabranch.api.MergeHistory;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Problem;
import io.anabranch.api.Recordings;
import io.anabranch.api.Statements;
import io.anabranch.base.MigrationTables;
import io.anabranch.catalog.drive.Approvals;
import io.anabranch.catalog.drive.Forecast;
import io.anabranch.catalog.drive.HistoryCourier;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.MergePlanner;
import io.anabranch.catalog.drive.Overlapping;
import io.anabranch.catalog.drive.ProgressBoard;
import io.anabranch.catalog.drive.Refusals;
import io.anabranch.catalog.drive.RevertPlanner;
import io.anabranch.catalog.drive.SeedCourier;
import io.anabranch.catalog.drive.Shards;
import io.anabranch.catalog.history.ToolTable;
import io.anabranch.catalog.state.Act;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.HistoryScript;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.ProductionQueue;
import io.anabranch.catalog.state.RevertWindow;
import io.anabranch.catalog.state.Review;
import io.anabranch.catalog.state.SwitchReport;
import io.anabranch.catalog.state.Task;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.View;
import io.anabranch.sql.print.SqlPrinter;
import io.anabranch.sql.print.ViewPrinter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Shows diffs, merges and their history. */
final class MergeReports {
  private final Leader leader;
  private final CatalogTerm term;

  MergeReports(Leader leader) {
    this.leader = leader;
    this.term = leader.term();
  }

  Diff diff(String name) {
    CatalogState state = term.state();
    Branch branch = Guards.startedBranch(state, name);
    MergeResult diff = state.diff(branch);
    long baseVersion = branch.definition().baseVersion();
    List<Schema> sides =
        List.of(
            state.production().at(baseVersion),
            state.production().current(),
            state.schema(branch.id()));
    List<Diff.TableSides> tables =
        Stream.concat(
                branch.definition().edits().tables().stream(),
                state.production().since(baseVersion).tables().stream())
            .map(TableChange::id)
            .distinct()
            .map(id -> sideBySide(id, sides))
            .toList();
    var reviewer = new Reviewer(leader);
    Review requested =
        state
            .latestMerge(branch.id())
            .filter(Merge::isOpen)
            .map(Merge::review)
            .orElse(Review.UNANSWERED);
    Review review =
        reviewer.withWrites(state, branch, reviewer.withHistory(state, branch, requested));
    Statements found =
        statements(state, diff, state.latestMerge(branch.id()).filter(Merge::isOpen).orElse(null));
    return new Diff(
        Stream.concat(MergePlanner.changesOf(diff).stream(), review.script().statements().stream())
            .toList(),
        Streams.concat(
                reviewer.conflicts(state, branch, review).stream(),
                SeedCourier.conflicts(state, branch).stream(),
                Refusals.conflictsOf(diff).stream())
            .toList(),
        Stream.concat(
                Approvals.warnings(state, branch, diff).stream().map(review::restated),
                review.warnings().stream())
            .toList(),
        tables,
        Approvals.revision(branch, Approvals.scope(state, branch, diff), review),
        Objects.requireNonNullElse(review.rows(), Review.Rows.NONE).own(),
        changedViews(sides),
        found.findings(),
        found.coverage());
  }

  private Statements statements(CatalogState state, MergeResult diff, @Nullable Merge open) {
    return diff.isClean()
        ? leader.traffic().ofMerge(Overlapping.schema(state), diff.forProduction(), open)
        : Statements.NONE;
  }

  /** Nobody who waits for a swap waits for the gateways too. */
  private Statements statements(CatalogState state, Merge merge, boolean asked) {
    boolean wanted = asked || merge.state() == State.REQUESTED || merge.state() == State.BLOCKED;
    return wanted && merge.isOpen()
        ? state
            .diffIfAny(state.branch(merge.branch()))
            .map(diff -> statements(state, diff, merge))
            .orElse(Statements.NONE)
        : Statements.NONE;
  }

  /** Returns what the revert of a merge would do, or nothing if there can be none. */
  Statements ofRevert(CatalogState state, @Nullable Long mergeId) {
    RevertWindow window = mergeId == null ? null : state.windows().get(mergeId);
    Schema present = state.production().current();
    return window != null && RevertPlanner.hasChance(window, present)
        ? leader
            .traffic()
            .ofRevert(
                Overlapping.schema(state), RevertPlanner.visibleRevert(window.kept(), present))
        : Statements.NONE;
  }

  private static List<Diff.ViewSides> changedViews(List<Schema> sides) {
    Map<Long, String> names = new LinkedHashMap<>();
    sides.forEach(
        side -> side.all(View.class).forEach(view -> names.putIfAbsent(view.id(), view.name())));
    List<Diff.ViewSides> changed = new ArrayList<>();
    names.forEach((id, name) -> {
      if (sides.stream().map(side -> side.findDefinition(id)).distinct().count() > 1) {
        List<String> sql = sides.stream().map(side -> viewSql(side, id)).toList();
        changed.add(new Diff.ViewSides(name, sql.get(0), sql.get(1), sql.get(2)));
      }
    });
    return changed;
  }

  private static String viewSql(Schema schema, long id) {
    return schema
        .findDefinition(id)
        .map(view -> new ViewPrinter(schema).create((View) view))
        .orElse("");
  }

  private static Diff.TableSides sideBySide(TableId id, List<Schema> sides) {
    List<Optional<Table>> versions = sides.stream().map(schema -> schema.findTable(id)).toList();
    List<String> sql =
        sides.stream()
            .map(schema ->
                schema.findTable(id).map(table -> SqlPrinter.table(schema, table)).orElse(""))
            .toList();
    return new Diff.TableSides(
        versions.stream().flatMap(Optional::stream).findFirst().orElseThrow().name(),
        sql.get(0),
        sql.get(1),
        sql.get(2));
  }

  /** Says what a branch's last merge gave production's history, and what none has. */
  Recordings recordings(String name) {
    CatalogState state = term.state();
    Branch branch = Guards.startedBranch(state, name);
    Merge merged =
        state.mergesOf(branch.id()).reversed().stream()
            .filter(merge -> merge.state() == State.MERGED)
            .findFirst()
            .orElse(null);
    if (!HistoryCourier.isInUse() && (merged == null || merged.migrations().recordedAt() == null)) {
      new Reviewer(leader).history(state, branch, Set.of());
    }
    Set<String> tables = HistoryCourier.tablesOf(state, branch);
    HistoryScript own = HistoryCourier.ofBranch(leader.branches(), state, branch, tables).script();
    return new Recordings(
        tables.stream().filter(table -> !ToolTable.isRefilled(table)).toList(),
        merged == null
            ? List.of()
            : Lists.transform(merged.review().script().statements(), Diff.Change::sql),
        HistoryCourier.isInProduction(leader.production(), state, own)
            ? List.of()
            : Lists.transform(own.statements(), Diff.Change::sql),
        merged == null || merged.review().rows() == null
            ? List.of()
            : merged.review().rows().tablesWithLostHistory());
  }

  MergeStatus status(long mergeId) {
    CatalogState state = term.state();
    Merge merge = recent(state, mergeId);
    return view(state, merge, merge.isUnderReview());
  }

  MergeStatus review(String name) {
    CatalogState state = term.state();
    return review(state, latest(state, name));
  }

  MergeStatus review(long mergeId) {
    CatalogState state = term.state();
    return review(state, recent(state, mergeId));
  }

  /** Reports on a merge, and until it is applied, on the branch's rows as they are now. */
  private MergeStatus review(CatalogState state, Merge merge) {
    return view(
        state,
        merge.isUnderReview()
            ? merge.with(
                new Reviewer(leader).refresh(state, state.branch(merge.branch()), merge.review()))
            : merge,
        true);
  }

  /** Finds the merge of a command, which may be a repeat from long ago. */
  private static Merge recent(CatalogState state, long mergeId) {
    Merge merge = state.merges().get(mergeId);
    if (merge == null || !state.branches().containsKey(merge.branch())) {
      throw new ApiException(
          Problem.Kind.NOT_FOUND,
          "this request has run before, and its branch has been dropped since");
    }
    return merge;
  }

  /**
   * Returns a merge with what it would do if it were applied now. It waits for approval again while
   * that is more than was approved.
   */
  static Merge current(CatalogState state, Merge merge) {
    if (!merge.isUnderReview()) {
      return merge;
    }
    Branch branch = state.branch(merge.branch());
    MergeResult diff = state.diffIfAny(branch).orElse(null);
    if (diff == null) {
      return merge;
    }
    if (!diff.isClean()) {
      return merge.with(merge.proposal().showing(MergePlanner.changesOf(diff), diff.warnings()));
    }
    return (Approvals.uncovered(state, merge, diff).isEmpty() ? merge : merge.unapproved())
        .with(
            merge
                .proposal()
                .showing(MergePlanner.changesOf(diff), Approvals.warnings(state, branch, diff)))
        .with(Approvals.scope(state, branch, diff));
  }

  /** Returns whether a merge that has yet to be applied would be refused for a conflict. */
  static boolean conflicts(CatalogState state, Merge merge) {
    return merge.isUnderReview()
        && state
            .diffIfAny(state.branch(merge.branch()))
            .filter(diff -> diff.obstacles().isEmpty())
            .isEmpty();
  }

  /** Reports once the merge has settled, or after a short wait. */
  MergeStatus follow(String name) {
    return view(
        term.awaitUntil(
            state -> isSettled(state, latest(state, name)), Duration.ofMillis(Shards.POLL_MILLIS)),
        name);
  }

  MergeHistory history() {
    CatalogState state = term.state();
    return new MergeHistory(
        state.merges().sequencedValues().reversed().stream()
            .map(stored -> current(state, stored))
            .map(merge -> {
              Merge.Signatures signed = merge.signatures();
              Instant ended = merge.standing().ended();
              return new MergeHistory.Entry(
                  merge.id(),
                  merge.branchName(),
                  merge.state(),
                  signed.requested().user(),
                  userOf(signed.approved()),
                  userOf(signed.applied()),
                  signed.requested().time().toString(),
                  ended == null ? null : ended.toString(),
                  merge.changes(),
                  revertibleUntil(state, merge),
                  migrationTables(merge),
                  merge.migrations().recordedAt() != null
                      && (merge.state() != State.REVERTED
                          || merge.review().script().edits().isEmpty()),
                  conflicts(state, merge),
                  Optional.ofNullable(state.branches().get(merge.branch()))
                      .map(branch -> branch.created().user())
                      .orElse(null),
                  closing(state, merge),
                  Overlapping.lasts(state, merge.id()));
            })
            .toList());
  }

  private MergeStatus view(CatalogState state, String name) {
    return view(state, latest(state, name), false);
  }

  private MergeStatus view(CatalogState state, Merge stored, boolean withStatements) {
    Merge merge = current(state, stored);
    Statements found = statements(state, merge, withStatements);
    Branch branch = state.branch(merge.branch());
    Review.Rows rows = Objects.requireNonNullElse(merge.review().rows(), Review.Rows.NONE);
    Optional<Task> headStart =
        new ProductionQueue(state)
            .headStartOf(merge)
            .filter(task -> merge.isOpen() && state.findSwitch(task).isPresent());
    String builder = headStart.map(Task::id).orElse(merge.taskId());
    ProgressBoard.Activity live = leader.board().of(builder);
    boolean still = merge.state() == State.PAUSED && !merge.isPausing();
    SwitchReport report =
        merge.isOpen() && !still && !live.report().shards().isEmpty()
            ? live.report()
            : merge.standing().report();
    List<MergeStatus.Shard> shards =
        report.shards().isEmpty()
            ? IntStream.range(0, leader.production().count())
                .mapToObj(shard -> new MergeStatus.Shard(shard, 0, 0, 0, 0))
                .toList()
            : report.shards();
    Failure failure = merge.standing().failure();
    Forecast.Estimate forecast = merge.isOpen() ? leader.board().estimateOf(builder) : null;
    return new MergeStatus(
        merge.state() == State.BUILDING && live.verifying() ? State.VERIFYING : merge.state(),
        report.rowsCopied(),
        report.rowsTotal() == 0 && report.attempts() == 0
            ? merge.proposal().estimate().rows()
            : report.rowsTotal(),
        report.attempts(),
        report.longestBlockMicros() / 1000.0,
        shards,
        merge.id(),
        branch.name(),
        isSettled(state, merge),
        merge.signatures().requested().user(),
        userOf(merge.signatures().approved()),
        merge.changes(),
        warnings(state, merge),
        merge.proposal().estimate(),
        waitingFor(state, merge),
        failure == null ? null : failure.toProblem(),
        Approvals.revision(merge),
        merge.standing().postponeSwap(),
        branch.created().user(),
        MergeCommands.authors(branch, merge),
        rows.own(),
        migrationTables(merge),
        merge.isUnderReview()
            ? rows.misfits().stream().map(Failure.ShardMisfit::view).toList()
            : List.of(),
        merge.isUnderReview()
            ? rows.misfitCount()
            : shards.stream().mapToLong(MergeStatus.Shard::misfitRows).sum(),
        leader.board().troubleOf(merge.isOpen() ? merge.taskId() : merge.adoptionId()),
        forecast == null ? null : forecast.secondsLeft(),
        forecast == null ? null : forecast.slowest(),
        revertibleUntil(state, merge),
        headStart.isPresent(),
        closing(state, merge),
        found.findings(),
        found.coverage(),
        Overlapping.lasts(state, merge.id()));
  }

  private MergeStatus.@Nullable Closing closing(CatalogState state, Merge merge) {
    if (!state.windows().containsKey(merge.id())) {
      return null;
    }
    for (Task task : state.tasks().values()) {
      if (task.command() instanceof Task.CloseWindow close && close.mergeId() == merge.id()) {
        ProgressBoard.Activity activity = leader.board().of(task.id());
        return new MergeStatus.Closing(
            close instanceof Task.RevertMerge, activity.text(), activity.done(), activity.total());
      }
    }
    return null;
  }

  private static List<String> migrationTables(Merge merge) {
    if (!merge.review().leavesHistoryBehind()) {
      return merge.review().script().tables();
    }
    Review.Rows rows = Objects.requireNonNullElse(merge.review().rows(), Review.Rows.NONE);
    return Stream.concat(
            rows.own().stream().map(MergeStatus.OwnRows::table),
            rows.tablesWithLostHistory().stream())
        .filter(table ->
            MigrationTables.isKnown(table) || merge.review().historyTables().contains(table))
        .toList();
  }

  private static @Nullable String revertibleUntil(CatalogState state, Merge merge) {
    RevertWindow window = state.windows().get(merge.id());
    return window != null && RevertPlanner.hasChance(window, state.production().current())
        ? window.ends().toString()
        : null;
  }

  /** Whoever follows a paused merge goes on waiting, or a script would take it for done. */
  private static boolean isSettled(CatalogState state, Merge merge) {
    Task task = state.tasks().get(merge.taskId());
    return task != null
        ? merge.isParked() && merge.state() != State.PAUSED && !task.cancelled()
        : !state.tasks().containsKey(merge.adoptionId());
  }

  private static List<String> warnings(CatalogState state, Merge merge) {
    List<String> warnings =
        new ArrayList<>(merge.state() == State.REVERTED ? List.of() : merge.proposal().warnings());
    warnings.replaceAll(merge.review()::restated);
    warnings.addAll(merge.review().warnings());
    Review.Rows rows = merge.review().rows();
    if (rows != null) {
      rows.tablesWithLostHistory().stream()
          .filter(MigrationTables::isKnown)
          .forEach(table ->
              warnings.add(
                  "A reset discarded the branch's migration history in %s, so the merge does not carry it, and the migrations would run again. Run them on a new branch, or mark them as run on this one."
                      .formatted(table)));
      if (rows.misfitCount() > 0 && merge.isUnderReview()) {
        warnings.add(
            "Production holds misfits (%d). The merge will block until they are fixed or deleted."
                .formatted(rows.misfitCount()));
      }
    }
    Task.Result adoption = state.results().get(merge.adoptionId());
    if (adoption != null && adoption.failure() != null) {
      warnings.add(
          MergeStatus.NOT_ADOPTED
              + " ("
              + adoption.failure().withPlainText().message()
              + "); fix or reset its rows, then rebase it");
    }
    return warnings;
  }

  private static List<String> waitingFor(CatalogState state, Merge merge) {
    Task own = state.tasks().get(merge.taskId());
    if (merge.state() != State.QUEUED || own == null) {
      return List.of();
    }
    var queue = new ProductionQueue(state);
    return queue
        .ahead(own, state.diff(state.branch(merge.branch())).forProduction())
        .filter(task -> !ProductionQueue.isHeadStart(task))
        .map(task ->
            queue
                .mergeOf(task)
                .map(Merge::branchName)
                .orElse(
                    (task.command() instanceof Task.RunDdl ? "DDL by " : "a revert or finish by ")
                        + task.user()))
        .toList();
  }

  private static Merge latest(CatalogState state, String name) {
    return MergeCommands.latestMerge(state, Guards.branch(state, name), Problem.Kind.NOT_FOUND);
  }

  private static @Nullable String userOf(@Nullable Act act) {
    return act == null ? null : act.user();
  }
}
