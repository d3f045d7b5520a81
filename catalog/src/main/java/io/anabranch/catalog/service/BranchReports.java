package io.anabranch.catalog.service;

import com.google.common.hash.Hashing;
import io.anabranch.api.ApiException;
import io.anabranch.api.BranchList;
import io.anabranch.api.BranchState;
import io.anabranch.api.BranchStatus;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.api.Misfits;
import io.anabranch.api.Problem;
import io.anabranch.api.Verification;
import io.anabranch.base.SqlException;
import io.anabranch.catalog.drive.Forecast;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.Refusals;
import io.anabranch.catalog.drive.Shards;
import io.anabranch.catalog.drive.StalenessCheck;
import io.anabranch.catalog.history.BranchSeeds;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.Bystander;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.MisfitViews;
import io.anabranch.catalog.state.Task;
import io.anabranch.net.CallException;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.BranchRequests.BranchReport;
import io.anabranch.protocol.BranchRequests.Feeding;
import io.anabranch.protocol.BranchRequests.MisfitCount;
import io.anabranch.protocol.BranchRequests.ShardReport;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.ShardRequests.CatalogMarks;
import io.anabranch.protocol.ShardRequests.ReadCatalogMarks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers questions about branches from what their shards report. */
final class BranchReports {
  /** The list of branches is still given while the branch cluster is down. */
  private static final Duration LIST_PATIENCE = Duration.ofSeconds(1);

  private static final Duration COUNT_PATIENCE = Duration.ofSeconds(2);
  private static final Duration OUTAGE_PATIENCE = Duration.ofMillis(300);
  private static final int LISTED_MISFITS = 1_000;
  private static final int LISTED_BYTES = 8 << 20;
  private final Leader leader;
  private final CatalogTerm term;
  private final StalenessCheck staleness;

  BranchReports(Leader leader, StalenessCheck staleness) {
    this.staleness = staleness;
    this.leader = leader;
    this.term = leader.term();
  }

  BranchList list() {
    CatalogState state = term.state();
    List<ShardReport> shards =
        state.branches().isEmpty()
            ? List.of()
            : leader.branches().askWhoever(new BranchRequests.Inspect(), LIST_PATIENCE);
    String outage =
        !state.branches().isEmpty() && shards.size() < leader.branches().count()
            ? outage().orElse(null)
            : null;
    List<CatalogMarks> marks = marks(shards);
    return new BranchList(
        state.branches().values().stream()
            .filter(branch -> branch.phase() != Branch.Phase.DROPPING)
            .map(branch -> entry(state, branch, shards, marks, outage))
            .toList());
  }

  private BranchList.Entry entry(
      CatalogState state,
      Branch branch,
      List<ShardReport> shards,
      List<CatalogMarks> marks,
      @Nullable String outage) {
    List<BranchReport> reports = reportsOn(branch, shards);
    BranchState fed = stateOf(state, branch, reports);
    boolean complete = shards.size() == leader.branches().count() && !isLost(branch, shards);
    Optional<Merge> latest = state.latestMerge(branch.id());
    return new BranchList.Entry(
        branch.name(),
        fed,
        branch.created().user(),
        branch.created().time().toString(),
        expiry(branch),
        latest.map(merge -> MergeReports.current(state, merge).state()).orElse(null),
        complete ? reports.stream().mapToLong(BranchReport::lagMillis).max().orElse(0) : null,
        complete && reports.stream().noneMatch(BranchReport::misfitsTrail)
            ? reports.stream().mapToLong(BranchReport::misfitRows).sum()
            : null,
        outage != null ? outage : problem(state, branch, fed, shards, marks),
        latest.filter(merge -> MergeReports.conflicts(state, merge)).isPresent(),
        branch.isLocked(),
        isBuilding(reports),
        branch.definition().isEdited(),
        branch.isUnmasked());
  }

  private static boolean isBuilding(List<BranchReport> reports) {
    return reports.stream().anyMatch(report -> report.building().underWay());
  }

  /** Returns why a shard does not answer, if one of its replicas knows. */
  private Optional<String> outage() {
    return leader.branches().askReplicas(new BranchRequests.Explain(), OUTAGE_PATIENCE).stream()
        .map(BranchRequests.Outage::reason)
        .filter(Objects::nonNull)
        .findFirst();
  }

  /** Asks only if all shards have just answered, so that a silent one is not waited for twice. */
  private List<CatalogMarks> marks(List<ShardReport> answered) {
    return answered.size() < leader.branches().count()
        ? List.of()
        : leader.branches().askWhoever(new ReadCatalogMarks(), LIST_PATIENCE);
  }

