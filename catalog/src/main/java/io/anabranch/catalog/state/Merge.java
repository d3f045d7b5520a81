package io.anabranch.catalog.state;

import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.protocol.DatabaseId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One merge of one revision of a branch.
 *
 * <p>REQUESTED becomes APPROVED, then QUEUED when it is applied, and BUILDING once its tables are
 * free. With its shadows built it is BLOCKED by misfits, live statements or load, READY if the swap
 * is postponed, or SWAPPING. A command takes BLOCKED and READY back to BUILDING. Until it is
 * SWAPPING it may be PAUSED. A parked one goes back to REQUESTED, and keeps its shadows, if
 * breaking is to be allowed. It ends as MERGED, CANCELLED or REFUSED.
 *
 * @param revision of the branch's definition
 * @param scope what its request or its approval showed; null if an older version opened it, or its
 *     request was refused
 * @param migrated null if there is nothing to say
 */
public record Merge(
    long id,
    DatabaseId branch,
    String branchName,
    long revision,
    Proposal proposal,
    Signatures signatures,
    Standing standing,
    @Nullable Review reviewed,
    @Nullable Scope scope,
    @Nullable Migrations migrated) {
  /** A merge that reads no rows and takes longer has waited for a person, a merge or a node. */
  private static final Duration LONGEST_WITHOUT_A_WAIT = Duration.ofSeconds(5);

  /**
   * What the merge does to production.
   *
   * @param rewrites null in a merge that an older version planned
   * @param timing null in a merge that an older version planned
   */
  public record Proposal(
      List<Diff.Change> changes,
      List<String> warnings,
      MergeStatus.Estimate estimate,
      @Nullable List<Rewrite> rewrites,
      @Nullable Timing timing) {
    public static final Proposal NONE =
        new Proposal(
            List.of(),
            List.of(),
            new MergeStatus.Estimate(List.of(), 0, 0, 0, null, null),
            List.of(),
            null);

    public Proposal showing(List<Diff.Change> newChanges, List<String> newWarnings) {
      return new Proposal(newChanges, newWarnings, estimate, rewrites, timing);
    }
  }

  /**
   * How long a merge takes, from which later estimates learn.
   *
   * @param forecastSeconds of its build, before any correction by earlier merges; 0 if it has no
   *     rows to build from
   * @param actualSeconds of its build, or without one from the command until the branch had
   *     production's schema; null unless that ran in one go
   */
  public record Timing(double forecastSeconds, @Nullable Double actualSeconds) {}

  /**
   * Who moved the merge along.
   *
   * @param revised the last request that gave the open merge another revision
   * @param owner of the branch, which may be dropped; null before version 6
   */
  public record Signatures(
      Act requested,
      @Nullable Act approved,
      @Nullable Act applied,
      @Nullable Act revised,
      @Nullable String owner) {
    public Signatures(Act requested, @Nullable String owner) {
      this(requested, null, null, null, owner);
    }

    /** Returns whether a user requested it, applied it, or owned its branch. */
    public boolean isSteward(String user) {
      return user.equals(requested.user())
          || user.equals(owner)
          || (applied != null && user.equals(applied.user()));
    }

    private Signatures with(@Nullable Act approval, @Nullable Act application) {
      return new Signatures(requested, approval, application, revised, owner);
    }
  }

  /** Where the merge stands. */
  public record Standing(
      State state,
      boolean postponeSwap,
      SwitchReport report,
      @Nullable Failure failure,
      @Nullable Instant ended) {
    public static final Standing REQUESTED =
        new Standing(State.REQUESTED, false, SwitchReport.NONE, null, null);
  }

  /**
   * What became of the migrations that a merge may have carried. Only 0.5.0 set {@code recorded},
   * {@code under}, {@code apart}, {@code lost}, {@code begun} and {@code takenBack}, and nothing
   * reads them.
   *
   * @param recordedAt when production got its history, if so
   * @param onto the version of production's schema that it changed; null before version 6
   * @param applied the edits of history that its latest attempt carried, and so its swap
   * @param sown the seed rows likewise, as production has them, while they can be reverted
   */
  public record Migrations(
      @Nullable List<Mark> recorded,
      List<DatabaseId> under,
      @Nullable Instant recordedAt,
      @Nullable List<DatabaseId> apart,
      @Nullable List<String> lost,
      @Nullable List<Mark> begun,
      @Nullable Long onto,
      @Nullable Set<String> takenBack,
      @Nullable List<HistoryScript.Edit> applied,
      @Nullable List<Seed> sown) {
    /** How 0.5.0 remembered a row that it recorded. */
    public record Mark(long row, long content, @Nullable Long rolledBack) {}

    private Migrations(
        @Nullable Instant recordedAt,
        @Nullable Long onto,
        @Nullable List<HistoryScript.Edit> applied,
        @Nullable List<Seed> sown) {
      this(null, List.of(), recordedAt, null, null, null, onto, null, applied, sown);
    }

    public Migrations withApplied(List<HistoryScript.Edit> edits) {
      return new Migrations(recordedAt, onto, List.copyOf(edits), sown);
    }

    public Migrations withSown(List<Seed> seeds) {
      return new Migrations(recordedAt, onto, applied, seeds.isEmpty() ? null : seeds);
    }

    /** Returns the version of production's schema that the seed rows of a merged merge are in. */
    public long sownAt() {
      return Objects.requireNonNull(onto) + 1;
    }

    public List<Seed> sownSeeds() {
      return sown == null ? List.of() : sown;
    }

    public Migrations swapped(long version, Instant now) {
      return new Migrations(applied == null ? recordedAt : now, version, applied, sown);
    }

    public List<HistoryScript.Edit> appliedEdits() {
      return applied == null ? List.of() : applied;
    }
  }

  public Migrations migrations() {
    return migrated == null ? new Migrations(null, null, null, null) : migrated;
  }

  public Merge with(Migrations next) {
    return new Merge(
        id, branch, branchName, revision, proposal, signatures, standing, reviewed, scope, next);
  }

  public Review review() {
    return reviewed == null ? Review.NONE : reviewed;
  }

  /** Returns its statements: those of the schema, and then those that write rows. */
  public List<Diff.Change> changes() {
    return Stream.concat(proposal.changes().stream(), review().script().statements().stream())
        .toList();
  }

  public State state() {
    return standing.state();
  }

  public boolean isOpen() {
    return standing.ended() == null;
  }

  /**
   * Returns whether it has been applied and has not ended, during which its branch cannot change.
   */
  public boolean isUnderWay() {
    return isOpen() && signatures.applied() != null;
  }

  /** Returns whether it waits for a command, and keeps its place meanwhile. */
  public boolean isParked() {
    return state() == State.READY
        || state() == State.BLOCKED
        || state() == State.PAUSED
        || isReviewedAgain();
  }

  /** Returns whether it was requested again while it was parked, and has not been applied since. */
  public boolean isReviewedAgain() {
    return isUnderWay() && (state() == State.REQUESTED || state() == State.APPROVED);
  }

  /** Returns whether it is to pause, and its shards have yet to say where they stopped. */
  public boolean isPausing() {
    return state() == State.PAUSED && standing.report().shards().isEmpty();
  }

  public String taskId() {
    return "merge-" + id;
  }

  /** Names the task that gives the branch production's schema once it has merged. */
  public String adoptionId() {
    return "adopt-" + id;
  }

  /** Returns whether it is open and has not been applied. */
  public boolean isUnderReview() {
    return isOpen() && !isUnderWay();
  }

  public Merge with(Proposal next) {
    return new Merge(
        id, branch, branchName, revision, next, signatures, standing, reviewed, scope, migrated);
  }

  public Merge with(Review next) {
    return new Merge(
        id, branch, branchName, revision, proposal, signatures, standing, next, scope, migrated);
  }

  public Merge with(Scope next) {
    return new Merge(
        id, branch, branchName, revision, proposal, signatures, standing, reviewed, next, migrated);
  }

  /** Notes the gateways whose statements were not known when it was about to swap. */
  public Merge uncheckedOn(List<String> gateways) {
    return with(
        proposal.showing(
            proposal.changes(),
            Stream.concat(
                    proposal.warnings().stream()
                        .filter(warning -> !warning.startsWith(MergeStatus.UNCHECKED)),
                    Stream.of(MergeStatus.UNCHECKED + String.join(", ", gateways) + "."))
                .toList()));
  }

  public Merge builtIn(double seconds) {
    Timing timing = proposal.timing();
    return timing == null || timing.forecastSeconds() == 0 ? this : took(timing, seconds);
  }

  /** Notes when the branch of a merged merge had production's schema. */
  public Merge adoptedAt(Instant now) {
    Timing timing = proposal.timing();
    Duration whole = Duration.between(Objects.requireNonNull(signatures.applied()).time(), now);
    return timing != null
            && timing.forecastSeconds() == 0
            && whole.isPositive()
            && whole.compareTo(LONGEST_WITHOUT_A_WAIT) < 0
        ? took(timing, whole.toMillis() / 1000.0)
        : this;
  }

  private Merge took(Timing timing, double seconds) {
    return with(
        new Proposal(
            proposal.changes(),
            proposal.warnings(),
            proposal.estimate(),
            proposal.rewrites(),
            new Timing(timing.forecastSeconds(), seconds)));
  }

  public Merge revised(Act act) {
    return with(
        new Signatures(
            signatures.requested(),
            signatures.approved(),
            signatures.applied(),
            act,
            signatures.owner()));
  }

  public Merge approved(Act act) {
    return with(signatures.with(act, signatures.applied())).moved(State.APPROVED, false);
  }

  public Merge unapproved() {
    return with(signatures.with(null, signatures.applied())).moved(State.REQUESTED, false);
  }

  public Merge applied(Act act, boolean postponeSwap) {
    return with(signatures.with(signatures.approved(), act)).moved(State.QUEUED, postponeSwap);
  }

  public Merge moved(State next, boolean postponeSwap) {
    return with(new Standing(next, postponeSwap, standing.report(), null, null));
  }

  public Merge built(State next, SwitchReport report, @Nullable Failure failure) {
    return with(new Standing(next, standing.postponeSwap(), report, failure, null));
  }

  public Merge merged(SwitchReport report, Instant now) {
    return with(new Standing(State.MERGED, false, report, null, now));
  }

  /** Gives a merge that was undone the report of its revert. */
  public Merge reverted(SwitchReport report, Instant now) {
    return with(new Standing(State.REVERTED, false, report, null, now));
  }

  /** Ends the merge with production unchanged. */
  public Merge stopped(Failure failure, Instant now) {
    boolean cancelled = failure.equals(Failure.CANCELLED);
    return with(
        new Standing(
            cancelled ? State.CANCELLED : State.REFUSED,
            false,
            standing.report(),
            cancelled ? null : failure,
            now));
  }

  private Merge with(Signatures next) {
    return new Merge(
        id, branch, branchName, revision, proposal, next, standing, reviewed, scope, migrated);
  }

  private Merge with(Standing next) {
    return new Merge(
        id, branch, branchName, revision, proposal, signatures, next, reviewed, scope, migrated);
  }
}