  private List<ShardReport> inspect() {
    try {
      return leader.branches().askAll(new BranchRequests.Inspect());
    } catch (CallException e) {
      throw new ApiException(Problem.Kind.UNAVAILABLE, outage().orElseThrow(() -> e));
    }
  }

  private @Nullable String problem(
      CatalogState state,
      Branch branch,
      BranchState fed,
      List<ShardReport> shards,
      List<CatalogMarks> marks) {
    int count = leader.branches().count();
    if (shards.size() < count) {
      return "no answer from %d of %d branch shards".formatted(count - shards.size(), count);
    }
    if (branch.isForgotten()) {
      return Refusals.forgottenBranch(branch);
    }
    if (branch.exposure() != null) {
      return "no developer can connect until it has taken a new mask; if that has failed, an administrator must run mask set again";
    }
    if (isLost(branch, shards)) {
      return Refusals.lostBranch(branch.name());
    }
    for (BranchReport report : reportsOn(branch, shards)) {
      if (branch.phase() != Branch.Phase.SEEDING
          && report.schemaVersion() < branch.definition().version()) {
        return Refusals.olderBranch(branch.name());
      }
      if (report.feeding().knowsNoPause() && staysPaused(state, branch)) {
        return Refusals.lostPause(branch.name());
      }
      if (report.building().failure() != null) {
        return "a build failed, and will be tried again: " + report.building().failure();
      }
    }
    Optional<String> objection = leader.objection(branch.id(), marks);
    if (objection.isPresent()) {
      return objection.get();
    }
    if (fed == BranchState.NEEDS_REBASE) {
      String tables =
          String.join(", ", state.production().convertedSince(branch.definition().baseVersion()));
      return "production has changed %s in a way that this branch cannot follow; %s"
          .formatted(
              tables.isEmpty() ? "its schema" : "the rows of " + tables,
              wayToRebase(state, branch));
    }
    Optional<String> shed = BranchReport.firstShed(reportsOn(branch, shards));
    if (shed.isPresent() && fed != BranchState.PAUSED) {
      return "it has fallen behind, since %s; it catches up when that drops, or the edit is undone"
          .formatted(shed.get());
    }
    return fed == BranchState.PAUSED
        ? null
        : shards.stream()
            .map(shard -> shard.mirror().problem())
            .filter(Objects::nonNull)
            .findFirst()
            .or(() ->
                staleness
                    .productionsRefusal()
                    .map(why -> "it may show halves of transactions, since production " + why))
            .orElse(null);
  }

  private static String wayToRebase(CatalogState state, Branch branch) {
    try {
      return state.diff(branch).isClean()
          ? "run: anabranch branch rebase " + branch.name()
          : "it cannot be rebased while it conflicts with production; see: anabranch diff "
              + branch.name();
    } catch (SqlException e) {
      // One branch that has no diff must not fail the list of all.
      return "it cannot be rebased, since " + e.getMessage();
    }
  }

  /** A resume takes a number first, so none came while the shards were asked if none was taken. */
  private boolean staysPaused(CatalogState before, Branch branch) {
    return branch.phase() == Branch.Phase.PAUSED
        && before.queue(branch.id()).isEmpty()
        && before.lastNumber() == term.state().lastNumber();
  }

  /** Returns whether a shard lacks a branch that had started before it was asked, and still is. */
  private boolean isLost(Branch branch, List<ShardReport> shards) {
    Branch present = term.state().branches().get(branch.id());
    return branch.phase() != Branch.Phase.SEEDING
        && present != null
        && present.phase() != Branch.Phase.DROPPING
        && reportsOn(branch, shards).size() < shards.size();
  }

  BranchStatus status(String name) {
    CatalogState state = term.state();
    Branch branch = Guards.branch(state, name);
    List<ShardReport> reports = inspect();
    List<MisfitCount> misfits = countMisfits(branch, reports);
    List<BranchStatus.Shard> shards =
        IntStream.range(0, reports.size())
            .mapToObj(shard -> shardStatus(branch, shard, reports.get(shard), misfits.get(shard)))
            .toList();
    BranchState fed = stateOf(state, branch, reportsOn(branch, reports));
    Branch.Rebased rebased = branch.rebased();
    return new BranchStatus(
        name,
        fed,
        isBuilding(reportsOn(branch, reports)),
        shards.stream().mapToLong(BranchStatus.Shard::misfitRows).sum(),
        misfits.stream().anyMatch(MisfitCount::trails),
        shards.stream().mapToLong(BranchStatus.Shard::ownRows).sum(),
        shards,
        branch.created().user(),
        expiry(branch),
        reports.stream().mapToLong(ShardReport::diskBytes).sum(),
        problem(state, branch, fed, reports, marks(reports)),
        rebased == null
            ? null
            : new BranchStatus.Rebased(rebased.time().toString(), rebased.tables()),
        branch.isLocked(),
        branch.past() == null ? null : branch.past().toString(),
        missing(branch),
        Forecast.tablesToCome(reports.stream().map(ShardReport::mirror).toList()).orElse(null));
  }

  private static @Nullable List<BranchStatus.Missing> missing(Branch branch) {
    return branch.missing() == null
        ? null
        : new TreeMap<>(branch.missing())
            .entrySet().stream()
                .map(table -> new BranchStatus.Missing(table.getKey(), table.getValue()))
                .toList();
  }

  /** Gives each shard's count. A report on all branches leaves out the longer searches. */
  private List<MisfitCount> countMisfits(Branch branch, List<ShardReport> shards) {
    List<MisfitCount> reported =
        shards.stream()
            .map(shard ->
                reportsOn(branch, List.of(shard)).stream()
                    .findFirst()
                    .map(on -> new MisfitCount(on.misfitRows(), on.misfitsTrail()))
                    .orElse(new MisfitCount(0, false)))
            .toList();
    if (reported.stream().noneMatch(MisfitCount::trails)) {
      return reported;
    }
    List<Optional<MisfitCount>> searched =
        leader.branches().tryAll(new BranchRequests.CountMisfits(branch.id()), COUNT_PATIENCE);
    return IntStream.range(0, reported.size())
        .mapToObj(shard -> searched.get(shard).orElse(reported.get(shard)))
        .toList();
  }

  private static BranchStatus.Shard shardStatus(
      Branch branch, int shard, ShardReport report, MisfitCount misfits) {
    return reportsOn(branch, List.of(report)).stream()
        .findFirst()
        .map(on ->
            new BranchStatus.Shard(
                shard,
                on.startPosition(),
                on.appliedPosition(),
                on.productionPosition(),
                on.lagMillis(),
                misfits.rows(),
                on.ownRows()))
        .orElseGet(() ->
            new BranchStatus.Shard(shard, 0, 0, report.mirror().productionPosition(), 0, 0, 0));
  }

  Messages.Waited waitFor(String name, Messages.WaitFor request) {
    Guards.branch(term.state(), name);
    List<Long> positions =
        request.positions() != null
            ? request.positions()
            : leader
                .production()
                .askAll(new ShardRequests.ReadPosition(DatabaseId.PRODUCTION))
                .stream()
                .map(ShardRequests.Position::value)
                .toList();
    if (positions.size() != leader.production().count()
        || positions.stream().anyMatch(Objects::isNull)) {
      throw new ApiException(Problem.Kind.BAD_REQUEST, "give one position for each shard");
    }

    CatalogState state =
        term.awaitUntil(
            next -> !isStarting(next, Guards.branch(next, name)),
            Duration.ofMillis(Shards.POLL_MILLIS));
    Branch branch = Guards.branch(state, name);
    if (isStarting(state, branch)) {
      return new Messages.Waited(false, positions);
    }
    if (branch.phase() == Branch.Phase.PAUSED) {
      throw Guards.refused("branch " + name + " is paused; run: anabranch branch resume " + name);
    }
    List<BranchReport> reports =
        leader
            .branches()
            .askEach(shard ->
                new BranchRequests.Await(branch.id(), positions.get(shard), Shards.POLL_MILLIS));
    if (stateOf(state, branch, reports) == BranchState.NEEDS_REBASE) {
      throw Guards.refused("branch " + name + " is not being fed; " + wayToRebase(state, branch));
    }
    boolean reached =
        IntStream.range(0, reports.size())
            .allMatch(shard -> reports.get(shard).appliedPosition() >= positions.get(shard));
    return new Messages.Waited(reached && awaitRebase(branch), positions);
  }

  /**
   * The shards feed a bystander again just before the catalog records its rebase, and a status or a
   * diff that follows a wait must show that rebase. Returns false if it has yet to end.
   */
  private boolean awaitRebase(Branch branch) {
    Predicate<CatalogState> ended =
        state ->
            state.queue(branch.id()).stream()
                .map(Task::command)
                .noneMatch(Task.Follow.class::isInstance);
    return ended.test(term.awaitUntil(ended, Duration.ofMillis(Shards.POLL_MILLIS)));
  }

  Misfits misfits(Caller caller, String name) {
    Branch branch = Guards.startedBranch(term.state(), name);
    int bytes = (caller.hasRoom() ? LISTED_BYTES : ApiCall.SMALL_BYTES) / leader.branches().count();
    List<Misfit.Listing> listings =
        leader
            .branches()
            .askAll(
                new BranchRequests.ListMisfits(branch.id(), LISTED_MISFITS, bytes, null, null)
                    .with(BranchSeeds.of(term.state(), branch).parents()));
    if (!caller.hasRoom()
        && listings.stream()
            .anyMatch(shard -> shard.first().size() < Math.min(shard.count(), LISTED_MISFITS))) {
      // The rows are held as they arrive, as objects and as the answer.
      throw new RoomWanted(3L * LISTED_BYTES);
    }
    return new Misfits(
        Failure.ShardMisfit.first(listings, Integer.MAX_VALUE).stream()
            .map(Failure.ShardMisfit::view)
            .toList(),
        listings.stream().mapToLong(Misfit.Listing::count).sum());
  }

  /** Starts a verification, or reports on the one that a request with the same id started. */
  Verification verify(Caller caller, String name) {
    Branch branch = Guards.startedBranch(term.state(), name);
    long id = Hashing.sha256().hashUnencodedChars(caller.taskId()).asLong() >>> 1;
    List<BranchRequests.Verification> parts =
        leader.branches().askAll(new BranchRequests.Verify(branch.id(), id, Shards.POLL_MILLIS));
    List<Verification.Difference> differences = new ArrayList<>();
    List<Verification.Shard> shards = new ArrayList<>();
    for (int shard = 0; shard < parts.size(); shard++) {
      BranchRequests.Verification part = parts.get(shard);
      shards.add(new Verification.Shard(shard, part.position(), part.rowsChecked()));
      for (BranchRequests.Difference row : part.differences()) {
        differences.add(
            new Verification.Difference(
                row.table(),
                shard,
                MisfitViews.key(row.key()),
                Verification.Kind.valueOf(row.kind().name())));
      }
    }
    boolean finished = parts.stream().allMatch(BranchRequests.Verification::finished);
    long differing = parts.stream().mapToLong(BranchRequests.Verification::differenceCount).sum();
    return new Verification(
        finished,
        finished && differing == 0,
        shards.stream().mapToLong(Verification.Shard::rowsChecked).sum(),
        parts.stream().allMatch(BranchRequests.Verification::direct),
        differing,
        differences,
        shards,
        missing(branch));
  }

  /** A branch answers only once the task that creates it has ended. */
  private static boolean isStarting(CatalogState state, Branch branch) {
    return branch.phase() == Branch.Phase.SEEDING
        || state.queue(branch.id()).stream()
            .anyMatch(task -> task.command() instanceof Task.Create);
  }

  /** Takes the state from before the shards were asked, so that it covers what they report. */
  private BranchState stateOf(CatalogState before, Branch branch, List<BranchReport> reports) {
    return switch (isStarting(before, branch) ? Branch.Phase.SEEDING : branch.phase()) {
      case SEEDING -> BranchState.SEEDING;
      case PAUSED -> BranchState.PAUSED;
      case LIVE, DROPPING ->
          reports.stream()
                  .filter(report -> report.feeding() == Feeding.NEEDS_REBASE)
                  .mapToLong(BranchReport::mirrorVersion)
                  .distinct()
                  .anyMatch(seen ->
                      !isBeingRebased(before, branch, seen)
                          && !isBeingRebased(term.state(), branch, seen))
              ? BranchState.NEEDS_REBASE
              : BranchState.LIVE;
    };
  }

  /**
   * A branch may hold for a moment at a swap after which it is rebased, or which was reverted.
   * Nobody need act on that.
   */
  private static boolean isBeingRebased(CatalogState state, Branch branch, long mirrorVersion) {
    Branch present = state.branches().get(branch.id());
    if (present != null
        && (present.definition().baseVersion() != branch.definition().baseVersion()
            || new Bystander(state, present).awaitsRebase()
            || new Bystander(state, present).awaitsRevert(mirrorVersion))) {
      return true;
    }
    return state
        .latestMerge(branch.id())
        .filter(merge ->
            merge.state() == MergeStatus.State.SWAPPING
                || state.tasks().containsKey(merge.adoptionId()))
        .isPresent();
  }

  private static List<BranchReport> reportsOn(Branch branch, List<ShardReport> shards) {
    return shards.stream()
        .flatMap(shard -> shard.branches().stream())
        .filter(report -> report.branch().equals(branch.id()))
        .toList();
  }

  private static @Nullable String expiry(Branch branch) {
    return branch.expires() == null ? null : branch.expires().toString();
  }
}
